#include "protocol/receiver/progress_monitor.h"

#include <cmath>
#include <utility>

#include "protocol/backoff.h"

namespace treecast {
namespace {

/// The backlog that keeps a member busy.
constexpr Duration kTargetBacklog = 250ms;
/// A member that has lost this much time is lagging or late.
constexpr Duration kMaxLag = 3 * kTargetBacklog;
/// A member that needs this long for what its parents and its own RAM hold is slow.
constexpr Duration kSlowBacklog = 1s;
constexpr Duration kGoodputPeriod = 300ms;
constexpr Duration kPeakMemory = 12s;
/// A wait in the group's socket that is longer than this is a queue.
constexpr Duration kInputDelayTarget = 20ms;
/// How much slower the sender should be for each further target's worth of backlog, and at most.
constexpr double kDrainSharePerTarget = 0.15;
constexpr double kMaxBacklogDrainShare = 0.1;

}  // namespace

ProgressMonitor::ProgressMonitor(uint64_t cycle_size, bool has_group)
    : cycle_size_(cycle_size), has_group_(has_group), overload_(kSlowBacklog, 4), outage_time_(kMaxLag) {}

void ProgressMonitor::add_sample(const ProgressSample& sample) {
  const Rate arrival_rate = Rate::from_bytes(sample.arrived_size, sample.interval);
  goodput_ = update_average(goodput_, arrival_rate, sample.interval, kGoodputPeriod);
  peak_goodput_ = std::max({goodput_, std::min(arrival_rate, sample.sender_rate),
                            update_average(peak_goodput_, Rate{}, sample.interval, kPeakMemory)});
  // At low rates a frame takes longer than kTargetBacklog.
  const uint64_t target_size =
      std::min(std::max(peak_goodput_.get_byte_count(kTargetBacklog), kMiB), sample.window_size / 6);
  const auto previous_unstored_size = static_cast<double>(std::exchange(unstored_size_, sample.unstored_size));
  const double progress_size =
      static_cast<double>(sample.arrived_size) + previous_unstored_size - static_cast<double>(unstored_size_);

  const bool was_overloaded = is_overloaded();
  update_overload(sample);
  update_backlog_limit(sample, progress_size, target_size);
  update_slowness(sample);
  update_deficit(sample, progress_size, target_size, was_overloaded);
  update_backfill_need(sample, target_size);
}

void ProgressMonitor::end_lagging() {
  if (std::exchange(is_lagging_, false)) --lagging_count_;
  deficit_ = {};
}

// A byte costs both ends of a unicast path more than a byte from the group. Back-fill that displaced the group's data
// would therefore cause more back-fill, so it yields quickly and returns slowly.
void ProgressMonitor::update_overload(const ProgressSample& sample) {
  const bool has_queue = sample.group_delay > kInputDelayTarget;
  overload_.update(has_queue, sample.interval);
  const double gain = std::exp2(to_seconds(std::min(sample.interval, kSlowBacklog)) /
                                to_seconds(has_queue ? -kHeartbeatInterval : kMaxLag));
  const Rate rate = std::min(spare_rate_, has_queue ? peak_goodput_ : kUnlimitedRate) * gain;
  const Rate min_rate =
      sample.sender_rate.is_zero() ? kUnlimitedRate : std::max(kProgressRate, sample.sender_rate * 0.03);
  spare_rate_ = std::min(std::max(rate, min_rate), kUnlimitedRate);
}

bool ProgressMonitor::is_overloaded() const { return overload_.get_duration() > kTargetBacklog; }

// Bytes that some stripes lack count only once they fill half of the window. A sender that slowed down earlier would
// hide a slow parent from its children. Bytes in transit count half, because a deep tree holds many without a queue.
void ProgressMonitor::update_backlog_limit(const ProgressSample& sample, double progress_size, uint64_t target_size) {
  progress_rate_ =
      update_average(progress_rate_, progress_size / to_seconds(sample.interval), sample.interval, kGoodputPeriod);
  backlog_size_ = sample.is_awaiting_local_job
                      ? 0
                      : std::max(std::max(sample.obtainable_size, sample.transit_size / 2) + sample.unstored_size,
                                 Range{sample.window_size / 2, sample.distance}.size());
  if (backlog_size_ <= target_size / 2) {
    backlog_limit_ = {kUnlimitedRate};
    // While the sender speeds up, the average shows the earlier supply and not the member's capacity.
    const Rate supply = std::min(Rate::from_bytes(sample.arrived_size, sample.interval), sample.sender_rate);
    progress_rate_ = std::max(progress_rate_, static_cast<double>(supply.get_byte_count(1s)));
    return;
  }
  const double excess = static_cast<double>(backlog_size_) / static_cast<double>(target_size) - 1;
  const double gain = 1 - std::min(excess * kDrainSharePerTarget, kMaxBacklogDrainShare);
  const Rate rate = get_progress_rate() * gain;
  backlog_limit_ = {std::max(rate, kProgressRate),
                    sample.unstored_size > target_size / 2 ? RateLimitCause::kStorage : RateLimitCause::kUpstream};
}

void ProgressMonitor::update_slowness(const ProgressSample& sample) {
  // Heartbeats that wait in a long queue understate what the parents hold.
  const Duration staleness = std::max<Duration>(sample.round_trip_time - kTargetBacklog, 0s);
  const uint64_t backlog_size = sample.sender_rate.get_byte_count(staleness) +
                                std::max(sample.obtainable_size, sample.queued_size) + sample.unstored_size;
  const uint64_t limit = std::min(std::max(goodput_.get_byte_count(kSlowBacklog), cycle_size_), sample.window_size / 3);
  is_slow_ = backlog_size > (is_slow_ ? limit / 2 : limit) || (is_slow_ && is_overloaded());
}

void ProgressMonitor::update_deficit(const ProgressSample& sample, double progress_size, uint64_t target_size,
                                     bool was_overloaded) {
  const bool is_paused = sample.is_awaiting_local_job && !sample.is_group_path_overloaded;
  if (is_paused && !is_lagging_) {
    deficit_ = {};
    return;
  }
  const Range excess_backlog{compute_max_backlog_size(sample.window_size), sample.unstored_size};
  if (sample.missing_size + excess_backlog.size() <= target_size * 3 / 2) {
    deficit_ = is_lagging_ ? deficit_ - sample.interval : 0s;
  } else if ((sample.arrived_size > 0 || sample.unstored_size > 0) && !sample.sender_rate.is_zero()) {
    const double progress_share =
        progress_size / static_cast<double>(sample.sender_rate.get_byte_count(sample.interval) + 1);
    // A longer interval was a pause of this process, unless it had an overload to work off.
    const double lost_seconds =
        to_seconds(was_overloaded ? sample.interval : std::min(sample.interval, kHeartbeatInterval)) *
        (1 - progress_share);
    deficit_ += from_seconds(std::clamp(lost_seconds, -to_seconds(kTargetBacklog), to_seconds(kTargetBacklog)));
  }
  const bool starts_lagging = !is_lagging_ && (deficit_ >= kMaxLag || sample.is_group_path_overloaded);
  lagging_count_ += starts_lagging ? 1 : 0;
  // After each relapse, the member must gain twice as much time before it follows the sender again.
  const Duration max_deficit = compute_backoff(kMaxLag, 1min, std::max(lagging_count_, 1U) - 1);
  deficit_ = starts_lagging ? max_deficit : std::clamp<Duration>(deficit_, 0s, max_deficit);
  is_lagging_ = (is_lagging_ || starts_lagging) && deficit_ > 0s;
}

void ProgressMonitor::update_backfill_need(const ProgressSample& sample, uint64_t target_size) {
  const bool has_missed_much = sample.missing_size > target_size * (kMaxLag / kTargetBacklog);
  if (!has_missed_much && sample.arrived_size > 0) outage_time_ /= 2;
  if (sample.unstored_size == 0 || sample.is_awaiting_local_job) {
    outage_time_ += sample.interval - (sample.arrived_size > 0 ? std::min(sample.interval, kHeartbeatInterval) : 0s);
  }
  // A member that returns to the group has missed its data.
  outage_time_ = is_lagging_ && has_group_ ? kMaxLag : std::min<Duration>(outage_time_, 1min);
  const uint64_t lost_size = Range{sample.queued_size, sample.missing_size}.size();
  const bool had_outage = has_missed_much && outage_time_ >= 2 * kTargetBacklog && !sample.sender_rate.is_zero();
  needs_backfill_ = had_outage && lost_size > target_size && !is_lagging_ && !sample.is_awaiting_local_job;
}

}  // namespace treecast
