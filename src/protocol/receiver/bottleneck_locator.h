#pragma once

#include "protocol/receiver/flow_controller.h"
#include "protocol/receiver/uplink.h"

namespace treecast {

/// Decides whether a receiver that falls behind is slow itself, or is held back by the path from one parent.
class BottleneckLocator {
 public:
  /// `uplinks` is indexed by stripe.
  BottleneckLocator(const FlowController& flow, const std::vector<Uplink>& uplinks) : flow_(flow), uplinks_(uplinks) {}

  /// Call after each sample of the flow controller.
  void update(TimePoint now);

  /// True if the receiver's own link or storage cannot keep up with the data.
  bool is_slow() const { return is_slow_; }
  /// False if the parent in `stripe` supplies most stripes, because the slow link may then be that parent's.
  bool is_slow_with_any_parent(StripeIndex stripe) const;
  /// Set if only the path from this stripe's parent is too slow.
  std::optional<StripeIndex> get_congested_stripe() const { return congested_stripe_; }

 private:
  /// True if most stripes have had a deficit for `period_count` periods of their FetchLagDetector.
  bool has_deficit(uint32_t period_count) const;
  bool is_overloaded(TimePoint now) const;
  bool has_caught_up(TimePoint now) const;

  const FlowController& flow_;
  const std::vector<Uplink>& uplinks_;
  bool is_slow_ = false;
  std::optional<StripeIndex> congested_stripe_;
};

}  // namespace treecast
