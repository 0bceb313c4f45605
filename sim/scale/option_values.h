#pragma once

// Parsers for the values of options and faults. All throw UsageError.

#include <string>

#include "sim/core/policer.h"
#include "sim/core/processor.h"

namespace treecast::sim {

Rate parse_positive_rate(std::string_view text);
/// A percentage of at least 0.01%.
double parse_cpu_speed(std::string_view text);
/// PER_GIGABYTE,PER_PACKET
CpuCost parse_cpu_cost(std::string_view text);
/// DURATION,INTERVAL
HostPauses parse_host_pauses(std::string_view text);
/// RATE,BURST
Policer parse_policer(std::string_view text);
/// Host counts, with commas between racks and slashes between sites.
std::vector<std::vector<uint32_t>> parse_rack_sizes(std::string_view text);

}  // namespace treecast::sim
