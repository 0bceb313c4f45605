#include "cli/commands.h"
#include "cli/send_runner.h"

namespace treecast {

void add_retire_command(CLI::App& application) {
  CLI::App& command = add_command(application, "retire", "Remove a dataset from every receiver");
  command.footer(
      "Closes all its job gates at once, and deletes each version when no job holds it.\n"
      "Exit codes are those of `send`.\n\n"
      "Example:\n"
      "  treecast retire --dataset grch37 --roster hosts.csv --key sender.key");
  const auto name = std::make_shared<std::string>();
  command.add_option("--dataset", *name, "The dataset's name")->required()->type_name("NAME");
  add_send_action(command, [name](Sender& sender) { return sender.retire_dataset(*name); });
}

}  // namespace treecast
