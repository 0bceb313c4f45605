#include "protocol/standby/ejection_recorder.h"

#include <utility>

namespace treecast {
namespace {

constexpr Duration kCheckInterval = 100ms;
/// Every member fetches and syncs each list, so changes that no operator waits for are combined.
constexpr Duration kMinAbsenceWriteInterval = 2s;

bool is_by_operator(const LeaderEjections::Entry& entry) { return entry.reason == EjectionReason::kOperator; }

std::vector<LeaderEjections::Entry> select_operator_entries(std::vector<LeaderEjections::Entry> entries) {
  std::erase_if(entries, std::not_fn(is_by_operator));
  return entries;
}

}  // namespace

void EjectionRecorder::poll(SenderSession& session, const Roster& roster, PollTimer& timer) {
  const Announcement& run = session.get_announcement();
  const LeaderEjections* list = quorum_.get_state().find_leader_ejections(run.transfer);
  if (session.get_verdict() || (role_ == LeaderRole::kWithoutStandbys && list == nullptr)) return;
  const uint64_t revision = quorum_.get_record().get_revision();
  if (!timer.renew_if_due(check_time_, kCheckInterval) && revision == checked_revision_) return;
  checked_revision_ = revision;
  // A run keeps its notice floor through its reloads.
  if (role_ == LeaderRole::kSuccessor && list != nullptr && list->generation < run.notice_floor)
    inherit_ejections(*list, session, roster);
  Entries entries = list_ejections(session, roster);
  if (!session.prepare_handover() || !quorum_.has_read_majority(timer.now)) return;
  const Entries recorded = list != nullptr ? list->entries : Entries();
  if (entries == recorded || (list != nullptr && list->generation > run.generation)) return;
  if (timer.now >= absence_write_time_ || select_operator_entries(entries) != select_operator_entries(recorded))
    write_list(run, std::move(entries), timer);
}

bool EjectionRecorder::is_ejection_stored(const Announcement& run, const std::string& member_name) const {
  if (role_ == LeaderRole::kWithoutStandbys) return true;
  const LeaderEjections* list = quorum_.get_state().find_leader_ejections(run.transfer);
  const auto is_ejection = [&](const auto& entry) { return is_by_operator(entry) && entry.member_name == member_name; };
  return list != nullptr && std::ranges::any_of(list->entries, is_ejection) &&
         quorum_.get_revision() != uncounted_revision_ && quorum_.is_stored_by_majority();
}

void EjectionRecorder::inherit_ejections(const LeaderEjections& list, SenderSession& session, const Roster& roster) {
  const std::pair rank(list.generation, list.sequence_number);
  if (std::exchange(inherited_rank_, rank) == rank) return;
  for (const LeaderEjections::Entry& entry : list.entries) {
    const std::optional<MemberIndex> member = roster.find_member(entry.member_name);
    if (is_by_operator(entry)) {
      inherited_names_.insert(entry.member_name);
    } else if (member && !session.get_members()[*member].was_seen() && !session.get_members()[*member].is_ejected()) {
      session.repeat_ejection({*member, entry.reason, "ejected by the previous leader"});
    }
  }
}

// Also ejects the inherited members.
EjectionRecorder::Entries EjectionRecorder::list_ejections(SenderSession& session, const Roster& roster) {
  std::erase_if(inherited_names_, [&](const std::string& name) { return !roster.find_member(name); });
  Entries entries;
  for (MemberIndex member = 0; member < roster.members.size(); ++member) {
    const std::string& name = roster.members[member].name;
    const MemberRecord& record = session.get_members()[member];
    const EjectionReason reason = record.is_ejected() ? *record.notice->reason : EjectionReason::kUnknown;
    if (reason == EjectionReason::kOperator) inherited_names_.erase(name);
    if (inherited_names_.contains(name)) {
      session.repeat_ejection({member, EjectionReason::kOperator, "ejected by an operator"});
      entries.push_back({name, EjectionReason::kOperator});
    } else if (reason == EjectionReason::kOperator || is_absence(reason)) {
      entries.push_back({name, reason, record.notice->durable_offset});
    }
  }
  return entries;
}

void EjectionRecorder::write_list(const Announcement& run, Entries entries, PollTimer& timer) {
  const TransferIdentity& transfer = run.transfer;
  LeaderEjections list{
      transfer.get_slot_name(), transfer.version,   transfer.kind == TransferKind::kStream ? transfer.id : 0,
      run.generation,           ++sequence_number_, std::move(entries)};
  quorum_.get_record().add_entries({.leader_ejections = {Signed<LeaderEjections>::create(std::move(list), signer_)}});
  uncounted_revision_ = quorum_.get_revision();
  absence_write_time_ = timer.now + kMinAbsenceWriteInterval;
  timer.schedule(timer.now);
}

}  // namespace treecast
