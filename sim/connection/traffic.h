#pragma once

#include "sim/core/cluster.h"

namespace treecast::sim {

/// Hosts that request records from each other as the pull engine does, without its other rules.
struct TrafficCase {
  std::string name;
  /// Each of so many hosts in one site requests from one in the other, through `link`. With 0, nine hosts each request
  /// from the other eight, and `link` is the link of each.
  uint32_t flow_count = 0;
  LinkParameters link;
  Duration round_trip = 200us;
  Duration duration = 10s;  ///< The first third is not measured.
  uint64_t record_size = 256 * kKiB;
  uint32_t outstanding_count = 0;   ///< Requests of each connection. With 0, enough to fill the link.
  uint64_t policer_burst_size = 0;  ///< If nonzero, a policer limits the rate instead of a queue.
  uint32_t tcp_flow_count = 0;      ///< They start a quarter of the unmeasured time after the connections.
  bool starts_tcp_first = false;    ///< The connections then find a full queue, and never see the base delay alone.
  ProcessorOptions processor;
  uint64_t seed = 1;
};

struct TrafficResult {
  double goodput_share = 0;        ///< Of what remains of the link's rate after headers and random loss.
  double total_goodput_share = 0;  ///< The same from the start.
  double slowest_flow_share = 0;   ///< Of the mean of the connections.
  double overflow_share = 0;       ///< Of the packets that are offered to the link.
  double tcp_share = 0;            ///< Of the link's rate.
  Duration mean_queue_delay{};
  Duration median_latency{};  ///< From a request to its record.
  Duration p99_latency{};
  double polls_per_megabyte = 0;
  double feedbacks_per_megabyte = 0;  ///< Those that need a packet of their own.
};

TrafficResult run_traffic(const TrafficCase& traffic);
std::vector<TrafficCase> list_traffic_cases();

}  // namespace treecast::sim
