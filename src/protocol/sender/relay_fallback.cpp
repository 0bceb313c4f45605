#include "protocol/sender/relay_fallback.h"

#include "protocol/rate/rate_estimator.h"

namespace treecast {
namespace {

constexpr Duration kAveragePeriod = 500ms;
/// A blocked socket counts as a limit if it takes less than this share of the pacing rate and of kInitialRate.
/// At higher rates the cause is usually the link, which relay would only overflow.
constexpr double kMaxBlockedShare = 0.5;
/// A bottleneck this narrow is more likely a limit on multicast than a link.
constexpr Rate kSuspectRate = Rate::from_mbit(5);
constexpr Duration kMinLimitTime = 2s;
constexpr Duration kTrialTime = 5s;
constexpr Duration kDemandPeriod = 1s;
constexpr double kMinRelayGain = 2;
constexpr Duration kRelayTime = 5min;
constexpr Duration kMinRetryInterval = 10s;
constexpr Duration kMaxRetryInterval = 1h;
constexpr int kRetryBackoffFactor = 4;

}  // namespace

RelayFallback::RelayFallback(const TransferContext& context)
    : context_(context),
      retry_interval_(kMinRetryInterval),
      group_limit_(kMinLimitTime, /*leak_divisor=*/2),
      met_demand_(kDemandPeriod, /*leak_divisor=*/2) {}

void RelayFallback::update(const Sample& sample, TimePoint now) {
  average_rate_ = update_average(average_rate_, sample.sent_rate, sample.interval, kAveragePeriod);
  const Rate max_blocked_rate = std::min(sample.pacing_rate, kInitialRate) * kMaxBlockedShare;
  const bool is_congested = sample.cause == RateLimitCause::kQueueing || sample.cause == RateLimitCause::kLoss;
  const bool is_suspect = sample.is_group_policed || (is_congested && sample.pacing_rate < kSuspectRate);
  const bool is_limited =
      (is_suspect && !sample.is_demand_met) || (sample.is_send_blocked && average_rate_ < max_blocked_rate);
  group_limit_.update(state_ == State::kGroup && is_limited, sample.interval);
  met_demand_.update(sample.is_demand_met, sample.interval);
  if (now < state_end_time_) return;

  if (state_ == State::kTrial) {
    end_trial(met_demand_.get_duration() >= kDemandPeriod / 2, now);
  } else if (state_ == State::kRelay) {
    state_ = State::kGroup;
    context_.write_log(LogLevel::kInfo, "trying multicast again");
  } else if (group_limit_.get_duration() >= kMinLimitTime) {
    state_ = State::kTrial;
    state_end_time_ = now + kTrialTime;
    group_rate_ = average_rate_;
    context_.write_log(LogLevel::kInfo, "multicast may be rate-limited at {:.1f} Mbit/s; trying relay",
                       group_rate_.to_mbit());
  }
}

void RelayFallback::end_trial(bool is_demand_met, TimePoint now) {
  if (is_demand_met || average_rate_ > group_rate_ * kMinRelayGain) {
    state_ = State::kRelay;
    state_end_time_ = now + kRelayTime;
    retry_interval_ = kMinRetryInterval;
    context_.write_log(LogLevel::kWarning,
                       "continuing by relay, because multicast reached only {:.1f} Mbit/s; check storm control and the "
                       "interface's queueing discipline",
                       group_rate_.to_mbit());
    return;
  }
  state_ = State::kGroup;
  state_end_time_ = now + retry_interval_;
  retry_interval_ = std::min(retry_interval_ * kRetryBackoffFactor, kMaxRetryInterval);
  context_.write_log(LogLevel::kInfo, "relay reached only {:.1f} Mbit/s; returning to multicast",
                     average_rate_.to_mbit());
}

}  // namespace treecast
