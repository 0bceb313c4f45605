#include "cli/commands.h"
#include "cli/options.h"
#include "cli/send_runner.h"

namespace treecast {

void add_revoke_command(CLI::App& application) {
  CLI::App& command = add_command(application, "revoke", "Close the job gate of a version at every receiver");
  command.footer(
      "The version must not be the fleet's current one, and its label is barred for good. Running jobs keep their "
      "files.\n"
      "Exit codes are those of `send`.\n\n"
      "Example:\n"
      "  treecast revoke --dataset grch38 --version 2027-01-08 --roster hosts.csv --key sender.key");
  const auto input = std::make_shared<DatasetInput>();
  command.add_option("--dataset", input->name, "The dataset's name")->required()->type_name("NAME");
  add_version_option(command, input->version, "The version to revoke")->required();
  add_send_action(command, [input](Sender& sender) { return sender.revoke_version(input->name, input->version); });
}

}  // namespace treecast
