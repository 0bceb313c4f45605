#include "protocol/timeline/timeline_recorder.h"

#include <algorithm>
#include <utility>

namespace treecast {
namespace {

uint64_t count_site_members(const Roster& roster, const std::string& site_name) {
  const auto site = static_cast<uint32_t>(std::ranges::find(roster.site_names, site_name) - roster.site_names.begin());
  return std::ranges::count(roster.members, site, &Member::site);
}

}  // namespace

void TimelineRecorder::start_session(std::shared_ptr<const Topology> topology, TimePoint now) {
  convert_sites(topology->roster);
  topology_ = std::move(topology);
  record_.announcement_time = record_.announcement_time.value_or(now);
  record_.session_time = now;
  record_.members.clear();
  record_.ejection_times.clear();
  reader_ = {};
  sent_size_ = 0;
  settled_sizes_.assign(topology_->roster.site_names.size(), 0);
}

void TimelineRecorder::record_transmission(bool is_complete, TimePoint now) {
  record_.transmission_start_time = record_.transmission_start_time.value_or(now);
  if (is_complete) record_.transmission_end_time = record_.transmission_end_time.value_or(now);
}

void TimelineRecorder::record_report(const Report& report, uint64_t sent_size, TimePoint now) {
  sent_size_ = sent_size;
  const Roster& roster = topology_->roster;
  for (SiteAccount& increment : reader_.read_increments(report, roster.site_names.size(), now))
    record_increment(std::move(increment), now);
  for (const MemberAccount& account : report.summary.member_accounts) {
    if (account.member >= roster.members.size()) continue;
    TimeAccount time;
    time.add_account(account.time);
    TimelineRecord::MemberEntry& entry = record_.members[roster.members[account.member].name];
    if (time.durations_ms != entry.time.durations_ms) entry = {std::move(time), now};
  }
}

void TimelineRecorder::record_event(const MemberEvent& event, TimePoint now) {
  if (!topology_ || event.member >= topology_->roster.members.size()) return;  // It precedes the announcement.
  const std::vector<Member>& members = topology_->roster.members;
  if (event.kind == MemberEvent::Kind::kJoined && record_.join_times.size() < members.size())
    record_.join_times.push_back(now);
  if (event.kind == MemberEvent::Kind::kEjected) record_.ejection_times[members[event.member].name] = now;
}

void TimelineRecorder::record_increment(SiteAccount increment, TimePoint now) {
  increment.ingress_size += take_group_ingress(increment.site, increment.remote_group_size);
  const auto find_index = [&] {
    return static_cast<size_t>(std::max<Duration>(now - start_time_, 0s) / record_.interval);
  };
  while (find_index() >= TimelineRecord::kMaxIntervalCount) double_interval();
  std::vector<SiteAccount>& intervals = record_.sites[topology_->roster.site_names[increment.site]];
  intervals.resize(std::max(intervals.size(), find_index() + 1));
  intervals[find_index()].add_account(increment);
}

// One copy of the group's data enters a site, however many members receive it. What the site has missed is not carried
// forward beyond the next report.
uint64_t TimelineRecorder::take_group_ingress(uint32_t site, uint64_t remote_group_size) {
  if (remote_group_size == 0) return 0;
  const uint64_t unsettled_size = sent_size_ - settled_sizes_[site];
  const uint64_t size = std::min(unsettled_size, remote_group_size);
  settled_sizes_[site] = sent_size_ - std::min(unsettled_size - size, size);
  return size;
}

void TimelineRecorder::convert_sites(const Roster& roster) {
  std::erase_if(record_.sites, [&](const auto& entry) { return count_site_members(roster, entry.first) == 0; });
  for (auto& [name, intervals] : record_.sites) {
    const uint64_t old_count = count_site_members(topology_->roster, name);
    const uint64_t new_count = count_site_members(roster, name);
    const auto scale_sum = [&](uint64_t& sum) {
      sum = sum / old_count * new_count + sum % old_count * new_count / old_count;
    };
    for (SiteAccount& interval : intervals) {
      scale_sum(interval.received_size);
      std::ranges::for_each(interval.time.durations_ms, scale_sum);
    }
  }
}

void TimelineRecorder::double_interval() {
  record_.interval *= 2;
  for (auto& [name, intervals] : record_.sites) {
    std::vector<SiteAccount> merged((intervals.size() + 1) / 2);
    for (size_t index = 0; index < intervals.size(); ++index) merged[index / 2].add_account(intervals[index]);
    intervals = std::move(merged);
  }
}

}  // namespace treecast
