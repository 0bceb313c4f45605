#pragma once

#include "protocol/receiver/uplink.h"

namespace treecast {

/// Divides the rate of one cursor among its stripes, so that they stay level.
class StripeBalancer {
 public:
  /// Each stripe may take its share of `live_rate`, and a share of `spare_rate` in proportion to its backlog.
  /// `is_pressing`: the member's backlog should also win it capacity from its parents' other children.
  StripeBalancer(const std::vector<Uplink>& uplinks, uint64_t run_size, Rate live_rate, Rate spare_rate,
                 bool is_pressing);

  /// Sets min_rate, max_rate, siblings and usual_backlog for one of the uplinks.
  void complete_demand(StripeDemand& demand, const Uplink& uplink) const;

 private:
  double stripe_share_;
  uint64_t run_size_;
  Rate live_rate_;
  Rate spare_rate_;
  bool is_pressing_;
  uint64_t usual_backlog_;
  uint64_t total_backlog_ = 0;
  Rate mean_relay_rate_;
  SiblingPaths siblings_;
};

/// The obtainable size that most of `uplinks` have or exceed, so that no single parent or path explains it.
uint64_t compute_usual_backlog(const std::vector<Uplink>& uplinks);

}  // namespace treecast
