#include "cli/sender_options.h"

#include <charconv>

#include "cli/options.h"

namespace treecast {
namespace {

std::optional<uint32_t> parse_count(std::string_view text) {
  uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  return error == std::errc() && end == text.end() ? std::optional(count) : std::nullopt;
}

/// `text` is "N", "P%" or "P%,N".
void assign_max_ejected(SenderOptions& options, const std::string& text) {
  options.max_ejected_count = parse_count(text);
  if (options.max_ejected_count) return;
  const size_t comma = text.find(',');
  options.max_ejected_fraction = parse_percentage(text.substr(0, comma));
  const std::optional<uint32_t> floor = comma == std::string::npos ? 0 : parse_count(text.substr(comma + 1));
  if (!floor) throw UsageError("expected a member count after the comma, as in 5%,1");
  options.max_ejected_floor = *floor;
}

void add_network_options(CLI::App& command, SenderOptions& options) {
  CLI::Option* multicast =
      add_address_option(command, "--multicast", options.multicast_group, "Send data to this IP multicast group")
          ->type_name("GROUP:PORT");
  add_address_option(command, "--fanout", options.fanout_address,
                     "Send data through this fan-out daemon; with neither, heads relay all data")
      ->excludes(multicast);
  add_address_option(command, "--listen", options.listen_address, "The sender's address (default: a free port)");
  command.add_option("--interface", options.interface_name, "Interface for multicast (default: by route)")
      ->type_name("NAME");
  command.add_flag("--source-specific", options.is_source_specific, "Use source-specific multicast");
  command.add_option("--ttl", options.ttl, "Multicast hop limit (default: 16)")->type_name("N");
  command.add_option("--dscp", options.dscp, "DSCP of the transfer's packets (default: 0)")->type_name("N");
  command.add_option("--mtu", options.mtu, "Largest IP packet (default: the route's MTU)")->type_name("BYTES");
  const auto assign_chaining = [&options](int64_t value) {
    options.chains_sites = value > 0;
    options.has_independent_sites = value <= 0;
  };
  command.add_flag_function("--chain-sites", assign_chaining,
                            "Let remote sites relay to each other, also with a group");
  command
      .add_flag("--no-chain-sites", options.has_independent_sites, "Feed each remote site from the sender's site only")
      ->excludes("--chain-sites");
  command.add_option("--stripes", options.stripe_count, "Number of acknowledgment trees (default: 8)")->type_name("N");
  command.add_option("--max-children", options.max_children, "Children per head and stripe (default: automatic)")
      ->type_name("N");
}

void add_policy_options(CLI::App& command, SenderOptions& options) {
  add_rate_option(command, "--max-rate", options.max_rate, "Rate cap, such as 900mbit (default: none)");
  add_rate_option(command, "--max-site-rate", options.max_site_rate,
                  "The ingress-rate of sites without one in --sites");
  add_rate_option(command, "--catch-up-rate", options.catch_up_rate,
                  "Cap for each receiver after the verdict (default: 200mbit)");
  add_rate_option(command, "--min-rate", options.min_rate, "Eject members that stay slower for --rate-window");
  add_duration_option(command, "--rate-window", options.rate_window, "Period of the rate floor (default: 10s)");
  add_duration_option(
      command, "--eject-after", options.eject_after,
      "Eject members that stay unreachable this long (default: 60s; 5s if absent from the last push too)")
      ->each([&options](const std::string&) { options.ejects_absent_members_early = false; });
  add_parsed_option(command, "--max-ejected", std::bind_front(assign_max_ejected, std::ref(options)),
                    "Rather than eject more, a send fails and a stream waits (default: 50%)")
      ->type_name("N|P%[,N]");
  add_duration_option(command, "--deadline", options.deadline, "Fail, resumably, after this time");
}

}  // namespace

void add_sender_options(CLI::App& command, SenderOptions& options) {
  if (command.get_name() != "revoke" && command.get_name() != "retire") {
    command.add_flag("--force-roster", options.forces_roster, "Accept --roster without a majority of the previous one");
  }
  add_file_option(command, "--roster", options.roster_file, "CSV with the columns name,address,site,rack")->required();
  add_site_options(command, options.sites_file, options.site);
  add_file_option(command, "--key", options.key_file, "sender.key")->required();
  add_state_directory_option(command, options.state_directory);
  add_file_option(command, "--report", options.report_file, "Write the JSON report to this file");
  add_address_option(command, "--metrics", options.metrics_address,
                     "Serve a live page at / and Prometheus metrics at /metrics");
  const std::string default_group = command.option_defaults()->get_group();
  command.option_defaults()->group("Network");
  add_network_options(command, options);
  command.option_defaults()->group("Rate and ejection");
  add_policy_options(command, options);
  command.option_defaults()->group(default_group);
}

void add_standby_option(CLI::App& command, bool& is_standby) {
  command.add_flag("--standby,!--no-standby", is_standby,
                   "Several hosts run this command; one leads, and another takes over if it is lost");
}

void add_send_reference_options(CLI::App& command, SendReference& send) {
  command.add_option("NAME", send.name, "The dataset or stream")->required()->type_name("");
  add_state_directory_option(command, send.state_directory);
  command.add_flag("--stream", send.is_stream, "NAME is a stream");
}

}  // namespace treecast
