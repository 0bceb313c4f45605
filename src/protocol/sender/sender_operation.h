#pragma once

#include <utility>

#include "protocol/generation.h"
#include "protocol/sender/sender_status.h"
#include "wire/message.h"

namespace treecast {

/// One run of a sender, from its first message to the verdict.
class SenderOperation {
 public:
  virtual ~SenderOperation() = default;

  virtual void handle_message(const Message& message, const Address& source_address, TimePoint now) = 0;
  /// Sends what is due and returns the next deadline. Also call after each batch of messages or completions.
  virtual TimePoint poll(TimePoint now) = 0;
  /// Returns false if the member is already ejected or the ejection would exceed max_ejected_count.
  virtual bool eject_member(MemberIndex member) = 0;
  virtual SessionProgress get_progress() const { return {}; }
  /// True once `revoke` or `retire` has written its entry, which then takes effect even if the run fails.
  virtual bool has_written_withdrawal() const { return false; }

  const std::optional<Verdict>& get_verdict() const { return verdict_; }
  /// True once the verdict and the notices have been passed on. Until then, a delivery may still become a failure.
  bool is_finished() const { return is_finished_; }
  /// Set if the run failed at its start because the members' generation is ahead of this sender's clock and state. A
  /// new run from this generation on succeeds.
  std::optional<uint64_t> get_retry_generation() const { return retry_generation_; }
  const ConditionHistory& get_condition_history() const { return condition_history_; }
  /// Indexed by MemberIndex.
  const std::vector<MemberRecord>& get_members() const { return members_; }
  /// Returns the events since the last call.
  std::vector<MemberEvent> take_events() { return std::exchange(events_, {}); }

 protected:
  explicit SenderOperation(size_t member_count) : members_(member_count) {}

  /// A generation that is at most `elapsed` above this run's, modulo kGenerationPeriod, may belong to a run that began
  /// later, and that run must win.
  static bool may_have_begun_later(uint64_t own_generation, uint64_t held_generation, Duration elapsed) {
    const uint64_t distance = (held_generation - own_generation) % kGenerationPeriod;
    return distance > 0 && distance <= static_cast<uint64_t>(elapsed / 1us);
  }
  void allow_retry(uint64_t own_generation, uint64_t held_generation, Duration elapsed) {
    if (!may_have_begun_later(own_generation, held_generation, elapsed))
      retry_generation_ = raise_generation(own_generation, held_generation);
  }

  std::vector<MemberRecord> members_;
  std::vector<MemberEvent> events_;
  ConditionHistory condition_history_;
  std::optional<Verdict> verdict_;
  bool is_finished_ = false;

 private:
  std::optional<uint64_t> retry_generation_;
};

}  // namespace treecast
