#include "sim/fuzz/transfer_checker.h"

#include <utility>

#include "sim/fuzz/violation.h"
#include "storage/fs/file_operations.h"

namespace treecast::sim {
namespace {

/// A stream's sender announces an offset some time after it decided to release it.
Offset get_released_end(const SenderSession& session) {
  const SessionProgress progress = session.get_progress();
  return std::max(progress.release_offset, progress.confirmed_end);
}

}  // namespace

TransferChecker::TransferChecker(const TransferIdentity& transfer, std::deque<Machine>& receivers,
                                 const DiskReader& disk_reader, const Verifier& verifier)
    : transfer_(transfer),
      receivers_(receivers),
      disk_reader_(disk_reader),
      inspector_(transfer.id, verifier),
      members_(receivers.size()) {}

void TransferChecker::check_message(const Message& message) {
  if (const auto* report = std::get_if<Report>(&message.body); report && node_maps_.contains(report->generation)) {
    check_report(node_maps_.at(report->generation).get_node(message.origin), message.origin, report->summary);
  }
  const auto* reply = std::get_if<ExtentReply>(&message.body);
  if (reply && reply->announcement && reply->extent && reply->extent->is_damaged) {
    // A take-over may have to start after the damage.
    max_confirmed_end_ = std::max(max_confirmed_end_, reply->extent->last_frame_offset);
  }
  const auto* admission = std::get_if<Admission>(&message.body);
  if (!admission || message.origin != kSenderIndex || !node_maps_.contains(admission->generation)) return;
  for (const Registration& registration : admission->registrations) {
    MemberState& state = update_member(node_maps_.at(admission->generation).get_node(registration.member));
    if (!state.incarnations_before_loss.contains(registration.incarnation)) state.excused = {};
  }
}

void TransferChecker::check_sender_start(const SenderSession& session, const NodeMap& nodes, uint64_t data_loss_count,
                                         bool has_source_error) {
  node_maps_.insert_or_assign(session.get_announcement().generation, nodes);
  // A dataset's source files are its buffer, so its release point starts again with each run.
  if (transfer_.kind == TransferKind::kDataset) release_offset_ = confirmed_end_ = 0;
  const bool has_lost_state = std::exchange(sender_data_loss_count_, data_loss_count) != data_loss_count;
  const bool is_taken_over =
      std::exchange(take_overs_, session.get_announcement().take_overs) != session.get_announcement().take_overs;
  has_restored_sender_ |= has_lost_state && !is_taken_over;
  if (is_taken_over || has_lost_state) {
    // This sender has no journal or an old one, and may start at any offset that an earlier one has released.
    release_offset_ = 0;
    confirmed_end_ = max_confirmed_end_;
    for (MemberState& state : members_) state.notice_number = 0;
  }
  // A fenced member serves its frames unverified, so its reply need not show the damage that a take-over skips.
  if (is_taken_over && get_released_end(session) > confirmed_end_ && is_damaged_everywhere(get_released_end(session)))
    confirmed_end_ = max_confirmed_end_ = get_released_end(session);
  // A dataset's source that has failed releases its log, so that the members fetch from each other.
  if (transfer_.kind == TransferKind::kDataset && has_source_error) confirmed_end_ = get_released_end(session);
  confirmed_end_ = std::min(confirmed_end_, get_released_end(session));  // A crash discards a pending release.
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    MemberState& state = update_member(member);
    state.excused = {};
    state.is_readmission_pending = false;
    if (is_omitted(get_record(session, member))) continue;
    const uint64_t journalled_number = get_record(session, member).notice.value_or(Notice{}).sequence_number;
    if (journalled_number < state.notice_number) {
      throw Violation("journal: the restarted sender lost notice {} for member {}", state.notice_number, member);
    }
    state.notice_number = journalled_number;
  }
}

void TransferChecker::check_sender(const SenderSession& session) {
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    const MemberRecord& record = get_record(session, member);
    MemberState& state = update_member(member);
    const Holding confirmed{record.confirmed_end, record.published_time.has_value()};
    if (!state.excused.covers(confirmed) && !is_durable(member, confirmed)) {
      throw Violation("confirmation: the sender confirms offset {} for member {}, whose disk holds {}",
                      confirmed.to_string(), member, state.proven.to_string());
    }
    if (record.notice) state.notice_number = std::max(state.notice_number, record.notice->sequence_number);
    state.is_readmission_pending &= record.is_ejected();
  }
  check_release(session);
  if (session.get_verdict() && session.get_verdict()->is_delivered) check_delivery(session);
}

TransferChecker::MemberState& TransferChecker::update_member(MemberIndex member) {
  MemberState& state = members_[member];
  const Machine& machine = receivers_[member];
  if (std::exchange(state.power_cut_count, machine.get_power_cut_count()) != machine.get_power_cut_count()) {
    state.proven = {};
  }
  if (std::exchange(state.data_loss_count, machine.get_data_loss_count()) != machine.get_data_loss_count()) {
    state.excused.extend(std::exchange(state.claimed, {}));
    state.incarnations_before_loss = state.incarnations;
  }
  return state;
}

bool TransferChecker::is_durable(MemberIndex member, Holding holding) {
  Holding& proven = update_member(member).proven;
  if (proven.covers(holding)) return true;
  MemoryFileSystem image = receivers_[member].file_system.copy_durable_state();
  image.set_capacity(kMaxOffset);
  proven.is_published = holding.is_published && disk_reader_.is_published(image, transfer_);
  proven.end = inspector_.find_correct_end(*disk_reader_.create_sink(image, transfer_), proven.end);
  return proven.covers(holding);
}

bool TransferChecker::is_damaged_everywhere(Offset end) {
  bool has_lost_data = false;
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    if (is_durable(member, {end})) return false;
    MemoryFileSystem image = receivers_[member].file_system.copy_durable_state();
    for (const Path& path : image.list_files_recursively(kDataDirectory)) {
      if (inspector_.contains_frame(read_file(image, path).value(), end)) return false;
    }
    has_lost_data |= receivers_[member].get_data_loss_count() > 0;
  }
  return has_lost_data;
}

void TransferChecker::check_report(NodeIndex node, MemberIndex member, const Summary& summary) {
  MemberState& state = update_member(node);
  for (const Registration& registration : summary.registrations) {
    if (registration.member == member) state.incarnations.insert(registration.incarnation);
  }
  for (const Claim& claim : summary.claims) {
    if (!claim.members.contains_value(member)) continue;
    const Holding claimed{claim.durable_end, claim.published_digest.has_value()};
    if (!is_durable(node, claimed)) {
      throw Violation("claim: member {} claims offset {}, but its disk holds {}", node, claimed.to_string(),
                      state.proven.to_string());
    }
    state.claimed.extend(claimed);
  }
}

void TransferChecker::check_release(const SenderSession& session) {
  const Offset previous_offset = std::exchange(release_offset_, session.get_progress().release_offset);
  if (release_offset_ < previous_offset) {
    throw Violation("release: the release point fell from {} to {}", previous_offset, release_offset_);
  }
  const Offset released_end = get_released_end(session);
  if (released_end <= confirmed_end_) return;
  confirmed_end_ = released_end;
  max_confirmed_end_ = std::max(max_confirmed_end_, released_end);
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    const MemberRecord& record = get_record(session, member);
    const bool is_counted = !record.is_ejected() || members_[member].is_readmission_pending;
    if (!is_counted || record.confirmed_end >= released_end) continue;
    throw Violation("release: the release point {} passed offset {} of member {}", released_end, record.confirmed_end,
                    member);
  }
}

void TransferChecker::check_ejection(MemberIndex member, const Notice& notice, Duration eject_after) const {
  Machine& machine = receivers_[member];
  // Absence ends with its cause, whereas a member may stay behind, or failed, for long after a fault.
  const bool is_absence = notice.reason == EjectionReason::kUnreachable || notice.reason == EjectionReason::kNeverSeen;
  if (machine.unhealthy_until > (is_absence ? machine.get_node().get_virtual_time() - eject_after : kInfinitePast)) {
    return;
  }
  // A minority may be ahead of a restored sender.
  if (notice.reason == EjectionReason::kVersionConflict && has_restored_sender_) {
    MemoryFileSystem image(machine.file_system);
    machine.was_on_lost_branch |= disk_reader_.holds_other_branch(image, transfer_);
    if (machine.was_on_lost_branch) return;
  }
  throw Violation("ejection: healthy member {} was ejected from {} as {}: {}", member, transfer_.name,
                  to_string(*notice.reason), notice.detail);
}

void TransferChecker::check_readmission(MemberIndex member, const SenderSession& session) {
  check_release(session);
  const Offset member_end = get_record(session, member).confirmed_end;
  if (member_end < confirmed_end_) {
    throw Violation("readmission: offset {} of member {} is below the release point {}", member_end, member,
                    confirmed_end_);
  }
  members_[member].is_readmission_pending = true;
}

void TransferChecker::check_delivery(const SenderSession& session) {
  const std::vector<MemberRecord>& records = session.get_members();
  if (std::all_of(records.begin(), records.end(), std::mem_fn(&MemberRecord::is_ejected))) {
    throw Violation("verdict: delivered, although every member is ejected");
  }
  for (MemberIndex member = 0; member < records.size(); ++member) {
    if (records[member].is_ejected() || records[member].published_time) continue;
    throw Violation("verdict: delivered, although member {} has not published", member);
  }
}

}  // namespace treecast::sim
