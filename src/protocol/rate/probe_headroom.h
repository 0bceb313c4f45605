#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace treecast {

/// The share by which a rate may exceed the measured one. It doubles steadily without congestion, like Copa's velocity,
/// and shrinks fast with it.
class ProbeHeadroom {
 public:
  static constexpr double kMinShare = 0.005;
  static constexpr double kMaxShare = 1.5;

  void update(bool is_congested, Duration interval) {
    const double exponent =
        to_seconds(std::min(interval, kDoublingTime)) / to_seconds(is_congested ? -kHalvingTime : kDoublingTime);
    share_ = std::clamp(share_ * std::exp2(exponent), kMinShare, kMaxShare);
  }
  void raise_to(double share) { share_ = std::max(share_, share); }
  double get_share() const { return share_; }

 private:
  static constexpr Duration kDoublingTime = 120ms;
  static constexpr Duration kHalvingTime = 25ms;

  double share_ = kMaxShare;
};

}  // namespace treecast
