#pragma once

#include "protocol/environment.h"
#include "protocol/sender/sender_policy.h"
#include "protocol/sender/sender_status.h"

namespace treecast {

/// One run of the sender for a dataset or a stream, from the first offer to the verdict.
class SenderSession {
 public:
  struct Inputs {
    Announcement announcement;  ///< Its generation is already durable.
    SenderPolicy policy;
    std::shared_ptr<const Topology> topology;
    const Signer& signer;
    LogSource& source;
    MembershipJournal& journal;
  };

  SenderSession(Environment& environment, const Inputs& inputs, TimePoint now);

  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Sends what is due and returns the next deadline. Also call after each batch of messages or completions.
  TimePoint poll(TimePoint now);

  /// Fails the send and tells the members not to publish.
  void cancel(TimePoint now);
  /// Returns false if the member is already ejected or the ejection would exceed max_ejected_count.
  bool eject_member(MemberIndex member);

  const std::optional<Verdict>& get_verdict() const;
  /// True once the verdict and the notices have been passed on, at most about a second after the verdict.
  bool is_finished() const;
  /// Set if the run failed at its start because receivers hold this later generation, as after the loss of the
  /// sender's state. A new session with a higher generation succeeds.
  std::optional<uint64_t> get_blocking_generation() const;
  SessionProgress get_progress() const;
  /// Indexed by MemberIndex.
  const std::vector<MemberRecord>& get_members() const;
  /// Returns the events since the last call.
  std::vector<MemberEvent> take_events();
};

}  // namespace treecast
