#include "sim/scale/reads_command.h"

#include <CLI/CLI.hpp>
#include <iostream>

#include "base/units.h"
#include "sim/scale/option_values.h"
#include "sim/scale/reading_member.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

/// Starts the members that are not down, and returns the readers among them.
std::vector<ReadingMember*> start_members(const ReadScenario& options, Cluster& cluster) {
  Random random(cluster.get_options().seed);
  const ReadingMember::Options member_options{ReadingMember::create_record(cluster), cluster.get_verifier()};
  std::vector<ReadingMember*> members;
  for (NodeIndex index = options.first_down_count; index < cluster.get_receiver_count(); ++index) {
    if (random.draw_boolean(options.down_share) || (options.down_interval > 0 && index % options.down_interval == 0))
      continue;
    members.push_back(&cluster.get_node(index).start<ReadingMember>(cluster, member_options));
    std::swap(members.back(), members[random.draw_integer(0, members.size() - 1)]);
  }
  members.resize(std::min<size_t>(members.size(), options.reader_count));
  for (ReadingMember* reader : members)
    reader->schedule_refresh(TimePoint(from_seconds(to_seconds(options.start_spread) * random.draw_fraction())));
  return members;
}

}  // namespace

Json run_read_scenario(const ReadScenario& options) {
  Cluster cluster(options.scenario.transfer.cluster);
  std::vector<std::set<NodeIndex>> peers(cluster.get_nodes().size());
  cluster.get_options().node.send_filters.emplace_back([&](const Transmission& transmission) {
    peers[transmission.source].insert(transmission.destination);
    return cluster.get_node(transmission.source).get_virtual_time() >= TimePoint(options.outage_duration);
  });
  const std::vector<ReadingMember*> readers = start_members(options, cluster);
  const auto has_finished = [](const ReadingMember* reader) { return reader->get_refresh_duration().has_value(); };
  while (!std::ranges::all_of(readers, has_finished) && cluster.get_time() < TimePoint(options.scenario.time_limit))
    cluster.get_scheduler().run_until(cluster.get_time() + 100ms);

  std::vector<double> durations;
  for (const ReadingMember* reader : readers) {
    if (const std::optional<Duration> duration = reader->get_refresh_duration())
      durations.push_back(to_seconds(*duration));
  }
  std::ranges::sort(durations);
  uint64_t message_count = 0;
  uint64_t max_message_count = 0;
  for (const Node& node : cluster.get_nodes()) {
    message_count += node.get_counters().messages_received;
    max_message_count = std::max(max_message_count, node.get_counters().messages_received);
  }
  Json result{{"readers", readers.size()},
              {"unfinished_readers", readers.size() - durations.size()},
              {"mean_received_messages", static_cast<double>(message_count) / cluster.get_receiver_count()},
              {"max_received_messages", max_message_count},
              {"max_peers", std::ranges::max(peers, {}, &std::set<NodeIndex>::size).size()}};
  if (!durations.empty()) result.update({{"median_s", durations[durations.size() / 2]}, {"max_s", durations.back()}});
  return result;
}

void add_reads_command(CLI::App& application, int& exit_code) {
  CLI::App& command = *application.add_subcommand("reads", "Simulate members that read a majority; print JSON");
  const auto options = std::make_shared<ReadScenario>();
  const auto add_parsed = [&](const std::string& name, auto& value, auto parse, const std::string& help) {
    command.add_option_function<std::string>(
        name, [&value, parse](const std::string& text) { value = parse(text); }, help);
  };
  command.add_option("--readers", options->reader_count, "Running members that read")->capture_default_str();
  add_parsed("--start-spread", options->start_spread, parse_duration, "Period in which the readers start (0s)");
  add_parsed("--down", options->down_share, parse_percentage, "Members that are down, at random (0%)");
  command.add_option("--down-first", options->first_down_count, "This many first members are down");
  command.add_option("--down-every", options->down_interval, "Members at multiples of this index are down");
  add_parsed("--outage", options->outage_duration, parse_duration, "The network is down for this long at first (0s)");
  add_scenario_options(command, options->scenario);
  command.callback([&exit_code, options] {
    const Json result = run_read_scenario(*options);
    std::cout << result.dump(2) + "\n";
    exit_code = result["unfinished_readers"] == 0 ? 0 : 1;
  });
}

}  // namespace treecast::sim
