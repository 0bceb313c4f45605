#pragma once

#include <memory>

#include "base/rate.h"
#include "protocol/connection/queue_estimator.h"

namespace treecast {

struct PathState {
  Duration round_trip{};
  uint64_t in_flight_size = 0;
  uint32_t segment_size = 0;
};

class CongestionController {
 public:
  virtual ~CongestionController() = default;
  virtual void start(Duration, TimePoint) {}
  virtual void handle_sent(const PathState& path, bool is_drained, TimePoint now) = 0;
  virtual void handle_outcomes(const PacketOutcomes& outcomes, const PathState& path, TimePoint now) = 0;
  virtual uint64_t get_window() const = 0;
  virtual uint64_t get_burst_size(const PathState& path) const = 0;
  virtual Rate get_pacing_rate(Duration round_trip) const = 0;
};

std::unique_ptr<CongestionController> create_controller();

}  // namespace treecast
