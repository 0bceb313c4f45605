#pragma once

#include "sim/scale/virtual_transfer.h"

namespace treecast::sim {

constexpr std::string_view kFaultSyntax =
    "TIME:ACTION:TARGET[:VALUE]. Actions: kill, start, pause, resume, block-input, block-output, "
    "block-from-sender, block-to-sender, heal, omit:COUNT, "
    "disk-rate:RATE, read-rate:RATE, linking-time:DURATION, lose-base:PERCENTAGE, clock-gain:PERCENTAGE, "
    "clock-loss:PERCENTAGE, "
    "cpu-speed:PERCENTAGE, host-pauses:DURATION,INTERVAL, and with an optional prefix input- or output-: "
    "link-rate:RATE, loss:PERCENTAGE, jitter:DURATION, reorder:PERCENTAGE, reorder-delay:DURATION, "
    "queue:SIZE, mtu:SIZE, policer:RATE,BURST, tcp:RTT. Targets: sender, all, "
    "root-head[=STRIPE], root-rack=STRIPE, busiest-head[=RANK], leaf, node=N, rack=N, site=N";

using FaultSchedule = std::multimap<TimePoint, Callback>;

/// Parses kFaultSyntax; docs/simulator.md has the meanings. Throws UsageError.
FaultSchedule parse_faults(const std::vector<std::string>& texts, VirtualTransfer& transfer);

}  // namespace treecast::sim
