#include "runtime/sender/send_snapshot.h"

#include <set>
#include <utility>

#include "base/hex.h"
#include "runtime/naming.h"
#include "runtime/sender/timeline_builder.h"
#include "topology/member_selector.h"

namespace treecast {
namespace {

constexpr size_t kSlowestMemberCount = 5;
/// Longer than a failover, during which healthy members are silent too.
constexpr Duration kSilenceThreshold = 2s;

/// `members` came from the network, so indexes beyond the roster are dropped.
std::vector<MemberIndex> list_members(const RangeSet& members, const Roster& roster) {
  std::vector<MemberIndex> indexes;
  for (const Range& range : members.get_ranges()) {
    for (uint64_t index = range.begin; index < std::min<uint64_t>(range.end, roster.members.size()); ++index) {
      indexes.push_back(static_cast<MemberIndex>(index));
    }
  }
  return indexes;
}

bool is_complete(const MemberRecord& record) { return record.published_time && !record.is_ejected(); }

std::string get_member_state(const MemberRecord& record) {
  if (record.is_ejected()) return "ejected";
  if (record.published_time) return "complete";
  return record.last_seen_time ? "receiving" : "not_seen";
}

std::vector<std::string> find_slowest_members(const SendSnapshot& snapshot) {
  std::vector<std::pair<Offset, MemberIndex>> candidates;
  for (MemberIndex index = 0; index < snapshot.members.size(); ++index) {
    const MemberRecord& record = snapshot.members[index];
    if (!record.is_ejected() && !record.published_time) candidates.emplace_back(record.confirmed_end, index);
  }
  std::vector<std::pair<Offset, MemberIndex>> slowest(std::min(kSlowestMemberCount, candidates.size()));
  std::ranges::partial_sort_copy(candidates, slowest);
  std::vector<std::string> names;
  names.reserve(slowest.size());
  for (const auto& candidate : slowest) names.push_back(get_member_name(snapshot.topology->roster, candidate.second));
  return names;
}

std::vector<std::string> find_racks_in_relay(const SendSnapshot& snapshot) {
  const Roster& roster = snapshot.topology->roster;
  std::set<std::pair<uint32_t, uint32_t>> racks;
  for (const ConditionSet& set : snapshot.progress.conditions) {
    if (set.condition != Condition::kNoGroupData) continue;
    for (const MemberIndex index : list_members(set.members, roster)) {
      racks.emplace(roster.members[index].site, roster.members[index].rack);
    }
  }
  std::vector<std::string> names;
  names.reserve(racks.size());
  for (const auto& [site, rack] : racks) names.push_back(roster.site_names[site] + "/" + roster.rack_names[rack]);
  return names;
}

/// Returns false if a member that was ejected for `reason` has stopped fetching.
bool allows_catch_up(EjectionReason reason) { return is_absence(reason) || reason == EjectionReason::kBelowRateFloor; }

std::string format_verdict_time(const SendSnapshot& snapshot) {
  return format_timestamp(snapshot.start_wall_time + (snapshot.verdict->time - snapshot.start_time));
}

MemberStatus build_member_status(const SendSnapshot& snapshot, MemberIndex index) {
  const Roster& roster = snapshot.topology->roster;
  const Member& member = roster.members[index];
  const MemberRecord& record = snapshot.members[index];
  MemberStatus status{.name = member.name,
                      .site = roster.site_names[member.site],
                      .rack = roster.rack_names[member.rack],
                      .state = get_member_state(record),
                      .confirmed_offset = record.confirmed_end,
                      .address = member.address.to_string()};
  status.first_offset = record.first_offset;
  if (record.published_time) status.completion_s = to_seconds(*record.published_time - snapshot.start_time);
  if (record.notice) status.ejection_reason = get_reason_name(record.notice->reason);
  if (!record.last_seen_time || record.published_time) return status;
  const Duration silence = (snapshot.verdict ? snapshot.verdict->time : snapshot.time) - *record.last_seen_time;
  if (silence >= kSilenceThreshold) {
    status.conditions.emplace_back("silent");
    status.silent_s = to_seconds(silence);
  } else if (record.is_ejected() && allows_catch_up(*record.notice->reason)) {
    status.conditions.emplace_back("catching_up");
  }
  return status;
}

}  // namespace

void SendSnapshot::convert_offsets(const std::function<uint64_t(Offset)>& get_content_offset) {
  progress.sent_end = get_content_offset(progress.sent_end);
  progress.release_offset = get_content_offset(progress.release_offset);
  for (MemberRecord& record : members) {
    record.confirmed_end = get_content_offset(record.confirmed_end);
    if (record.notice) record.notice->durable_offset = get_content_offset(record.notice->durable_offset);
  }
}

void SendSnapshot::remove_members(const RangeSet& removed) {
  if (removed.empty()) return;
  RangeSet kept{{0, members.size()}};
  kept.erase_all(removed);
  const std::shared_ptr<const Topology> whole = std::exchange(topology, restrict_topology(*topology, kept));
  const auto convert_indexes = [&](const RangeSet& indexes) {
    RangeSet converted;
    for (const MemberIndex index : list_members(indexes, whole->roster)) {
      if (const auto member = topology->roster.find_member(whole->roster.members[index].name))
        converted.insert_value(*member);
    }
    return converted;
  };
  const std::vector<MemberRecord> records = std::exchange(members, {});
  for (const Member& member : topology->roster.members)
    members.push_back(records[*whole->roster.find_member(member.name)]);
  for (ConditionSet& set : progress.conditions) set.members = convert_indexes(set.members);
  for (auto& entry : condition_history) entry.second = convert_indexes(entry.second);
  progress.limiting_member.reset();
}

SendResult SendSnapshot::get_result() const {
  if (!verdict->is_delivered) return SendResult::kFailed;
  const auto lacks_data = [](const MemberRecord& record) { return record.is_ejected() || record.first_offset > 0; };
  return std::ranges::any_of(members, lacks_data) ? SendResult::kDeliveredWithEjections : SendResult::kDelivered;
}

SendStatus summarize_send(const SendSnapshot& snapshot) {
  const SessionProgress& progress = snapshot.progress;
  SendStatus status{.kind = get_kind_name(snapshot.transfer.kind),
                    .name = snapshot.transfer.name,
                    .version = snapshot.transfer.version,
                    .state = snapshot.verdict ? to_string(snapshot.get_result()) : "sending",
                    .running = true,
                    .elapsed_s = to_seconds(snapshot.time - snapshot.start_time),
                    .bytes = snapshot.content_size,
                    .sent_offset = progress.sent_end,
                    .rate_bps = progress.rate.bits_per_second,
                    .limit = {.cause = std::string(to_string(progress.cause))},
                    .member_count = static_cast<uint32_t>(snapshot.members.size()),
                    .slowest = find_slowest_members(snapshot),
                    .racks_in_relay = find_racks_in_relay(snapshot),
                    .counters = snapshot.counters,
                    .buffer = snapshot.buffer,
                    .operation = snapshot.operation};
  if (snapshot.verdict) {
    status.finished_at = format_verdict_time(snapshot);
    status.cancelled = snapshot.verdict->is_cancelled || snapshot.verdict->is_usage_error;
    if (!snapshot.verdict->is_delivered) status.error = snapshot.verdict->failure;
  } else {
    status.sent_rate_bps = snapshot.sent_rate.bits_per_second;
    status.remaining_s = snapshot.remaining_s;
  }
  if (snapshot.transfer.kind == TransferKind::kStream) status.spooled_offset = snapshot.content_size;
  if (progress.limiting_member && *progress.limiting_member < snapshot.members.size()) {
    status.limit.member = get_member_name(snapshot.topology->roster, *progress.limiting_member);
  }
  Offset confirmed_offset = kMaxOffset;
  for (const MemberRecord& record : snapshot.members) {
    status.joined_count += record.last_seen_time.has_value();
    status.complete_count += is_complete(record);
    status.ejected_count += record.is_ejected();
    if (!record.is_ejected()) confirmed_offset = std::min(confirmed_offset, record.confirmed_end);
  }
  if (progress.is_confirmation_suspended) confirmed_offset = std::min(confirmed_offset, progress.release_offset);
  status.confirmed_offset = confirmed_offset == kMaxOffset ? 0 : confirmed_offset;
  return status;
}

SendStatus build_send_status(const SendSnapshot& snapshot) {
  SendStatus status = summarize_send(snapshot);
  status.timeline = build_timeline(snapshot);
  for (MemberIndex index = 0; index < snapshot.members.size(); ++index) {
    status.members.push_back(build_member_status(snapshot, index));
  }
  for (const ConditionSet& set : snapshot.progress.conditions) {
    for (const MemberIndex index : list_members(set.members, snapshot.topology->roster)) {
      status.members[index].conditions.emplace_back(to_string(set.condition));
    }
  }
  return status;
}

SendReport build_send_report(const SendSnapshot& snapshot) {
  const Roster& roster = snapshot.topology->roster;
  const SubtreeStatistics& statistics = snapshot.progress.statistics;
  const Duration duration = snapshot.verdict->time - snapshot.start_time;
  SendReport report{.result = snapshot.get_result(),
                    .kind = get_kind_name(snapshot.transfer.kind),
                    .dataset = snapshot.transfer.name,
                    .version = snapshot.transfer.version,
                    .bytes = snapshot.content_size,
                    .started_at = format_timestamp(snapshot.start_wall_time),
                    .finished_at = format_verdict_time(snapshot),
                    .duration_s = to_seconds(duration),
                    .repair_origins = {snapshot.counters.at("repair_bytes_sent"), statistics.repair_bytes_sent,
                                       statistics.relay_bytes_sent},
                    .counters = snapshot.counters,
                    .operation = snapshot.operation};
  if (!snapshot.verdict->is_delivered) report.error = snapshot.verdict->failure;
  report.is_failure_permanent = report.error && (snapshot.verdict->is_cancelled || snapshot.verdict->is_superseded);
  report.timeline = build_timeline(snapshot);
  if (!snapshot.transfer.base.empty()) report.base = snapshot.transfer.base;
  if (snapshot.checksum) report.checksum = format_digest(*snapshot.checksum);
  for (MemberIndex index = 0; index < snapshot.members.size(); ++index) {
    const std::string& name = roster.members[index].name;
    const MemberRecord& record = snapshot.members[index];
    if (record.is_ejected()) {
      report.ejected.push_back({name, *get_reason_name(record.notice->reason), record.notice->detail,
                                record.notice->durable_offset, record.is_notice_acknowledged});
    } else if (record.first_offset > 0) {
      report.joined_late.push_back({name, record.first_offset});
    } else if (record.published_time) {
      report.delivered.push_back(name);
      report.completion_s[name] = to_seconds(*record.published_time - snapshot.start_time);
      if (const auto key = roster.find_public_key(index);
          key && snapshot.checksum && snapshot.transfer.kind == TransferKind::kDataset)
        report.receipts.push_back(
            {name, format_hex(*key), record.receipt ? std::optional(format_hex(*record.receipt)) : std::nullopt});
    } else {
      report.unconfirmed.push_back(name);
    }
  }
  for (const auto& [condition, members] : snapshot.condition_history) {
    for (const MemberIndex index : list_members(members, roster)) {
      report.conditions[std::string(to_string(condition))].push_back(roster.members[index].name);
    }
  }
  std::ranges::sort(report.delivered);
  std::ranges::sort(report.unconfirmed);
  std::ranges::sort(report.receipts, {}, &ReportedReceipt::name);
  std::ranges::sort(report.joined_late, {}, &ReportedLateJoin::name);
  std::ranges::sort(report.ejected, {}, &ReportedEjection::name);
  return report;
}

}  // namespace treecast
