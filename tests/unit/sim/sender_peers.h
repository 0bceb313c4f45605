#pragma once

#include <map>
#include <set>

#include "sim/scale/scenario.h"

namespace treecast::sim {

/// Runs `scenario`, and adds sender.peers_max_1s to the result: the most members whose connections the sender served in
/// one second. Their packets are those that sender.messages_received_max_1s omits.
inline Json run_scenario_with_peer_count(const Scenario& scenario) {
  std::map<int64_t, std::set<NodeIndex>> peers_by_second;
  VirtualTransfer transfer(scenario.transfer);
  Cluster& cluster = transfer.cluster;
  cluster.get_options().node.send_filters.emplace_back([&](const Transmission& transmission) {
    if (transmission.connection_end && transmission.source >= cluster.get_receiver_count())
      peers_by_second[cluster.get_time().time_since_epoch() / 1s].insert(transmission.destination);
    return true;
  });
  Json result = run_scenario(scenario, transfer);
  size_t peer_count = 0;
  for (const auto& [second, peers] : peers_by_second) peer_count = std::max(peer_count, peers.size());
  result["sender"]["peers_max_1s"] = peer_count;
  return result;
}

}  // namespace treecast::sim
