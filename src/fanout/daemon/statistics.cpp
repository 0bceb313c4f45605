#include "fanout/daemon/statistics.h"

#include <nlohmann/json.hpp>

namespace treecast {
namespace {

nlohmann::json describe_counters(const LinkCounters& counters) {
  nlohmann::json object;
  object["offered_packets"] = counters.offered_packets;
  object["offered_bytes"] = counters.offered_bytes;
  object["delivered_packets"] = counters.delivered_packets;
  object["delivered_bytes"] = counters.delivered_bytes;
  object["dropped_packets"] = counters.get_dropped_packets();
  object["dropped_bytes"] = counters.get_dropped_bytes();
  object["overflow_packets"] = counters.overflow_packets;
  object["oversized_packets"] = counters.oversized_packets;
  object["reordered_packets"] = counters.reordered_packets;
  object["duplicated_packets"] = counters.duplicated_packets;
  object["corrupted_packets"] = counters.corrupted_packets;
  return object;
}

}  // namespace

std::string format_statistics(const FanoutStatistics& statistics, const LinkTree& tree) {
  nlohmann::json root{{"uptime_s", to_seconds(statistics.uptime)},
                      {"config_generation", statistics.config_generation},
                      {"endpoints", statistics.endpoint_count},
                      {"group_members", statistics.membership_count},
                      {"counters", statistics.counters}};
  for (const auto& [index, directions] : statistics.links) {
    const LinkNode& node = tree.nodes[index];
    nlohmann::json& section = root["links"][std::string(to_string(node.kind))];
    nlohmann::json& link = node.kind == NodeKind::kSender ? section : section[node.name];
    for (const LinkDirection direction : {kUp, kDown}) {
      nlohmann::json& traffic = link[std::string(kLinkDirectionNames[direction])];
      traffic["group"] = describe_counters(directions[direction].group);
      traffic["unicast"] = describe_counters(directions[direction].unicast);
    }
  }
  return root.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace treecast
