#include "protocol/receiver/shared_link.h"

namespace treecast {
namespace {

constexpr Duration kMaxPeerSilence = 2s;
/// A path that avoids the narrow link stays within these limits.
constexpr double kMaxLoss = 0.1;
constexpr Duration kMaxRoundTripTime = 100ms;
/// Exceeds the interval between the searches of a member with a slow path.
constexpr Duration kMaxSearchAge = 3s;

bool is_congested(const ParentBinding& binding) {
  return binding.get_monitor().get_loss() > kMaxLoss || binding.get_latest_round_trip_time() > kMaxRoundTripTime;
}

}  // namespace

bool has_congested_rack_path(const TransferContext& context, const Uplink& uplink) {
  return compute_distance(context, uplink.get_binding().get_parent()) == Distance::kRack &&
         uplink.get_obtainable_size() > context.layout.get_run_size() && is_congested(uplink.get_binding());
}

bool may_await_shared_link(const TransferContext& context, const std::vector<Uplink>& uplinks, Offset lead_end,
                           TimePoint now) {
  // A single stripe's parent may be anywhere, so its searches supply the evidence.
  if (uplinks.size() == 1) return now >= uplinks.front().get_own_limit_time() + kMaxSearchAge;
  Distance scope = Distance::kSender;
  for (const auto& [node, peer] : context.peers) {
    const Distance distance = compute_distance(context, node);
    if (distance != Distance::kHost && !peer.is_trailing() && peer.get_silence(now) < kMaxPeerSilence)
      scope = std::min(scope, distance);
  }
  const auto shows_own_limit = [&](const Uplink& uplink) {
    const ParentBinding& binding = uplink.get_binding();
    return compute_distance(context, binding.get_parent()) <= scope &&
           uplink.get_obtainable_size() > context.layout.get_run_size() &&
           (binding.get_head_state().leading_end > lead_end || is_congested(binding));
  };
  return scope <= Distance::kSite && std::ranges::none_of(uplinks, shows_own_limit);
}

}  // namespace treecast
