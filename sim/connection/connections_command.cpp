#include "sim/connection/connections_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "sim/connection/traffic.h"

namespace treecast::sim {
namespace {

void print_results(const std::string& filter, uint64_t seed) {
  fmt::print("{:<42} {:>8} {:>6} {:>8} {:>9} {:>5} {:>9} {:>8} {:>8} {:>8} {:>7}\n", "case", "goodput%", "total%",
             "slowest%", "overflow%", "tcp%", "queue_ms", "p50_ms", "p99_ms", "polls/MB", "acks/MB");
  for (TrafficCase& traffic : list_traffic_cases()) {
    if (traffic.name.find(filter) == std::string::npos) continue;
    traffic.seed = seed;
    const TrafficResult result = run_traffic(traffic);
    fmt::print("{:<42} {:8.1f} {:6.1f} {:8.0f} {:9.2f} {:5.0f} {:9.1f} {:8.1f} {:8.1f} {:8.0f} {:7.0f}\n", traffic.name,
               100 * result.goodput_share, 100 * result.total_goodput_share, 100 * result.slowest_flow_share,
               100 * result.overflow_share, 100 * result.tcp_share, 1000 * to_seconds(result.mean_queue_delay),
               1000 * to_seconds(result.median_latency), 1000 * to_seconds(result.p99_latency),
               result.polls_per_megabyte, result.feedbacks_per_megabyte);
  }
}

}  // namespace

void add_connections_command(CLI::App& application) {
  CLI::App& command = *application.add_subcommand("connections", "Measure datagram connections on a list of paths");
  const auto filter = std::make_shared<std::string>();
  const auto seed = std::make_shared<uint64_t>(1);
  command.add_option("--filter", *filter, "Run only the cases whose name contains this text");
  command.add_option("--seed", *seed, "Selects the random losses and delays");
  command.callback([filter, seed] { print_results(*filter, *seed); });
}

}  // namespace treecast::sim
