#pragma once

#include <map>

#include "fanout/daemon/router.h"

namespace treecast {

/// A snapshot of a daemon, which another thread can format.
struct FanoutStatistics {
  Duration uptime{};
  uint64_t config_generation = 0;
  uint64_t endpoint_count = 0;
  uint64_t membership_count = 0;
  std::map<std::string, uint64_t> counters;
  std::vector<std::pair<NodeIndex, std::array<TrafficCounters, 2>>> links;
};

/// Returns the JSON document described in docs/fanout.md.
std::string format_statistics(const FanoutStatistics& statistics, const LinkTree& tree);

}  // namespace treecast
