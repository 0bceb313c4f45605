#include "runtime/sender/timeline_builder.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "protocol/timeline/timeline_recorder.h"
#include "runtime/naming.h"

namespace treecast {
namespace {

/// A shorter gap in a member's account is the delay of the announcement and of its reports.
constexpr Duration kMinAbsence = 2s;
/// A member that exceeds the fleet's mean by less under each cause is last by chance.
constexpr int64_t kMinExcessMs = 1000;
/// Keeps what a faulty member reports within the range of an integer.
constexpr double kMaxDurationMs = 1e15;

std::string describe_cause(TimeCause cause) {
  constexpr std::array kDescriptions{"the wait for members to join",
                                     "the source",
                                     "--max-rate",
                                     "the group's rate",
                                     "the sender's link, CPU or disk",
                                     "a link within the site",
                                     "slow parents",
                                     "the CPU",
                                     "the disk",
                                     "the link into the site",
                                     "the site's rate cap",
                                     "the wait for a majority of the roster",
                                     "the wait for other members to confirm or read",
                                     "the full --stream-spool",
                                     "absence",
                                     "an unknown cause"};
  static_assert(kDescriptions.size() == kTimeCauseCount);
  return kDescriptions.at(static_cast<size_t>(cause));
}

double round_to_milliseconds(double seconds) { return std::round(seconds * 1000) / 1000; }

uint64_t compute_rate_bps(uint64_t size, double duration_s) {
  const double rate_bps = duration_s > 0 ? static_cast<double>(size) * 8 / duration_s : 0;
  return static_cast<uint64_t>(std::min(rate_bps, static_cast<double>(kUnlimitedRate.bits_per_second)));
}

uint64_t compute_member_rate_bps(const SiteAccount& account) {
  return compute_rate_bps(account.received_size, static_cast<double>(account.time.sum_durations_ms()) / 1000);
}

/// `sum` is that of `count` members.
TimeAccount compute_mean(TimeAccount sum, double count) {
  for (uint64_t& duration_ms : sum.durations_ms)
    duration_ms =
        static_cast<uint64_t>(std::min(static_cast<double>(duration_ms) / std::max(count, 1.0), kMaxDurationMs));
  return sum;
}

/// Members of the fleet or of one site.
struct MemberGroup {
  std::vector<TimePoint> publication_times;  ///< Without the ejected members.
  uint32_t member_count = 0;
  uint32_t joined_count = 0;
  uint32_t remaining_count = 0;

  void add_member(const MemberRecord& record) {
    ++member_count;
    joined_count += record.was_seen();
    remaining_count += !record.is_ejected();
    if (record.published_time && !record.is_ejected()) publication_times.push_back(*record.published_time);
  }
  TimeCause find_main_cause(const TimeAccount& time) const {
    return joined_count == 0 && time.durations_ms.empty() ? TimeCause::kAbsent : time.find_main_cause();
  }
};

class TimelineBuilder {
 public:
  explicit TimelineBuilder(const SendSnapshot& snapshot)
      : snapshot_(snapshot),
        record_(*snapshot.timeline),
        roster_(snapshot.topology->roster),
        end_time_(snapshot.verdict ? snapshot.verdict->time : snapshot.time) {}

  Timeline build() {
    MemberGroup fleet;
    std::vector<MemberGroup> sites(roster_.site_names.size());
    for (MemberIndex index = 0; index < snapshot_.members.size(); ++index) {
      for (MemberGroup* group : {&fleet, &sites[roster_.members[index].site]})
        group->add_member(snapshot_.members[index]);
    }
    add_phases(fleet);
    timeline_.interval_s = to_seconds(record_.interval);
    TimeAccount fleet_sum;
    for (size_t site = 0; site < sites.size(); ++site)
      fleet_sum.add_account(add_site(roster_.site_names[site], sites[site]));
    std::ranges::sort(timeline_.sites, {}, &SiteTimeline::name);
    const TimeAccount fleet_mean = compute_mean(fleet_sum, fleet.joined_count);
    timeline_.limit_s = convert_account(fleet_mean);
    const std::vector<MemberIndex> last_members =
        record_.announcement_time ? list_last_members() : std::vector<MemberIndex>();
    for (const MemberIndex index : last_members) add_last_member(index, fleet_mean);
    // A stream has no critical path, and a member's account may cover little of it.
    const bool has_critical_path = !last_members.empty() && snapshot_.transfer.kind == TransferKind::kDataset;
    const TimeAccount critical_time = has_critical_path ? complete_account(last_members.front()) : TimeAccount();
    set_run_cause(critical_time.durations_ms.empty() ? fleet_mean : critical_time);
    return std::move(timeline_);
  }

 private:
  std::optional<double> convert_time(std::optional<TimePoint> time) const {
    if (!time) return std::nullopt;
    return round_to_milliseconds(to_seconds(std::min(*time, end_time_) - snapshot_.start_time));
  }

  /// Returns the name of `cause`, and adds its description.
  std::string add_cause(TimeCause cause) {
    return timeline_.descriptions.try_emplace(std::string(to_string(cause)), describe_cause(cause)).first->first;
  }

  SecondsByCause convert_account(const TimeAccount& time) {
    SecondsByCause seconds;
    for (size_t index = 0; index < time.durations_ms.size(); ++index) {
      if (time.durations_ms[index] > 0)
        seconds[add_cause(static_cast<TimeCause>(index))] = static_cast<double>(time.durations_ms[index]) / 1000;
    }
    return seconds;
  }

  /// `times` are those of the first of `member_count` members.
  FinishTimes find_finish_times(std::vector<TimePoint> times, size_t member_count) const {
    std::ranges::sort(times);
    const auto find_time = [&](size_t percentage) {
      const size_t count = (std::max(member_count, times.size()) * percentage + 99) / 100;
      return count > 0 && count <= times.size() ? convert_time(times[count - 1]) : std::nullopt;
    };
    return {find_time(50), find_time(90), find_time(100)};
  }

  void set_run_cause(const TimeAccount& time) {
    const TimeCause cause = time.find_main_cause();
    const Duration preparation_time = record_.announcement_time.value_or(end_time_) - snapshot_.start_time;
    if (time.get_duration_ms(cause) > static_cast<uint64_t>(preparation_time / 1ms)) {
      timeline_.cause = add_cause(cause);
    } else {
      timeline_.cause = "prepare";
      timeline_.descriptions[timeline_.cause] = "the sender's scan and surveys";
    }
  }

  void add_phases(const MemberGroup& fleet) {
    const auto add_phase = [&](const char* name, std::optional<double> start_s, const FinishTimes& finish) {
      if (start_s) timeline_.phases.push_back({name, *start_s, finish});
    };
    const FinishTimes publication = find_finish_times(fleet.publication_times, fleet.remaining_count);
    const std::optional<double> announcement_s = convert_time(record_.announcement_time);
    // A small log is delivered without the start of a transmission.
    const std::optional<double> send_s = convert_time(record_.transmission_start_time);
    const bool is_unpaced = publication.half_s && (!send_s || *send_s > *publication.half_s);
    add_phase("prepare", 0, {.all_s = announcement_s});
    add_phase("join", announcement_s, find_finish_times(record_.join_times, fleet.remaining_count));
    if (!is_unpaced) {
      const std::optional<double> sent_s = convert_time(record_.transmission_end_time);
      add_phase("send", send_s, {.all_s = sent_s ? sent_s : publication.all_s});
    }
    add_phase("receive", is_unpaced ? announcement_s : send_s, publication);
    add_phase("verdict", publication.all_s, {.all_s = snapshot_.verdict ? convert_time(end_time_) : std::nullopt});
  }

  /// Returns the sum of the members' time.
  TimeAccount add_site(const std::string& name, const MemberGroup& group) {
    SiteTimeline site{name, group.member_count, find_finish_times(group.publication_times, group.remaining_count)};
    SiteAccount sum;
    const auto entry = record_.sites.find(name);
    for (const SiteAccount& interval : entry == record_.sites.end() ? std::vector<SiteAccount>() : entry->second) {
      const Duration remaining_time = end_time_ - snapshot_.start_time - record_.interval * std::ssize(site.intervals);
      const Duration duration = std::clamp(remaining_time, record_.interval / 2, record_.interval);
      site.intervals.push_back(
          {compute_member_rate_bps(interval), compute_rate_bps(interval.ingress_size, to_seconds(duration))});
      if (!interval.time.durations_ms.empty()) site.intervals.back().cause = add_cause(interval.time.find_main_cause());
      sum.add_account(interval);
    }
    site.rate_bps = compute_member_rate_bps(sum);
    site.ingress_bytes = sum.ingress_size;
    site.cause = add_cause(group.find_main_cause(sum.time));
    site.limit_s = convert_account(compute_mean(sum.time, group.joined_count));
    timeline_.sites.push_back(std::move(site));
    return sum.time;
  }

  /// Returns nullopt for a member that is unfinished, or was ejected in an earlier generation.
  std::optional<TimePoint> find_finish_time(MemberIndex index) const {
    if (!snapshot_.members[index].is_ejected()) return snapshot_.members[index].published_time;
    const auto entry = record_.ejection_times.find(roster_.members[index].name);
    return entry == record_.ejection_times.end() ? std::nullopt : std::optional(entry->second);
  }

  TimelineRecord::MemberEntry find_member_entry(MemberIndex index) const {
    const auto entry = record_.members.find(roster_.members[index].name);
    return entry == record_.members.end() ? TimelineRecord::MemberEntry{} : entry->second;
  }

  /// The ejected members have their own quota, since every large fleet has some that are down.
  std::vector<MemberIndex> list_last_members() const {
    using Rank = std::tuple<TimePoint, Offset, TimePoint, MemberIndex>;
    std::array<std::vector<Rank>, 2> ranks_by_ejection;
    for (MemberIndex index = 0; index < snapshot_.members.size(); ++index) {
      const MemberRecord& member = snapshot_.members[index];
      ranks_by_ejection.at(member.is_ejected())
          .emplace_back(find_finish_time(index).value_or(member.is_ejected() ? kInfinitePast : kInfiniteFuture),
                        kMaxOffset - member.confirmed_end, find_member_entry(index).report_time, index);
    }
    std::vector<Rank> last_ranks;
    for (std::vector<Rank>& ranks : ranks_by_ejection) {
      std::ranges::sort(ranks, std::greater());
      std::copy_n(ranks.begin(), std::min(ranks.size(), kLastMemberCount), std::back_inserter(last_ranks));
    }
    std::ranges::sort(last_ranks, std::greater());
    std::vector<MemberIndex> indexes(last_ranks.size());
    std::ranges::transform(last_ranks, indexes.begin(), [](const Rank& rank) { return std::get<MemberIndex>(rank); });
    return indexes;
  }

  /// Adds the time before the member's account began, and since its last report.
  TimeAccount complete_account(MemberIndex index) const {
    const MemberRecord& member = snapshot_.members[index];
    auto [time, report_time] = find_member_entry(index);
    const auto add_absence = [&time = time](Duration gap) {
      if (gap >= kMinAbsence) time.add_duration_ms(TimeCause::kAbsent, gap / 1ms);
    };
    const auto session_ms = static_cast<uint64_t>(std::max<Duration>(report_time - record_.session_time, 0s) / 1ms);
    add_absence(std::chrono::milliseconds(Range{time.sum_durations_ms(), session_ms}.size()));
    if (!member.published_time)
      add_absence(find_finish_time(index).value_or(end_time_) - member.last_seen_time.value_or(record_.session_time));
    return time;
  }

  static TimeCause find_member_cause(const MemberRecord& member, const TimeAccount& time, const TimeAccount& mean) {
    if (!member.last_seen_time || (member.is_ejected() && is_absence(*member.notice->reason)))
      return TimeCause::kAbsent;
    if (member.is_ejected() && member.notice->reason == EjectionReason::kStorageError) return TimeCause::kDisk;
    std::pair excess{kMinExcessMs, time.find_main_cause()};
    for (size_t index = 0; index < time.durations_ms.size(); ++index) {
      const auto cause = static_cast<TimeCause>(index);
      excess = std::max(excess, {static_cast<int64_t>(time.durations_ms[index] - mean.get_duration_ms(cause)), cause});
    }
    return excess.second;
  }

  void add_last_member(MemberIndex index, const TimeAccount& fleet_mean) {
    // The members' accounts cover only the latest generation.
    const double generation_count = to_seconds(end_time_ - *record_.announcement_time + 1ms) /
                                    to_seconds(std::max<Duration>(end_time_ - record_.session_time, 0s) + 1ms);
    const Member& member = roster_.members[index];
    const MemberRecord& record = snapshot_.members[index];
    const TimeAccount time = complete_account(index);
    timeline_.last_members.push_back(
        {.name = member.name,
         .site = roster_.site_names[member.site],
         .rack = roster_.rack_names[member.rack],
         .finish_s = convert_time(find_finish_time(index)),
         .ejection_reason = record.notice ? get_reason_name(record.notice->reason) : std::nullopt,
         .cause = add_cause(find_member_cause(record, time, compute_mean(fleet_mean, generation_count))),
         .limit_s = convert_account(time)});
  }

  const SendSnapshot& snapshot_;
  const TimelineRecord& record_;
  const Roster& roster_;
  const TimePoint end_time_;
  Timeline timeline_;
};

}  // namespace

std::optional<Timeline> build_timeline(const SendSnapshot& snapshot) {
  return snapshot.timeline ? std::optional(TimelineBuilder(snapshot).build()) : std::nullopt;
}

}  // namespace treecast
