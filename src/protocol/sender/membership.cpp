#include "protocol/sender/membership.h"

#include <map>
#include <utility>

namespace treecast {

Membership::Membership(const TransferContext& context, MembershipJournal& journal, std::vector<MemberRecord>& members,
                       std::vector<MemberEvent>& events, uint32_t max_ejected_count)
    : context_(context), journal_(journal), members_(members), events_(events), max_ejected_count_(max_ejected_count) {
  for (const Notice& notice : journal.get_durable_notices()) {
    sequence_number_ = std::max(sequence_number_, notice.sequence_number);
    const std::optional<MemberIndex> member = context.topology->roster.find_member(notice.member_name);
    if (!member || context.get_announcement().suppliers.contains_value(*member)) continue;
    ejected_members_.erase(*member);
    if (notice.reason) ejected_members_.insert(*member);
  }
}

bool Membership::eject(const Fault& fault) {
  if (is_pending(fault.member)) return true;
  if (!can_eject({fault})) return false;
  ejected_members_.insert(fault.member);
  append_notice(fault.member, fault.reason, fault.detail.substr(0, kMaxDetailSize),
                members_[fault.member].confirmed_end);
  return true;
}

bool Membership::can_eject(const std::vector<Fault>& faults) const {
  RangeSet added_members;
  for (const Fault& fault : faults) {
    if (!ejected_members_.contains(fault.member)) added_members.insert_value(fault.member);
  }
  return added_members.empty() || ejected_members_.size() + added_members.count_values() <= max_ejected_count_;
}

void Membership::readmit(MemberIndex member) {
  if (is_pending(member)) return;
  ejected_members_.erase(member);
  append_notice(member, std::nullopt, "", members_[member].confirmed_end);
}

std::vector<Notice> Membership::record_roster_change(const Roster& whole_roster) {
  update_omitted_members(whole_roster);
  const Topology& topology = *context_.topology;
  if (journal_.get_recorded_roster() == topology.encoded_roster) return {};
  std::vector<Notice> replacements;
  const Roster previous_roster = decode_roster(journal_.get_recorded_roster()).value_or(Roster());
  for (const Member& previous : previous_roster.members) {
    const std::optional<MemberIndex> member = topology.roster.find_member(previous.name);
    if (member && previous.has_address() && context_.get_address(*member) != previous.address) {
      replacements.push_back({.transfer_id = context_.get_announcement().transfer.id,
                              .member_name = previous.name,
                              .sequence_number = ++sequence_number_,
                              .reason = EjectionReason::kRemoved,
                              .detail = "the roster lists another host under this receiver's name",
                              .generation = context_.sender.generation,
                              .address = previous.address,
                              .is_replacement = true});
    }
    const bool is_rekeyed = member && topology.roster.find_public_key(*member) !=
                                          previous_roster.find_public_key(*previous_roster.find_member(previous.name));
    if (!member) {
      append_removal(previous.name, previous.address, whole_roster.find_member(previous.name).has_value());
    } else if (!context_.is_stream() && (context_.get_address(*member) != previous.address || is_rekeyed) &&
               members_[*member].is_ejected() && members_[*member].notice->reason != EjectionReason::kOperator) {
      readmit(*member);
    }
  }
  journal_.record_roster(topology.encoded_roster);
  return replacements;
}

// Deselected members are not in the recorded roster, so only their notices show that they have left the whole roster.
void Membership::update_omitted_members(const Roster& whole_roster) {
  std::map<std::string, Notice, std::less<>> operator_ejections;
  std::map<std::string, Notice, std::less<>> latest_notices;
  for (const Notice& notice : journal_.get_durable_notices()) {
    latest_notices[notice.member_name] = notice;
    if (!notice.is_deselection) operator_ejections.erase(notice.member_name);
    if (notice.reason == EjectionReason::kOperator) operator_ejections[notice.member_name] = notice;
  }
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    const std::optional<Notice>& latest = members_[member].notice;
    if (!latest || latest->reason != EjectionReason::kRemoved) continue;
    if (const auto entry = operator_ejections.find(latest->member_name); entry != operator_ejections.end()) {
      append_notice(member, EjectionReason::kOperator, entry->second.detail, entry->second.durable_offset);
    } else {
      readmit(member);
    }
  }
  for (const auto& [name, ejection] : operator_ejections) {
    const Notice& latest = latest_notices.at(name);
    if (latest.is_deselection && !whole_roster.find_member(name))
      append_removal(name, latest.address, /*is_deselection=*/false);
  }
}

void Membership::append_removal(const std::string& member_name, const std::optional<Address>& address,
                                bool is_deselection) {
  ++notice_count_;
  journal_.append({.transfer_id = context_.get_announcement().transfer.id,
                   .member_name = member_name,
                   .sequence_number = ++sequence_number_,
                   .reason = EjectionReason::kRemoved,
                   .detail = is_deselection ? "the push was resumed with --only, which does not select this receiver"
                                            : "the roster no longer lists this receiver",
                   .generation = context_.sender.generation,
                   .address = address,
                   .is_deselection = is_deselection});
}

std::span<const Notice> Membership::apply_durable_notices() {
  const std::vector<Notice>& notices = journal_.get_durable_notices();
  const auto new_notices = std::span(notices).subspan(std::exchange(applied_count_, notices.size()));
  for (const Notice& notice : new_notices) {
    const std::optional<MemberIndex> member = context_.topology->roster.find_member(notice.member_name);
    if (!member) continue;
    MemberRecord& record = members_.at(*member);
    record.notice = notice;
    record.is_notice_acknowledged = false;
    if (!is_pending(*member)) continue;  // A decision of an earlier run.
    pending_members_.erase(Range::from_value(*member));
    events_.push_back({notice.reason ? MemberEvent::Kind::kEjected : MemberEvent::Kind::kReadmitted, *member});
    if (notice.reason) {
      context_.write_log(LogLevel::kWarning, "ejected {}: {}: {}", notice.member_name, to_string(*notice.reason),
                         notice.detail);
    } else {
      context_.write_log(LogLevel::kInfo, "readmitted {}", notice.member_name);
    }
  }
  return new_notices;
}

void Membership::append_notice(MemberIndex member, std::optional<EjectionReason> reason, std::string detail,
                               Offset durable_offset) {
  pending_members_.insert_value(member);
  ++notice_count_;
  journal_.append({context_.get_announcement().transfer.id, std::string(context_.get_name(member)), ++sequence_number_,
                   reason, durable_offset, std::move(detail)});
}

}  // namespace treecast
