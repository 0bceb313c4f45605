#pragma once

#include <set>

#include "protocol/sender/sender_status.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Carries out ejections and readmissions: journals each decision, and applies it only once it is durable.
class Membership {
 public:
  /// Updates the notices of `members`, and appends to `events`.
  Membership(const TransferContext& context, MembershipJournal& journal, std::vector<MemberRecord>& members,
             std::vector<MemberEvent>& events, uint32_t max_ejected_count);

  /// Returns false if the ejection would exceed the limit. For an ejected member, replaces the reason.
  bool eject(const Fault& fault);
  bool can_eject(const std::vector<Fault>& faults) const;
  void readmit(MemberIndex member);
  /// Journals the removal of each member that only the previous roster lists. Readmits those that return to the
  /// roster, and a push's members that were absent at another address or under another host key. Call once, after
  /// apply_durable_notices(). `whole_roster` includes the members that --only omits. Returns a removal for the previous
  /// address of each member that has moved, which is not journalled.
  std::vector<Notice> record_roster_change(const Roster& whole_roster);
  /// Applies the decisions that have become durable, and returns them. The result is valid until the journal changes.
  std::span<const Notice> apply_durable_notices();

  /// Pending decisions included. Exceeds the limit if that was higher in an earlier session.
  size_t get_ejected_count() const { return ejected_members_.size(); }
  bool is_pending(MemberIndex member) const { return pending_members_.contains_value(member); }
  bool has_pending_decisions() const { return applied_count_ < notice_count_; }
  /// True for a member that is not ejected, or whose readmission is pending: one that release must wait for.
  bool is_counted(MemberIndex member) const {
    return (!members_[member].is_ejected() || is_pending(member)) &&
           !context_.get_announcement().suppliers.contains_value(member);
  }

 private:
  /// Replaces the removal notice of each member that the roster or the selection includes again. An operator's ejection
  /// outlasts a deselection, and ends when `whole_roster` omits the member.
  void update_omitted_members(const Roster& whole_roster);
  void append_removal(const std::string& member_name, const std::optional<Address>& address, bool is_deselection);
  void append_notice(MemberIndex member, std::optional<EjectionReason> reason, std::string detail,
                     Offset durable_offset);

  const TransferContext& context_;
  MembershipJournal& journal_;
  std::vector<MemberRecord>& members_;
  std::vector<MemberEvent>& events_;
  uint32_t max_ejected_count_;
  std::set<MemberIndex> ejected_members_;  ///< Pending decisions included.
  RangeSet pending_members_;
  size_t notice_count_ = journal_.get_durable_notices().size();  ///< Pending decisions included.
  size_t applied_count_ = 0;
  uint64_t sequence_number_ = context_.get_announcement().get_notice_floor();
};

}  // namespace treecast
