#pragma once

#include "sim/scale/scenario.h"

namespace treecast::sim {

/// Like kDataWireOverhead, for a packet of a connection.
constexpr uint32_t kConnectionWireOverhead = kEthernetHeaderSize + kIpAndUdpHeaderSize + kPacketOverhead;

struct LowerBound {
  double completion_seconds = 0;  ///< Until the members hold the log durably, or may be ejected.
  double verdict_seconds = 0;     ///< Until the sender can know that.
  std::string bottleneck;         ///< The capacity that sets the bound, such as "n3 disk" or "site1 link".
  RangeSet ejectable_members;     ///< Silent for --eject-after, or below --min-rate by their own capacity.
};

/// The earliest time at which any protocol with treecast's packet format could deliver to `members`. It follows from
/// the scenario's capacities and faults alone; docs/simulator.md lists the terms. Ends at the scenario's time limit.
LowerBound compute_lower_bound(const Scenario& scenario, const RangeSet& members);

/// Log bytes that arrive for each wire byte offered to `link`, in the largest packets that it and the transfer allow.
double compute_link_efficiency(const Link& link, const Announcement& announcement, DataPath data_path);

}  // namespace treecast::sim
