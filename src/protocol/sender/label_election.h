#pragma once

#include <map>

#include "protocol/transfer_context.h"

namespace treecast {

/// True if `members` is over half of the roster, or exactly half with its first name. Of a set and its complement,
/// exactly one is a majority.
bool is_majority(const Roster& roster, const RangeSet& members);

struct LabelConflict {
  std::string description;
  std::optional<Signed<LabelBinding>> evidence;  ///< Verified. Unset if only unsigned votes show the conflict.
};

/// Binds a push's label to its checksum among all senders. A member accepts one checksum per label and never another,
/// and a commit needs a majority, so at most one checksum is committed, whatever the senders' generations are.
///
///   collecting --a majority is free or agrees--> proposed --a majority agrees--> committed
///        '--------------- the label names other contents ---------------'--> conflict
///
/// The first round writes nothing. It finds holders of the label even if the majority has lost its disks, and keeps a
/// push that cannot commit from binding a minority. See journal/label-quorum.md.
class LabelElection {
 public:
  /// How long the first round waits for the last members, once it has enough answers.
  static constexpr Duration kAbsentVoterTimeout = 5s;

  LabelElection(const TransferContext& context, const Signer& signer, const SourceStatus& source);

  /// Takes a binding from a member or an earlier run into account, if it is of this label and signed with this key.
  void record_evidence(const std::optional<Signed<LabelBinding>>& binding);
  void record_votes(const std::vector<LabelVote>& votes, TimePoint now);
  /// Returns a binding if the announcement should carry it from now on. Proposes only if `is_nearly_sent`, so that a
  /// push that is abandoned earlier leaves the label free.
  std::optional<Signed<LabelBinding>> poll(bool is_nearly_sent, PollTimer& timer);
  /// Requires SourceStatus::final_digest.
  Signed<LabelBinding> sign_binding(BindingState state) const;

  const std::optional<LabelConflict>& get_conflict() const { return conflict_; }
  /// True once the missing majority has delayed publication for longer than members take to join and vote.
  bool is_waiting_for_majority() const { return is_waiting_; }
  std::string describe_wait() const;

 private:
  std::optional<BindingState> decide(PollTimer& timer);
  RangeSet get_voters(const std::optional<Digest>& checksum) const;
  /// The members that are bound to the source's checksum, and before the proposal also those that are bound to none.
  RangeSet find_supporters() const;
  bool contradicts_source(const LabelBinding& binding) const;
  /// False for a proposal that no sender can have committed.
  bool is_in_force(const LabelBinding& binding) const;
  bool have_all_answered() const { return answered_.count_values() == context_.get_member_count(); }
  std::string describe_difference(const LabelBinding& binding) const;
  void report_conflict(std::string_view cause, const std::optional<Signed<LabelBinding>>& evidence);

  const TransferContext& context_;
  const Signer& signer_;
  const Verifier verifier_;
  const SourceStatus& source_;
  const uint64_t label_hash_;
  RangeSet answered_;
  std::map<std::optional<Digest>, RangeSet> voters_;  ///< Partitions answered_ by each member's latest vote.
  std::optional<Signed<LabelBinding>> evidence_;      ///< The verified binding of the highest rank.
  TimePoint collection_deadline_ = kInfiniteFuture;
  ConditionTimer wait_timer_;
  bool is_waiting_ = false;
  std::optional<LabelConflict> conflict_;
};

}  // namespace treecast
