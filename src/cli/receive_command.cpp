#include <malloc.h>
#include <systemd/sd-daemon.h>

#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/options.h"
#include "cli/signal_handler.h"
#include "treecast/receiver.h"

namespace treecast {
namespace {

constexpr int kMmapThreshold = 2 * 1024 * 1024;
constexpr int kMaxArenaCount = 8;

CLI::Option* add_list_option(CLI::App& command, const std::string& name, std::vector<std::string>& values,
                             const std::string& description) {
  return command.add_option(name, values, description + "; repeatable")->take_all()->allow_extra_args(false);
}

int run_receiver(ReceiverOptions options) {
  // Without a fixed threshold, glibc raises its trim threshold too, and an idle receiver keeps freed memory.
  mallopt(M_MMAP_THRESHOLD, kMmapThreshold);
  mallopt(M_ARENA_MAX, kMaxArenaCount);  // Each arena keeps some memory after its threads have exited.
  std::signal(SIGPIPE, SIG_IGN);         // A closed log must not stop the receiver.
  if (uint64_t timeout_us = 0; sd_watchdog_enabled(0, &timeout_us) > 0) {
    options.on_watchdog = [] { sd_notify(0, "WATCHDOG=1"); };
    options.watchdog_interval = std::chrono::microseconds(timeout_us) / 3;
  }
  Receiver receiver(std::move(options));
  const ScopedSignalHandler signal_handler(
      [&receiver](int signal_number) { signal_number == SIGHUP ? receiver.reload_keys() : receiver.stop(); },
      {SIGINT, SIGTERM, SIGHUP});
  sd_notify(0, "READY=1");
  receiver.run();
  sd_notify(0, "STOPPING=1");
  return kExitSuccess;
}

}  // namespace

void add_receive_command(CLI::App& application) {
  CLI::App& command = add_command(application, "receive", "Run the receiver daemon of this server");
  command.footer(
      "The hook gets TREECAST_DATASET, TREECAST_VERSION and TREECAST_PATH in its environment.\n\n"
      "Examples:\n"
      "  treecast receive --name an0001 --key receiver.key --data-dir /data/treecast\n"
      "  treecast receive --follow an0001:7400 --dataset grch38 --key cloud.key --data-dir /data/treecast");
  const auto options = std::make_shared<ReceiverOptions>();
  add_file_option(command, "--key", options->key_file, "receiver.key, or several concatenated; or a follower's key")
      ->required();
  add_file_option(command, "--identity", options->identity_file, "This host's key, from `keygen --member`");
  add_data_directory_option(command, options->data_directory)->required();
  command.add_option("--name", options->name, "The name in the roster (default: the host name)")->type_name("NAME");
  add_address_option(command, "--listen", options->listen_address, "The address in the roster (default: 0.0.0.0:7400)");
  command.add_option("--interface", options->interface_name, "Interface for multicast (default: by address or route)")
      ->type_name("NAME");
  add_address_option(command, "--fanout", options->fanout_address, "The fan-out daemon on this machine");
  command.add_option("--on-complete", options->completion_command, "Shell command to run after each publication")
      ->type_name("COMMAND");
  add_address_option(command, "--metrics", options->metrics_address, "Serve Prometheus metrics at /metrics");
  command.add_option("--keep-versions", options->kept_version_count, "Versions kept per dataset (default: 2)")
      ->type_name("N");
  command.add_flag_callback(
      "--no-hard-links", [options] { options->uses_hard_links = false; },
      "Copy unchanged files, so that a push changes no ctime of a kept version");
  add_duration_option(command, "--audit-interval", options->audit_interval,
                      "Hash the kept versions again this often; 0s disables it (default: 7d)");
  add_size_option(command, "--stream-spool", options->stream_spool_size, "Disk space per stream (default: 16GB)");
  add_parsed_option(
      command, "--stream-retention",
      [options](const std::string& text) { options->stream_retention_size = parse_size(text); },
      "Beyond this size, delete stream data that no running reader needs")
      ->type_name("SIZE");
  command.add_flag("--public-streams", options->has_public_streams,
                   "Let all local users read streams, not only the receiver's group");
  add_list_option(command, "--follow", options->followed_addresses, "Follow this member, without a roster row")
      ->type_name("ADDRESS:PORT");
  add_list_option(command, "--dataset", options->followed_datasets, "A dataset to follow")->type_name("NAME");
  add_list_option(command, "--stream", options->followed_streams, "A stream to follow")->type_name("NAME");
  set_command_action(command, [&command, options] {
    // A configuration file's top-level keys may be meant for other subcommands.
    const auto is_unused = [&](const char* name) {
      return options->followed_addresses.empty() &&
             std::ranges::count(command.parse_order(), command.get_option(name)) == 0;
    };
    if (is_unused("--dataset")) options->followed_datasets.clear();
    if (is_unused("--stream")) options->followed_streams.clear();
    options->list_changed_settings = watch_config_files(command);
    return run_receiver(*options);
  });
}

}  // namespace treecast
