#include "sim/scale/scenario_options.h"

#include <CLI/CLI.hpp>

#include "base/units.h"
#include "sim/scale/named_fault.h"
#include "sim/scale/option_values.h"
#include "treecast/error.h"

namespace treecast::sim {
namespace {

/// Adds an option whose text `parse` converts.
void add_parsed(CLI::App& command, const std::string& name, auto& value, auto parse, const std::string& help) {
  command.add_option_function<std::string>(
      name, [&value, parse](const std::string& text) { value = parse(text); }, help);
}

template <typename Enum>
void add_choice(CLI::App& command, const std::string& name, auto& value, const std::map<std::string, Enum>& choices,
                const std::string& help) {
  add_parsed(
      command, name, value, [choices](const std::string& text) { return choices.at(text); }, help);
  command.get_option(name)->check(CLI::IsMember(choices));
}

void add_count(CLI::App& command, const std::string& name, uint32_t& value, size_t max, const std::string& help) {
  command.add_option(name, value, help)->check(CLI::Range(size_t{1}, max))->capture_default_str();
}

void add_layout_options(CLI::App& command, ClusterOptions& options) {
  add_count(command, "--receivers", options.receiver_count, kMaxMemberCount, "Receiver count");
  add_count(command, "--sites", options.site_count, kMaxSiteCount, "Site count; the sender is in site 0");
  add_count(command, "--rack-size", options.mean_rack_size, kMaxMemberCount, "Mean hosts per rack");
  add_parsed(command, "--rack-spread", options.rack_size_spread, parse_percentage, "Variation of rack sizes (60%)");
  add_parsed(command, "--racks", options.rack_sizes, parse_rack_sizes,
             "Hosts in each rack of each site, such as 14,6/4; replaces the options above");
  add_parsed(command, "--host-keys", options.keyed_share, parse_percentage,
             "Share of the receivers with a host key (0%)");
  add_count(command, "--receivers-per-host", options.receivers_per_host, 1000, "Receivers that share a host's link");
  add_choice<DataPath>(
      command, "--data-path", options.data_path,
      {{"multicast", DataPath::kMulticast}, {"islands", DataPath::kIslands}, {"relay", DataPath::kRelay}},
      "Multicast everywhere (the default), within each site, or nowhere");
  command.add_option("--unicast-racks", options.unicast_rack_count, "Racks without multicast");
}

void add_link_options(CLI::App& command, ClusterOptions& options) {
  LinkParameters& link = options.host_link;
  add_parsed(command, "--link-rate", link.rate, parse_positive_rate, "Rate of each host's link (1gbit)");
  add_parsed(command, "--sender-rate", options.sender_rate, parse_positive_rate, "Rate of the sender's link");
  add_parsed(command, "--rack-rate", options.rack_rate, parse_positive_rate, "Rate of each rack's link (unlimited)");
  add_parsed(command, "--multicast-rate", options.node.group_rate_limit, parse_positive_rate,
             "Rate above which each source's multicast is dropped (unlimited)");
  add_parsed(command, "--site-rate", options.site_rate, parse_positive_rate, "Rate of remote sites' links (unlimited)");
  add_parsed(command, "--queue", link.queue_size, parse_size, "Queue of each link (1MiB)");
  add_parsed(command, "--shared-queue", options.shared_queue_size, parse_size,
             "Queue of racks' and sites' links (--queue)");
  add_parsed(command, "--shaper-burst", options.shaper_burst_size, parse_size,
             "Token bucket of each host's link, as in tbf (0)");
  add_parsed(command, "--batch-interval", options.batch_interval, parse_duration,
             "Links divide batches into parts of this duration (0s: not at all)");
  add_parsed(command, "--loss", link.loss, parse_percentage, "Loss at each host's input");
  add_parsed(command, "--site-loss", options.site_loss, parse_percentage, "Loss on remote sites' links, each way");
  command.add_option("--burst-length", link.burst_length, "Mean packets per loss burst")->check(CLI::Range(1.0, 1e6));
  command.add_option("--lossy-hosts", options.lossy_host_count, "Hosts that have --lossy-loss instead of --loss");
  add_parsed(command, "--lossy-loss", options.lossy_host_loss, parse_percentage, "Loss of the lossy hosts (3%)");
  add_parsed(command, "--jitter", link.jitter, parse_duration, "Largest extra delay on a host's link");
  add_parsed(command, "--reorder", link.reorder, parse_percentage, "Packets delayed by 1 ms at each host's input");
  add_parsed(command, "--duplicate", link.duplicate, parse_percentage, "Packets duplicated at each host's input");
  add_count(command, "--link-mtu", link.mtu, kMaxPacketSize, "Largest IP packet that a host's link carries");
  add_parsed(
      command, "--rack-rtt", options.rack_round_trip,
      [](const std::string& text) { return std::max<Duration>(parse_duration(text), 1us); },
      "Round trip between racks of a site (1ms)");
  command
      .add_option_function<std::vector<std::string>>(
          "--site-rtt",
          [&options](const std::vector<std::string>& texts) {
            options.site_round_trips.clear();
            for (const std::string& text : texts) options.site_round_trips.push_back(parse_duration(text));
          },
          "Round trips from site 0 to the other sites, separated by commas (40ms)")
      ->delimiter(',');
}

void add_host_options(CLI::App& command, NodeOptions& node, VirtualDisk& disk) {
  add_parsed(command, "--disk-rate", disk.write_rate, parse_positive_rate, "Write rate of each disk (5gbit)");
  add_parsed(command, "--read-rate", disk.read_rate, parse_positive_rate,
             "Rate at which each disk verifies reused bytes (10gbit)");
  add_parsed(command, "--sync-latency", disk.sync_latency, parse_duration, "Duration of a sync (5ms)");
  add_parsed(command, "--sync-interval", disk.sync_interval, parse_duration, "Interval between syncs (100ms)");
  add_parsed(command, "--send-buffer", node.send_buffer_size, parse_size, "Socket send buffer (4MiB)");
  add_parsed(command, "--receive-buffer", node.receive_buffer_size, parse_size, "Socket receive buffer (4MiB)");
  add_parsed(
      command, "--wakeup-latency", node.wakeup_latency,
      [](const std::string& text) { return std::max<Duration>(parse_duration(text), 1us); },
      "Delay from a packet to the next poll (20us)");
  add_parsed(command, "--coalesce", node.coalescing_interval, parse_duration,
             "Time for which a node collects packets before it polls (0s)");
  add_parsed(command, "--clock-drift", node.max_clock_drift, parse_percentage, "Largest clock drift (0.005%)");
}

void add_processor_options(CLI::App& command, ProcessorOptions& options) {
  command.add_option("--cores", options.core_count, "Cores of each host (0: work takes no time)")
      ->check(CLI::Range(0, 256));
  add_parsed(command, "--cpu-speed", options.speed, parse_cpu_speed, "Speed of the receivers' cores (100%)");
  add_parsed(command, "--receive-cost", options.receive_cost, parse_cpu_cost,
             "CPU time per GB and per packet (500ms,300ns)");
  add_parsed(command, "--send-cost", options.send_cost, parse_cpu_cost, "The same for sending (700ms,400ns)");
  add_parsed(command, "--link-cost", options.link_cost, parse_cpu_cost,
             "The same for traffic on a host's link (0s,0s)");
  add_parsed(command, "--storage-cost", options.storage_cost, parse_cpu_cost,
             "CPU time per GB and per frame (1.4s,0s)");
  add_parsed(command, "--allocation-cost", options.allocation_cost, parse_cpu_cost,
             "The same for frames that raise a receiver's peak memory (0s,0s)");
  add_parsed(command, "--wakeup-cost", options.wakeup_cost, parse_duration, "CPU time per event loop turn (10us)");
  add_parsed(command, "--scheduling-delay", options.scheduling_delay, parse_duration,
             "Mean random delay of a wake-up (0s)");
  add_parsed(command, "--host-pauses", options.pauses, parse_host_pauses,
             "DURATION,INTERVAL of each receiver host's pauses");
}

void add_transfer_options(CLI::App& command, VirtualTransferOptions& options) {
  Announcement& announcement = options.sender.announcement;
  add_parsed(command, "--size", options.content_size, parse_size, "Size of the dataset or stream (100MB)");
  add_parsed(command, "--changed", options.changed_share, parse_percentage,
             "Share of the dataset that the receivers' version lacks (100%)");
  add_parsed(command, "--source-rate", options.sender.read_rate, parse_positive_rate,
             "Read rate of the sender's disk (unlimited)");
  add_parsed(command, "--stream-rate", options.sender.stream_rate, parse_positive_rate, "Send a stream at this rate");
  add_parsed(command, "--buffer", options.sender.stream_buffer_size, parse_size, "The stream's buffer (2GB)");
  add_count(command, "--stripes", options.cluster.plan.stripe_count, kMaxStripeCount, "Stripe count");
  command
      .add_option_function<std::vector<std::string>>(
          "--site-settings",
          [&options](const std::vector<std::string>& lines) {
            for (const std::string& line : lines) options.cluster.sites += line + "\n";
          },
          "Lines of a sites file, such as site.site1.ingress-rate='20mbit'")
      ->take_all();
  command.add_flag("--chain-sites", options.cluster.plan.chain_sites, "As for treecast send");
  command.add_flag("--no-chain-sites", options.cluster.has_independent_sites, "As for treecast send");
  command.add_option("--max-children", options.cluster.plan.max_children, "Children per head and stripe");
  add_count(command, "--mtu", announcement.max_packet_size, kMaxPacketSize, "The transfer's largest IP packet");
  add_parsed(command, "--run-size", announcement.run_size, parse_size, "Log bytes per run (one GSO batch)");
  add_parsed(command, "--max-rate", announcement.max_rate, parse_positive_rate, "As for treecast send");
  add_parsed(command, "--max-site-rate", announcement.max_site_rate, parse_positive_rate, "As for treecast send");
  add_parsed(
      command, "--min-rate", announcement.min_rate,
      [&options](const std::string& text) {
        options.sender.policy.ejects_lagging_members = false;
        return parse_rate(text);
      },
      "As for treecast send");
  add_parsed(
      command, "--rate-window", announcement.rate_window_ms,
      [](const std::string& text) { return parse_duration(text) / 1ms; }, "As for treecast send (10s)");
  add_parsed(command, "--eject-after", options.sender.policy.eject_after, parse_duration, "As for treecast send (60s)");
}

void add_execution_options(CLI::App& command, Scenario& scenario) {
  ClusterOptions& cluster = scenario.transfer.cluster;
  command.add_option("--fault", scenario.faults, std::string(kFaultSyntax));
  command.add_option("--seed", cluster.seed, "Random seed")->capture_default_str();
  add_count(command, "--threads", cluster.thread_count, 256, "Threads; results are reproducible for each count");
  add_parsed(command, "--time-limit", scenario.time_limit, parse_duration, "Limit on virtual time (1000s)");
  add_parsed(command, "--catch-up", scenario.catch_up_time, parse_duration, "Continue for this long after the verdict");
  add_parsed(command, "--series", scenario.series_interval, parse_duration,
             "Print progress to stderr at this interval");
  add_choice<LogLevel>(command, "--log", cluster.node.log_level,
                       {{"debug", LogLevel::kDebug}, {"info", LogLevel::kInfo}, {"warning", LogLevel::kWarning}},
                       "Print the nodes' logs to stderr");
  command.add_option("--trace", cluster.node.traced_nodes, "Print these nodes' packets; the sender is the last node")
      ->delimiter(',');
}

}  // namespace

void add_scenario_options(CLI::App& command, Scenario& scenario) {
  VirtualTransferOptions& transfer = scenario.transfer;
  add_layout_options(command, transfer.cluster);
  add_link_options(command, transfer.cluster);
  add_host_options(command, transfer.cluster.node, transfer.disk);
  add_processor_options(command, transfer.cluster.processor);
  add_transfer_options(command, transfer);
  add_execution_options(command, scenario);
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 1) option->take_last();
  }
  command.parse_complete_callback([&transfer] {
    transfer.cluster.apply_rack_sizes();
    transfer.sender.policy.max_ejected_count = transfer.cluster.receiver_count / 2;
  });
}

Scenario parse_scenario(const std::string& arguments) {
  Scenario scenario;
  CLI::App command;
  add_scenario_options(command, scenario);
  try {
    command.parse(arguments);
  } catch (const CLI::ParseError& error) {
    throw UsageError(error.what());
  }
  return scenario;
}

}  // namespace treecast::sim
