#pragma once

#include "protocol/sender/sender_operation.h"
#include "protocol/sender/sender_policy.h"
#include "protocol/state/roster_quorum.h"

namespace treecast {

/// One run of `revoke` or `retire`. Absent members get the record from their neighbours.
///
///   read a majority, twice --> add the entry --> every remaining member has applied and stored it --> verdict
///
/// The second read of `revoke` follows its RevocationProposal. A concurrent promotion of the label reads after it has
/// written its verdict, so at least one of the two sees the other, however long either is paused.
class WithdrawalSession final : public SenderOperation {
 public:
  struct Inputs {
    std::string label;  ///< Empty to retire the dataset.
    uint64_t generation = 0;
    SenderPolicy policy;
    std::shared_ptr<const Topology> topology;  ///< That of `quorum`.
    const Signer& signer;
    RosterQuorum& quorum;
    bool is_known_locally = false;  ///< The sender's state has sent the label, or without one the dataset.
  };

  WithdrawalSession(Environment& environment, Inputs inputs, TimePoint now);

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override;
  TimePoint poll(TimePoint now) override;
  bool eject_member(MemberIndex member) override;
  bool has_written_withdrawal() const override { return entry_time_.has_value(); }

 private:
  void poll_before_write(bool was_paused, PollTimer& timer);
  /// Sets cleared_answers_ and cleared_generation_.
  void record_first_read();
  void start_second_read(TimePoint now);
  bool has_second_read() const;
  DesiredState sign_revocation_proposal(bool is_abandoned) const;
  /// Adds the entries that follow from the verdict. Returns false if there are none.
  bool add_final_entries();
  /// Fails a retirement if a later command has overruled it.
  void check_later_commands(TimePoint now);
  bool has_read_records(TimePoint now);
  std::optional<std::string> check_revocation() const;
  std::optional<std::string> check_retirement() const;
  void add_revocation();
  void add_retirement();
  void update_members(TimePoint now);
  Fault describe_absence(MemberIndex member, Duration silence) const;
  bool eject_members(const std::vector<Fault>& faults);
  void fail(std::string failure, TimePoint now) { verdict_ = Verdict{.failure = std::move(failure), .time = now}; }

  Environment& environment_;
  const Inputs inputs_;
  RosterQuorum& quorum_ = inputs_.quorum;
  const Roster& roster_ = inputs_.topology->roster;
  const TimePoint start_time_;
  TimePoint check_time_ = kInfinitePast;
  uint64_t answered_count_ = 0;
  TimePoint answer_time_ = kInfiniteFuture;  ///< When answered_count_ last rose.
  uint64_t held_generation_ = 0;             ///< The latest of the members' transfers.
  TimePoint query_time_ = kInfinitePast;     ///< Members that have answered are asked again from this time on.
  ConditionTimer shortfall_timer_;
  TimePoint repetition_time_ = kInfiniteFuture;  ///< When the second read began.
  RangeSet cleared_answers_;         ///< Indexes of the answers before the proposal in which the label was not current.
  uint64_t cleared_generation_ = 0;  ///< Of the record's latest verdict at that time.
  DesiredState proposal_;            ///< Has the RevocationProposal, once that is written.
  TimePoint linger_deadline_ = kInfinitePast;  ///< Until then, the members may fetch the final entries.
  std::optional<TimePoint> entry_time_;        ///< When the revocation or retirement was added.
  size_t ejected_count_ = 0;
};

}  // namespace treecast
