#include "fanout/forest/peer_selector.h"

namespace treecast {
namespace {

constexpr Duration kSuspicionTimeout = 600ms;
constexpr Duration kFailureTimeout = 1200ms;
constexpr size_t kProbeGrowthFactor = 4;
constexpr size_t kMaxProbeCount = 256;

}  // namespace

bool PeerSelector::update_selection(TimePoint now, std::span<const TimePoint> heartbeat_times) {
  const auto get_silence_duration = [&](size_t index) {
    return now - std::max(heartbeat_times[candidates_[index]], index == 0 ? start_time_ : kInfinitePast);
  };
  const size_t previous_index = selected_index_;
  for (size_t index = 0; index < get_probe_targets().size(); ++index) {
    if (get_silence_duration(index) >= kFailureTimeout) continue;
    selected_index_ = index;
    break;
  }
  const bool is_suspected = get_silence_duration(selected_index_) >= kSuspicionTimeout;
  probe_count_ =
      std::max(selected_index_ + 2, is_suspected ? std::min(probe_count_ * kProbeGrowthFactor, kMaxProbeCount) : 0);
  return selected_index_ != previous_index;
}

}  // namespace treecast
