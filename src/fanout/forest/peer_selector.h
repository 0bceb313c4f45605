#pragma once

#include "base/time.h"
#include "fanout/forest/forest_plan.h"

namespace treecast {

constexpr Duration kForestProbeInterval = 250ms;

/// Tracks the first live machine in a list of candidates.
class PeerSelector {
 public:
  /// `candidates` must not be empty, and must outlive the selector. The first is presumed alive at `now`.
  PeerSelector(std::span<const MachineIndex> candidates, TimePoint now) : candidates_(candidates), start_time_(now) {}

  /// Call once per probe interval, with the time of each machine's last heartbeat. Returns true if the selection
  /// changed. It does not change while no candidate answers.
  bool update_selection(TimePoint now, std::span<const TimePoint> heartbeat_times);
  MachineIndex get_selection() const { return candidates_[selected_index_]; }
  /// The candidates to probe: normally those up to the selection and one more, and many while the selection is silent.
  std::span<const MachineIndex> get_probe_targets() const {
    return candidates_.first(std::min(probe_count_, candidates_.size()));
  }

 private:
  std::span<const MachineIndex> candidates_;
  TimePoint start_time_;
  size_t selected_index_ = 0;
  size_t probe_count_ = 2;
};

}  // namespace treecast
