#include "cli/commands.h"
#include "cli/options.h"
#include "cli/send_runner.h"

namespace treecast {

void add_rollback_command(CLI::App& application) {
  CLI::App& command = add_command(application, "rollback", "Make a kept version current again at every receiver");
  command.footer(
      "Needs no source files: receivers re-verify their own copies, or fetch the version from each other.\n"
      "Exit codes are those of `send`.\n\n"
      "Example:\n"
      "  treecast rollback --dataset grch38 --version 2027-01-07 --roster hosts.csv --key sender.key");
  const auto input = std::make_shared<DatasetInput>();
  command.add_option("--dataset", input->name, "The dataset's name")->required()->type_name("NAME");
  add_version_option(command, input->version, "The version to return to")->required();
  add_send_action(
      command, [input](Sender& sender) { return sender.roll_back_dataset(input->name, input->version); },
      /*has_selectors=*/true);
}

}  // namespace treecast
