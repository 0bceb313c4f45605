#include "protocol/receiver/stripe_balancer.h"

namespace treecast {
namespace {

/// The time in which a stripe should make up its backlog.
constexpr Duration kLevellingPeriod = 1500ms;
/// Shortens the period on fast links, so that a stripe gains its share before it trails by a margin and changes parent.
constexpr uint64_t kMaxLevellingMarginCount = 3;

}  // namespace

StripeBalancer::StripeBalancer(const std::vector<Uplink>& uplinks, uint64_t run_size, Rate live_rate, Rate spare_rate,
                               bool is_pressing)
    : stripe_share_(1.0 / static_cast<double>(uplinks.size())),
      run_size_(run_size),
      live_rate_(live_rate),
      spare_rate_(spare_rate),
      is_pressing_(is_pressing),
      usual_backlog_(compute_usual_backlog(uplinks)) {
  const auto relay_count = static_cast<double>(std::ranges::count_if(uplinks, &Uplink::is_relay));
  for (const Uplink& uplink : uplinks) {
    total_backlog_ += uplink.get_obtainable_size();
    if (!uplink.is_relay()) continue;
    siblings_.max_random_loss = std::max(siblings_.max_random_loss, uplink.get_estimator().get_random_loss());
    siblings_.mean_sent_rate = siblings_.mean_sent_rate + uplink.get_estimator().get_sent_rate() * (1 / relay_count);
    mean_relay_rate_ = mean_relay_rate_ + uplink.get_estimator().get_delivered_rate() * (1 / relay_count);
  }
}

void StripeBalancer::complete_demand(StripeDemand& demand, const Uplink& uplink) const {
  const uint64_t backlog = uplink.get_obtainable_size();
  // Without any backlog, the added run divides the spare rate evenly.
  const double backlog_share = (static_cast<double>(backlog) + static_cast<double>(run_size_) * stripe_share_) /
                               static_cast<double>(total_backlog_ + run_size_);
  demand.max_rate = live_rate_ * stripe_share_ + spare_rate_ * backlog_share;
  const Duration period =
      std::min(kLevellingPeriod,
               std::max(live_rate_, kLowestRate).get_transmission_time(kMaxLevellingMarginCount * demand.margin));
  const Rate mean_backlog_rate = Rate::from_bytes(is_pressing_ ? 0 : total_backlog_, period) * stripe_share_;
  demand.siblings = siblings_;
  demand.siblings.fair_rate = mean_relay_rate_ + Rate::from_bytes(backlog, period) - mean_backlog_rate + Rate{1};
  demand.min_rate = std::min(mean_relay_rate_ * 0.5, kProgressRate * stripe_share_);
  demand.usual_backlog = usual_backlog_;
}

uint64_t compute_usual_backlog(const std::vector<Uplink>& uplinks) {
  std::array<uint64_t, kMaxStripeCount> sizes{};
  std::sort(sizes.begin(), std::ranges::transform(uplinks, sizes.begin(), &Uplink::get_obtainable_size).out,
            std::greater());
  return sizes.at(uplinks.size() / 2);
}

}  // namespace treecast
