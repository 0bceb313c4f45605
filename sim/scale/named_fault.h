#pragma once

#include "sim/scale/virtual_transfer.h"

namespace treecast::sim {

constexpr std::string_view kFaultSyntax =
    "TIME:ACTION:TARGET[:VALUE]. Actions: kill, start, pause, resume, block-input, block-output, heal, link-rate:RATE, "
    "loss:PERCENTAGE, disk-rate:RATE. Targets: sender, all, root-head[=STRIPE], busiest-head, leaf, node=N, rack=N, "
    "site=N";

struct NamedFault {
  TimePoint time;
  Callback apply;
};

/// Like parse_rate(), and also throws UsageError for zero.
Rate parse_positive_rate(std::string_view text);

/// Parses kFaultSyntax; docs/simulator.md has the meanings. Throws UsageError.
NamedFault parse_fault(const std::string& text, VirtualTransfer& transfer);

}  // namespace treecast::sim
