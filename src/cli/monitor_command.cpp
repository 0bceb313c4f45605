#include "cli/commands.h"
#include "cli/options.h"
#include "cli/signal_handler.h"
#include "treecast/monitor.h"

namespace treecast {

void add_monitor_command(CLI::App& application) {
  CLI::App& command =
      add_command(application, "monitor", "Serve a page and metrics of all transfers, verdicts and the inventory");
  command.footer(
      "Run it on the sender's host, as the user of its state directory.\n\n"
      "Example:\n"
      "  treecast monitor --roster roster.csv --key receiver.key --metrics 127.0.0.1:9742");
  const auto options = std::make_shared<MonitorOptions>();
  add_file_option(command, "--roster", options->roster_file, "CSV of the members")->required();
  add_file_option(command, "--key", options->key_file, "sender.key or receiver.key")->required();
  add_site_options(command, options->sites_file, options->site);
  add_address_option(command, "--metrics", options->metrics_address, "Serve the page at / and metrics at /metrics")
      ->required();
  add_state_directory_option(command, options->state_directory);
  add_duration_option(command, "--interval", options->inventory_interval, "Between two inventories (default: 30s)");
  add_duration_option(command, "--max-lag", options->max_lag,
                      "A stream's member that is further behind is lagging (default: 30s)");
  set_command_action(command, [options] {
    std::signal(SIGPIPE, SIG_IGN);  // A closed log must not stop the monitor.
    std::signal(SIGHUP, SIG_IGN);   // Each inventory reads the roster and the key again.
    Monitor monitor(*options);
    const ScopedSignalHandler signal_handler([&monitor](int) { monitor.stop(); });
    monitor.run();
    return kExitSuccess;
  });
}

}  // namespace treecast
