#include "protocol/receiver/request_rates.h"

#include <bit>

namespace treecast {
namespace {

/// The share of the total rate that repairs may use although the group's data takes all of it.
constexpr double kRepairShare = 0.07;
constexpr double kUrgentRepairShare = 0.25;
constexpr double kRepairSharePerLoss = 1.5;
constexpr double kMaxCompensatedLoss = 0.25;
constexpr uint64_t kBacklogRunCount = 2;

}  // namespace

RequestRates::RequestRates(const StripeLayout& layout, const RangeSet& received, const Inputs& inputs)
    : head_stripes_(inputs.head_stripes) {
  for (StripeIndex stripe = 0; stripe < layout.get_stripe_count(); ++stripe) {
    const Range behind =
        layout.to_positions(stripe, {layout.find_first_missing(stripe, received), inputs.requested_end});
    if (behind.size() > kBacklogRunCount * layout.get_run_size()) backlogged_stripes_ |= 1U << stripe;
  }
  const Rate total_rate = inputs.total_rate;
  const Rate live_rate = std::min(total_rate, inputs.live_rate);
  const double loss = std::min(inputs.random_loss, kMaxCompensatedLoss);
  const Rate min_repair_rate =
      total_rate * ((inputs.is_repair_urgent ? kUrgentRepairShare : kRepairShare) + kRepairSharePerLoss * loss);
  const double stripe_share = 1.0 / layout.get_stripe_count();
  // One parent gets at most half of the spare rate, because it has other children. Without live data, half would be
  // too little goodput for the estimate to grow.
  const int min_parent_count = live_rate.is_zero() && backlogged_stripes_ != 0 ? 1 : 2;
  const double backlog_share =
      std::max(1.0 / std::max(std::popcount(backlogged_stripes_), min_parent_count), stripe_share);
  const double retransmission_factor = 1 / (1 - loss);
  relay_rate_ = total_rate * stripe_share * retransmission_factor;
  backlog_rate_ = (live_rate * stripe_share + (total_rate - live_rate) * backlog_share) * retransmission_factor;
  repair_rate_ = std::max(total_rate - live_rate, min_repair_rate) * backlog_share * retransmission_factor;
  // A lossy head repairs first the stripes on which its subtree depends.
  head_repair_rate_ =
      repair_rate_ + total_rate * (kRepairSharePerLoss * loss / std::max(std::popcount(head_stripes_), 1));
}

}  // namespace treecast
