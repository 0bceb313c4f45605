#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_text.h"
#include "treecast/data_directory.h"
#include "treecast/state_directory.h"

namespace treecast {
namespace {

struct StatusArguments {
  std::filesystem::path data_directory;
  std::filesystem::path state_directory;
  bool is_json = false;
};

std::string format_status(const StatusArguments& arguments) {
  if (!arguments.data_directory.empty()) {
    const ReceiverStatus status = get_receiver_status(arguments.data_directory);
    return arguments.is_json ? format_json(status) + "\n" : format_status_text(status);
  }
  const std::vector<SendStatus> statuses = get_send_statuses(arguments.state_directory);
  if (arguments.is_json) return format_json(statuses) + "\n";
  std::string text;
  for (const SendStatus& status : statuses) text += format_status_text(status);
  return statuses.empty() ? "the state directory holds no sends; for a receiver, pass --data-dir\n" : text;
}

}  // namespace

void add_status_command(CLI::App& application) {
  CLI::App& command = add_command(application, "status", "Show the transfers of a receiver or a sender");
  command.footer(
      "Examples:\n"
      "  treecast status --data-dir /data/treecast --json\n"
      "  treecast status                                     # what limits my running send?");
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::Option* data_directory = add_data_directory_option(command, arguments->data_directory);
  add_state_directory_option(command, arguments->state_directory)->excludes(data_directory);
  command.add_flag("--json", arguments->is_json, "Print JSON, with every member and counter");
  set_command_action(command, [arguments] {
    print_output(format_status(*arguments));
    return kExitSuccess;
  });
}

}  // namespace treecast
