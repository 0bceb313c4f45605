#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/send_runner.h"
#include "cli/sender_options.h"
#include "cli/signal_handler.h"
#include "treecast/logging.h"

namespace treecast {
namespace {

std::string format_preview(const std::string& name, const SendPreview& preview) {
  std::string text = fmt::format("{:>14} {:>14}  FILE\n", "SENT BYTES", "REUSED BYTES");
  uint64_t size = 0;
  uint64_t reused_size = 0;
  for (const PreviewedFile& file : preview.files) {
    text +=
        fmt::format("{:>14} {:>14}  {}\n", file.bytes - file.reused_bytes, file.reused_bytes, escape_text(file.path));
    size += file.bytes;
    reused_size += file.reused_bytes;
  }
  return text +
         fmt::format(
             "dry run: dataset {} version {}, {} files, {} to {} members ({}{} to send, {} reused), checksum {}\n",
             name, preview.version, preview.files.size(), format_size(size), preview.member_count,
             preview.is_resumed ? "resumed, so at most " : "", format_size(size - reused_size),
             format_size(reused_size), preview.checksum);
}

int run_preview(SenderOptions options, const DatasetInput& input) {
  options.on_blocked_input = [](const SendReport& report) { std::_Exit(print_error(*report.error, kExitFailure)); };
  Sender sender(options);
  const ScopedSignalHandler signal_handler([&sender](int) { sender.stop(); }, {SIGINT, SIGTERM, SIGHUP});
  print_output(format_preview(input.name, sender.preview_dataset(input)));
  return kExitSuccess;
}

}  // namespace

void add_send_command(CLI::App& application) {
  CLI::App& command = add_command(application, "send", "Push a file or directory to every receiver of a roster");
  command.footer(
      "Exit codes: 0 delivered to all selected members, 1 failed, 2 usage error, 3 delivered but some were ejected.\n"
      "Repeating an interrupted command resumes the send.\n\n"
      "Examples:\n"
      "  treecast send ref/ --dataset grch38 --roster hosts.csv --key sender.key\n"
      "  treecast send ref/ --dataset grch38 --version 2027-01-08 --roster hosts.csv --key sender.key \\\n"
      "      --multicast 239.192.74.0:7401 --max-rate 900mbit --report report.json");
  const auto input = std::make_shared<DatasetInput>();
  add_file_option(command, "PATH", input->path, "A file or a directory")->required()->type_name("");
  command.add_option("--dataset", input->name, "The dataset's name at the receivers")->required()->type_name("NAME");
  add_version_option(command, input->version, "The version (default: that of an unfinished send, or a timestamp)");
  command
      .add_option_function<std::vector<std::string>>(
          "--exclude", [input](const auto& patterns) { input->exclude_lists.push_back(patterns); },
          "Omit the entries that match, as in rsync; repeatable")
      ->take_all()
      ->allow_extra_args(false)
      ->type_name("GLOB");
  command.add_flag("--copy-links", input->copies_links, "Send the file or directory that each symbolic link refers to");
  command.add_flag("--allow-shrink", input->allows_shrink, "Accept a source that is empty or has shrunk by over half");
  command.add_flag("--allow-revoked", input->allows_revoked, "Accept a source that has a revoked version's contents");
  command.add_flag("--ignore-parent-modes", input->ignores_parent_modes,
                   "Also admit the users whom only a parent directory of the source denies");
  command.add_flag("--no-file-digests", input->omits_file_digests,
                   "Omit each file's SHA-256 from the report, which saves CPU time; copies are verified as before");
  add_standby_option(command, input->is_standby);
  const std::shared_ptr<const SenderOptions> options = add_send_action(
      command, [input](Sender& sender) { return sender.send_dataset(*input); }, /*has_selectors=*/true);
  command
      .add_flag_callback(
          "--dry-run",
          [&command, options, input] { set_command_action(command, [=] { return run_preview(*options, *input); }); },
          "Print the files and bytes that would be sent and reused, without sending them")
      ->configurable(false);
}

}  // namespace treecast
