#include "protocol/pull/uplink_pacer.h"

#include <utility>

#include "protocol/backoff.h"
#include "protocol/connection/connection.h"

namespace treecast {
namespace {

constexpr Duration kSampleInterval = 100ms;
constexpr uint64_t kMinSampleSize = 256 * kKiB;
/// The capacity is the highest mean of a few consecutive ones of these samples, so that a pause does not lower it.
constexpr size_t kSampleCount = 16;
constexpr size_t kAveragedCount = 3;
/// A record's time on the uplink.
constexpr Duration kRecordTime = 2ms;
constexpr double kDrainShare = 0.85;
constexpr Duration kDrainTimeout = 1500ms;
constexpr double kMargin = 0.03;
/// The rate regains the margin in this time, and is unlimited after twice as long.
constexpr Duration kProbeDuration = 3s;
/// Connections that gain this much from one sample to the next are still starting.
constexpr double kMinGrowth = 1.1;

}  // namespace

bool UplinkPacer::is_sample_due(TimePoint now) const {
  return now >= sample_time_ + (sent_size_ >= kMinSampleSize ? kSampleInterval : 10 * kSampleInterval);
}

void UplinkPacer::add_sample(const Sample& sample, TimePoint now) {
  sent_size_ = 0;
  const Rate rate = Rate::from_bytes(sample.delivered_size, now - std::exchange(sample_time_, now));
  const bool is_growing = rates_.empty() || rate > rates_.back() * kMinGrowth;
  rates_.push_back(rate);
  if (rates_.size() > kSampleCount) rates_.pop_front();
  congested_count_ = sample.is_congested ? congested_count_ + 1 : 0;

  const bool has_reached_limit = state_ == State::kProbing || (!is_growing && now >= retry_time_);
  if (state_ != State::kDraining && congested_count_ >= 2 && has_reached_limit) {
    enter_state(State::kDraining, now);
  } else if (state_ == State::kDraining && !sample.is_congested) {
    failure_count_ = 0;
    enter_state(State::kProbing, now);
  } else if (state_ == State::kDraining && now - state_time_ >= kDrainTimeout) {
    // The path is long, the roots are slow, or another flow keeps the queue full.
    retry_time_ = now + compute_backoff(kProbeDuration, 1min, failure_count_++);
    enter_state(State::kUnlimited, now);
  } else if (state_ == State::kProbing && now - state_time_ >= 2 * kProbeDuration) {
    enter_state(State::kUnlimited, now);
  }
  if (state_ == State::kUnlimited) return;
  // Random loss also leaves bytes undelivered, and must not lower the capacity step by step.
  if (const Rate capacity = estimate_capacity();
      state_ == State::kDraining && (capacity > capacity_ || capacity * kMinGrowth < capacity_))
    capacity_ = capacity;
  const double progress = to_seconds(now - state_time_) / to_seconds(kProbeDuration);
  rate_ = capacity_ * (state_ == State::kDraining ? kDrainShare : 1 - kMargin * (1 - progress * progress * progress));
}

Rate UplinkPacer::estimate_capacity() const {
  const size_t count = std::min(rates_.size(), kAveragedCount);
  uint64_t sum = 0;
  uint64_t max_sum = 0;
  for (size_t index = 0; index < rates_.size(); ++index) {
    sum += rates_[index].bits_per_second;
    if (index >= count) sum -= rates_[index - count].bits_per_second;
    max_sum = std::max(max_sum, sum);
  }
  return std::max(Rate{max_sum / count}, kLowestRate);
}

void UplinkPacer::enter_state(State state, TimePoint now) {
  if (state == State::kUnlimited) capacity_ = {};
  state_ = state;
  state_time_ = now;
}

uint64_t UplinkPacer::get_record_size() const {
  return state_ == State::kUnlimited ? kMaxRecordPayloadSize : rate_.get_byte_count(kRecordTime);
}

void UplinkPacer::record_transmission(uint64_t size, TimePoint now) {
  sent_size_ += size;
  if (state_ != State::kUnlimited) pacer_.record_transmission(size, rate_, now);
}

}  // namespace treecast
