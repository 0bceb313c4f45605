#pragma once

#include "protocol/state/roster_quorum.h"
#include "protocol/transfer_context.h"

namespace treecast {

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
  /// `known_binding` is from an earlier run.
  LabelElection(const TransferContext& context, const RosterQuorum& quorum, const Signer& signer,
                const SourceStatus& source, const std::optional<Signed<LabelBinding>>& known_binding);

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
  /// Takes a binding into account if it is of this label and signed with this key.
  void record_evidence(const std::optional<Signed<LabelBinding>>& binding);
  void count_votes(TimePoint now);
  std::optional<BindingState> select_binding_state(PollTimer& timer);
  RangeSet get_voters(const std::optional<Digest>& checksum) const;
  /// The members that are bound to the source's checksum, and before the proposal also those that are bound to none.
  RangeSet find_supporters() const;
  bool contradicts_source(const LabelBinding& binding) const;
  /// False for another sender's proposal that this one's may yet defeat, or has defeated.
  bool is_in_force(const LabelBinding& binding) const;
  std::string describe_difference(const LabelBinding& binding) const;
  void report_conflict(std::string_view cause, const std::optional<Signed<LabelBinding>>& evidence);

  const TransferContext& context_;
  const RosterQuorum& quorum_;
  const Signer& signer_;
  const Verifier verifier_;
  const SourceStatus& source_;
  const uint64_t label_hash_;
  uint64_t quorum_revision_ = 0;
  RangeSet answered_;
  std::optional<Signed<LabelBinding>> evidence_;  ///< The verified binding of the highest rank.
  TimePoint collection_deadline_ = kInfiniteFuture;
  ConditionTimer wait_timer_;
  bool is_waiting_ = false;
  std::optional<LabelConflict> conflict_;
};

}  // namespace treecast
