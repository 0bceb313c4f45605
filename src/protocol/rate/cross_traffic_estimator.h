#pragma once

#include "protocol/rate/leaky_timer.h"
#include "protocol/rate/rate_controller.h"

namespace treecast {

/// Finds other traffic on the bottleneck: the share of its capacity that is missing from the goodput while it is busy.
class CrossTrafficEstimator {
 public:
  CrossTrafficEstimator();

  /// Call for every sample.
  void record_goodput(const RateSample& sample, Rate average_goodput);
  /// Call for every congested sample. An episode is a run of such samples.
  void record_congestion(const RateSample& sample, bool starts_episode);
  /// The rate that leaves other traffic room to grow, or nullopt if the latest congested sample showed none.
  std::optional<Rate> get_yielding_rate() const { return yielding_rate_; }

 private:
  /// The mean goodput of recent samples in which the queue never emptied.
  struct BusyGoodput {
    Rate mean;
    Duration duration{};

    void add_sample(const RateSample& sample);
  };

  Rate previous_goodput_;
  Rate goodput_change_;  ///< The difference between the last two samples.
  Rate goodput_noise_;   ///< Its average.
  Rate sustained_goodput_;
  Rate link_capacity_;
  BusyGoodput all_episodes_;
  BusyGoodput episode_;
  Rate previous_episode_goodput_ = kUnlimitedRate;
  double other_share_ = 0;
  std::optional<Rate> yielding_rate_;
  LeakyTimer unused_yield_;
};

}  // namespace treecast
