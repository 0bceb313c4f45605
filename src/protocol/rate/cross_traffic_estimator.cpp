#include "protocol/rate/cross_traffic_estimator.h"

namespace treecast {
namespace {

constexpr Duration kBusyGoodputPeriod = 800ms;
constexpr Duration kLinkCapacityPeriod = 4 * kBusyGoodputPeriod;
/// A smaller missing share is noise.
constexpr double kShareTolerance = 0.015;
/// A TCP flow cannot grow behind this transfer's queue, so it is left a multiple of its present share.
constexpr double kYieldFactor = 3;
/// A larger missing share is a slower link, or traffic that needs no help.
constexpr double kMaxYieldedShare = 0.35;

}  // namespace

void CrossTrafficEstimator::record_goodput(Rate average_goodput) {
  busy_goodput_ = std::max(busy_goodput_, std::min(average_goodput, link_capacity_));
}

void CrossTrafficEstimator::record_congestion(const RateSample& sample) {
  // The link is busy throughout a sample only if the queue never empties.
  if (sample.signals.has_queue()) {
    busy_goodput_ =
        update_average(busy_goodput_, sample.goodput, sample.interval, std::min(busy_time_, kBusyGoodputPeriod));
    busy_time_ += sample.interval;
  }
  if (busy_time_ < kBusyGoodputPeriod || busy_goodput_ <= link_capacity_ * (1 - kShareTolerance)) return;
  // Averaged within the tolerance, because the maximum of a noisy value would creep up during a long push.
  link_capacity_ = std::max(update_average(link_capacity_, busy_goodput_, sample.interval, kLinkCapacityPeriod),
                            busy_goodput_ * (1 - kShareTolerance / 3));
}

std::optional<Rate> CrossTrafficEstimator::compute_yielding_rate(Rate goodput, Rate previous_goodput) const {
  if (std::max(busy_goodput_, goodput) >= link_capacity_ * (1 - kShareTolerance) ||
      std::min(goodput, previous_goodput) <= link_capacity_ * (1 - kMaxYieldedShare)) {
    return std::nullopt;
  }
  const double other_share = 1 - std::min(goodput, busy_goodput_) / link_capacity_;
  return link_capacity_ * (1 - std::min(kYieldFactor * other_share, kMaxYieldedShare));
}

}  // namespace treecast
