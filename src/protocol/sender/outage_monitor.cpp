#include "protocol/sender/outage_monitor.h"

#include <algorithm>
#include <utility>

namespace treecast {
namespace {

/// The failures of a member's heads interrupt its reports too, but less often and for a smaller share of the time.
constexpr uint32_t kMinOutageCount = 4;
constexpr double kMinDowntimeShare = 0.15;

}  // namespace

std::optional<Rate> OutageMonitor::add_sample(const Sample& sample, Rate floor, Duration window) {
  const Duration previous_silence = std::exchange(silence_, sample.silence);
  const bool has_returned = sample.silence == 0s && previous_silence >= kMinOutageTime;
  if (!series_ && sample.silence >= kMinOutageTime)
    series_ = {.begin_offset = max_confirmed_end_, .initial_restart_count = restart_count_};
  restart_count_ = sample.restart_count;
  max_confirmed_end_ = std::max(max_confirmed_end_, sample.confirmed_end);
  if (!series_) return std::nullopt;

  OutageSeries& series = *series_;
  series.elapsed += sample.interval;
  series.uptime = sample.silence >= kMinOutageTime ? 0s : series.uptime + sample.interval;
  const uint64_t confirmed_size = max_confirmed_end_ - series.begin_offset;
  if (series.uptime > window || confirmed_size >= floor.get_byte_count(std::max(series.elapsed, window))) {
    series_.reset();
    return std::nullopt;
  }
  if (!has_returned) return std::nullopt;
  ++series.outage_count;
  series.downtime += previous_silence;
  const bool is_violation = series.outage_count >= kMinOutageCount && series.elapsed >= window &&
                            to_seconds(series.downtime) >= kMinDowntimeShare * to_seconds(series.elapsed);
  return is_violation ? std::optional(Rate::from_bytes(confirmed_size, series.elapsed)) : std::nullopt;
}

bool OutageMonitor::is_crashing() const {
  return series_ && restart_count_ - series_->initial_restart_count >= kMinOutageCount - 1;
}

}  // namespace treecast
