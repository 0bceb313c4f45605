#include "protocol/receiver/bottleneck_locator.h"

namespace treecast {
namespace {

/// Overload must outlast the sender's reaction to congestion that many receivers share.
constexpr Duration kMinOverloadTime = 600ms;
/// Equal to 2 ms of queueing delay.
constexpr double kMinCongestionLevel = 0.002;
/// Enough to leave a congested parent. A longer deficit makes the receiver slow, whatever its paths show.
constexpr uint32_t kLastingDeficitPeriodCount = 4;

/// True if `predicate` holds for over two thirds of `uplinks`.
bool is_true_of_most(const std::vector<Uplink>& uplinks, const auto& predicate) {
  return std::ranges::count_if(uplinks, predicate) * 3 > std::ssize(uplinks) * 2;
}

double get_congestion_level(const Uplink& uplink) { return uplink.get_binding().get_monitor().get_congestion_level(); }

}  // namespace

void BottleneckLocator::update(TimePoint now) {
  congested_stripe_.reset();
  if (has_caught_up(now)) is_slow_ = false;
  if (is_slow_ || uplinks_.empty()) return;

  // The receiver's own link delays the packets of all parents; a parent's link delays only that parent's.
  const auto worst = std::ranges::max_element(uplinks_, {}, get_congestion_level);
  const double worst_level = get_congestion_level(*worst);
  const bool is_congested = worst_level > kMinCongestionLevel;
  const bool is_shared =
      is_true_of_most(uplinks_, [&](const Uplink& uplink) { return get_congestion_level(uplink) >= worst_level / 3; });
  const bool is_cause_local = flow_.get_estimate().cause == RateLimitCause::kStorage || (is_congested && is_shared);
  const bool has_path_deficit = !is_shared && worst->get_lag().get_deficit_period_count() > 0;
  if ((is_overloaded(now) && is_cause_local) || has_deficit(kLastingDeficitPeriodCount)) {
    is_slow_ = true;
  } else if (is_congested && (is_overloaded(now) || has_path_deficit)) {
    congested_stripe_ = worst - uplinks_.begin();
  }
}

bool BottleneckLocator::is_slow_with_any_parent(StripeIndex stripe) const {
  const MemberIndex parent = uplinks_[stripe].get_binding().get_parent();
  return is_slow_ &&
         !is_true_of_most(uplinks_, [&](const Uplink& uplink) { return uplink.get_binding().get_parent() == parent; });
}

bool BottleneckLocator::has_deficit(uint32_t period_count) const {
  return is_true_of_most(
      uplinks_, [&](const Uplink& uplink) { return uplink.get_lag().get_deficit_period_count() >= period_count; });
}

bool BottleneckLocator::is_overloaded(TimePoint now) const {
  // With a single stripe, a short deficit is usually the parent's.
  return flow_.get_overload_time(now) >= kMinOverloadTime || (uplinks_.size() > 1 && has_deficit(1));
}

bool BottleneckLocator::has_caught_up(TimePoint now) const {
  return !flow_.is_lagging() && flow_.get_overload_time(now) == 0s &&
         !is_true_of_most(uplinks_, [](const Uplink& uplink) { return uplink.get_lag().is_behind(); });
}

}  // namespace treecast
