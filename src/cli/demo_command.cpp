#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/demo/files.h"
#include "cli/demo/interruption.h"
#include "cli/demo/summary.h"
#include "cli/options.h"
#include "cli/signal_handler.h"
#include "runtime/input_file.h"
#include "runtime/json_codec.h"
#include "runtime/scratch_directory.h"

namespace treecast {
namespace {

namespace fs = std::filesystem;

constexpr char kTransferName[] = "demo";
constexpr uint32_t kMaxReceiverCount = 2000;
constexpr uint32_t kMaxDemoSiteCount = 8;

struct DemoOptions {
  LocalClusterOptions cluster;
  fs::path source;  ///< If empty, `generated_bytes` of random data.
  uint64_t generated_bytes = 100'000'000;
  bool is_stream = false;
  fs::path work_directory;
};

/// Returns the canonical path of the user's source.
fs::path resolve_source(const DemoOptions& options) {
  if (!fs::is_regular_file(options.source) && (options.is_stream || !fs::is_directory(options.source))) {
    throw UsageError(fmt::format("PATH {} is not an existing {}", options.source.string(),
                                 options.is_stream ? "file, which --stream requires" : "file or directory"));
  }
  fs::path source = fs::canonical(options.source);
  if (*fs::relative(options.work_directory, source).begin() != "..") {
    throw UsageError(fmt::format("PATH {} contains the directory for the copies, {}; choose another --work-dir",
                                 source.string(), options.work_directory.string()));
  }
  return source;
}

void check_free_space(const DemoOptions& options, uint64_t source_bytes) {
  const uint64_t copies_per_node = options.is_stream ? 2 : 1;  // A spool, and a reader's output.
  const uint64_t copy_count = copies_per_node * (options.cluster.receiver_count + 1);
  const uint64_t available_bytes = fs::space(options.work_directory).available;
  if (source_bytes > available_bytes / copy_count) {
    throw UsageError(fmt::format(
        "{} has {} free, too little for {} copies of {}; use less data, fewer --receivers or another --work-dir",
        options.work_directory.string(), format_size(available_bytes), copy_count, format_size(source_bytes)));
  }
}

/// Checks the user's source, or generates one in `directory`. Returns its path.
fs::path prepare_source(const DemoOptions& options, const fs::path& directory) {
  if (!options.source.empty()) {
    fs::path source = resolve_source(options);
    check_free_space(options, count_file_bytes(source));
    return source;
  }
  check_free_space(options, options.generated_bytes);
  fmt::print("Generating {} of random data.\n", format_size(options.generated_bytes));
  fs::path source = directory / "source";
  (options.is_stream ? generate_random_file : generate_random_dataset)(source, options.generated_bytes);
  return source;
}

void print_cluster_description(const LocalClusterOptions& options) {
  fmt::print("Starting {} receivers in {} sites, each a process with its own socket and data directory.\n",
             options.receiver_count, options.site_count);
  fmt::print("The emulated links carry {} and lose {} of the packets. A round trip between sites takes {}.\n",
             format_rate(Rate{options.link_bits_per_second}), format_percentage(options.loss),
             format_duration(options.site_round_trip));
}

SendReport run_sender(const LocalCluster& cluster, const fs::path& source, bool is_stream, const fs::path& directory) {
  std::vector<std::string> arguments{"send", source, "--dataset", kTransferName, "--ignore-parent-modes"};
  if (is_stream) arguments = {"stream", kTransferName};
  fmt::print("\nRunning 'treecast {}'.\n", arguments.front());
  const fs::path report_path = directory / "report.json";
  arguments.insert(arguments.end(), {"--report", report_path, "--log-level", "warning"});
  cluster.add_sender_options(arguments);
  ChildProcess sender(arguments, is_stream ? Redirections{.input = source} : Redirections{});
  const int exit_code = sender.wait_for_exit();
  if (exit_code != kExitSuccess && exit_code != kExitEjected) throw Error(sender.describe_exit());
  return parse_send_report(read_input_file(report_path));
}

/// Returns the path of what an application on `receiver` gets: the published dataset, or the output of `tail`.
fs::path fetch_copy(const LocalReceiver& receiver, const fs::path& source, bool is_stream) {
  if (!is_stream) {
    const fs::path version_directory = fs::canonical(receiver.data_directory / "datasets" / kTransferName / "current");
    return fs::is_directory(source) ? version_directory : version_directory / source.filename();
  }
  fs::path output_path = fs::path(receiver.data_directory).replace_extension(".output");
  ChildProcess reader({"tail", kTransferName, "--data-dir", receiver.data_directory}, {.output = output_path});
  if (reader.wait_for_exit() != kExitSuccess) throw Error(reader.describe_exit());
  return output_path;
}

void compare_copies(const LocalCluster& cluster, const SendReport& report, const fs::path& source, bool is_stream) {
  for (const LocalReceiver& receiver : cluster.get_receivers()) {
    if (find_member_outcome(report, receiver.name) != "delivered") continue;
    if (const auto difference = find_difference(source, fetch_copy(receiver, source, is_stream))) {
      throw Error(fmt::format("the copy of {} differs from the source at {}", receiver.name, difference->string()));
    }
  }
  fmt::print("Compared byte by byte, {} of {} copies are identical to the source.\n", report.delivered.size(),
             cluster.get_receivers().size());
}

int run_demo(DemoOptions options) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // Keeps the order of these lines and the sender's progress in a pipe.
  const ScopedSignalHandler handler([](int) { is_demo_interrupted = true; }, {SIGINT, SIGTERM, SIGHUP, SIGPIPE});
  options.cluster.site_count = std::min(options.cluster.site_count, options.cluster.receiver_count);
  if (options.work_directory.empty()) options.work_directory = fs::temp_directory_path();

  const ScratchDirectory directory(options.work_directory / "treecast-demo");
  const fs::path source = prepare_source(options, directory.get_path());
  print_cluster_description(options.cluster);
  LocalCluster cluster(options.cluster, directory.get_path());
  const SendReport report = run_sender(cluster, source, options.is_stream, directory.get_path());
  print_verdict(report, options.cluster.link_bits_per_second);
  compare_copies(cluster, report, source, options.is_stream);
  print_repair_origins(report, cluster);
  fmt::print("\nStopping the cluster and deleting {}.\n", directory.get_path().string());
  return report.ejected.empty() ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_demo_command(CLI::App& application) {
  CLI::App& command = add_command(application, "demo", "Push to a whole cluster on this machine, and check it");
  command.footer("Examples:\n  treecast demo\n  treecast demo ./my-data --receivers 30 --loss 5%");
  const auto options = std::make_shared<DemoOptions>();
  LocalClusterOptions& cluster = options->cluster;
  add_file_option(command, "PATH", options->source, "A file or directory to push (default: random data)")
      ->type_name("");
  command.add_option("--receivers", cluster.receiver_count, "Number of receiver processes (default: 12)")
      ->check(CLI::Range(1U, kMaxReceiverCount).description(""))
      ->type_name("N");
  command.add_option("--sites", cluster.site_count, "Number of sites (default: 3)")
      ->check(CLI::Range(1U, kMaxDemoSiteCount).description(""))
      ->type_name("N");
  const auto assign_loss = [&cluster](const std::string& text) { cluster.loss = parse_percentage(text); };
  add_parsed_option(command, "--loss", assign_loss, "Packet loss towards each receiver (default: 1%)")
      ->type_name("PERCENT");
  add_duration_option(command, "--round-trip", cluster.site_round_trip, "Between two sites (default: 20ms)");
  add_rate_option(command, "--link-rate", cluster.link_bits_per_second, "Of each host's link (default: 200mbit)");
  add_size_option(command, "--size", options->generated_bytes, "Size of the random data (default: 100MB)")
      ->excludes("PATH");
  command.add_flag("--stream", options->is_stream, "Send the data as a stream, and read it with 'treecast tail'");
  add_directory_option(command, "--work-dir", options->work_directory, "Holds the copies (default: $TMPDIR or /tmp)");
  set_command_action(command, [options] { return run_demo(*options); });
}

}  // namespace treecast
