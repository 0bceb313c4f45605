#include <sched.h>

#include <csignal>

#include "cli/commands.h"
#include "cli/options.h"
#include "fanout/daemon/service.h"
#include "runtime/input_file.h"
#include "runtime/log.h"
#include "topology/roster_csv.h"

namespace treecast {
namespace {

constexpr uint32_t kMaxDefaultThreadCount = 16;
constexpr uint32_t kMaxThreadCount = 256;

struct FanoutArguments {
  std::filesystem::path roster_file;
  FanoutOptions daemon;
  FanoutServiceOptions service{.read_file = read_input_file, .write_log = write_log};
};

/// Half of the cores that this process may use; the receivers need the others to read what it sends.
uint32_t get_default_thread_count() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::min<uint32_t>(CPU_COUNT(&cores) / 2, kMaxDefaultThreadCount);
}

void add_bounded_duration_option(CLI::App& command, const std::string& name, Duration& target, Duration max_value,
                                 const std::string& description) {
  const auto assign = [&target, max_value](const std::string& text) {
    target = parse_duration(text);
    if (target >= 1ms && target <= max_value) return;
    throw UsageError(fmt::format("{} is not between 1ms and {}", text, format_duration(max_value)));
  };
  add_parsed_option(command, name, assign, fmt::format("{} (default: {})", description, format_duration(target)))
      ->type_name("DURATION");
}

int run_fanout(const FanoutArguments& arguments) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed log must not stop the daemon.
  const Roster roster =
      parse_input_file("--roster", arguments.roster_file, [](std::string_view text) { return parse_roster_csv(text); });
  // The daemons of all machines must compute the same forest.
  if (!roster.address_errors.empty()) throw UsageError("--roster: " + roster.address_errors.begin()->second);
  run_fanout_service(roster, arguments.daemon, arguments.service);
  return kExitSuccess;
}

void add_daemon_options(CLI::App& command, FanoutOptions& options) {
  const auto assign_address = [&options](const std::string& text) {
    options.listen_address = resolve_address(text, 0);
    if (options.listen_address.port == 0) throw UsageError(fmt::format("{} needs a port other than 0", text));
  };
  add_parsed_option(command, "--listen", assign_address, "The address that endpoints pass as --fanout")
      ->type_name("ADDRESS:PORT")
      ->required();
  CLI::Option* const carry_unicast =
      command.add_flag("--carry-unicast", options.carries_unicast, "Also pass all unicast traffic through the links");
  command.add_flag("--forest", options.uses_forest, "Run as one of several daemons, one for each roster IP address")
      ->excludes(carry_unicast);
  command.add_option("--sender-site", options.sender_site, "The site of the senders (default: the first by name)")
      ->type_name("NAME");
  command.add_option("--seed", options.seed, "Seed of the links' random numbers (default: 1)")->type_name("N");
  options.thread_count = get_default_thread_count();
  command.add_option("--threads", options.thread_count, "Extra sending threads (default: half the cores, at most 16)")
      ->check(CLI::Range(0U, kMaxThreadCount));
  command.add_option("--forest-mtu", options.forest_mtu, "IP packet size between daemons (default: the route's MTU)")
      ->check(CLI::Range(kMinPacketSize, kMaxPacketSize));
  add_bounded_duration_option(command, "--resequencing-timeout", options.resequencing_timeout, 1s,
                              "How long a batch from the forest waits for earlier ones");
}

}  // namespace

void add_fanout_command(CLI::App& application) {
  CLI::App& command = add_command(application, "fanout", "Emulate a lossy multicast network over UDP unicast");
  command.footer(
      "Example:\n"
      "  echo 'defaults.receiver.down.loss = \"1%\"' > links.toml\n"
      "  treecast fanout --roster roster.csv --listen 127.0.0.1:7300 --links links.toml --carry-unicast");
  const auto arguments = std::make_shared<FanoutArguments>();
  add_file_option(command, "--roster", arguments->roster_file, "The sender's roster")->required();
  add_daemon_options(command, arguments->daemon);
  FanoutServiceOptions& service = arguments->service;
  add_file_option(command, "--links", service.link_config_file,
                  "TOML file of link properties, reloaded when it changes");
  add_file_option(command, "--stats", service.statistics_file, "Write each link's counters to this JSON file");
  add_bounded_duration_option(command, "--stats-interval", service.statistics_interval, 24h,
                              "How often to write --stats");
  set_command_action(command, [arguments] { return run_fanout(*arguments); });
}

}  // namespace treecast
