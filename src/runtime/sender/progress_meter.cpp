#include "runtime/sender/progress_meter.h"

#include <algorithm>

namespace treecast {
namespace {

constexpr Duration kRateWindow = 3s;
constexpr Duration kEstimateWindow = 15s;
constexpr Duration kMinEstimateWindow = 1s;

}  // namespace

void ProgressMeter::add_sample(const Sample& sample) {
  // The time before the first byte says nothing about the rate.
  if (sample.sent_size + sample.reused_size == 0) samples_.clear();
  samples_.push_back(sample);
  while (sample.time - samples_.front().time > kEstimateWindow) samples_.pop_front();
}

Rate ProgressMeter::get_sent_rate() const {
  if (samples_.empty()) return {};
  return compute_sent_rate(*std::ranges::lower_bound(samples_, samples_.back().time - kRateWindow, {}, &Sample::time));
}

std::optional<double> ProgressMeter::estimate_remaining_time(const RemainingWork& work, Rate spare_rate) const {
  if (samples_.empty()) return std::nullopt;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const uint64_t processed_size = last.sent_size - first.sent_size + last.reused_size - first.reused_size;
  const Rate rate = std::max(compute_sent_rate(first), spare_rate);
  if (last.time - first.time < kMinEstimateWindow || processed_size == 0 || rate == Rate{}) return std::nullopt;

  const double unsent_time_s = static_cast<double>(work.unsent_size) * 8 / static_cast<double>(rate.bits_per_second);
  const double seconds_per_byte = (to_seconds(last.time - first.time) + unsent_time_s) /
                                  static_cast<double>(processed_size + work.unsent_size + work.reusable_size);
  return unsent_time_s + static_cast<double>(work.unread_size) * seconds_per_byte;
}

Rate ProgressMeter::compute_sent_rate(const Sample& first) const {
  const Sample& last = samples_.back();
  return last.time > first.time ? Rate::from_bytes(last.sent_size - first.sent_size, last.time - first.time) : Rate{};
}

}  // namespace treecast
