#include "cli/commands.h"
#include "cli/options.h"
#include "treecast/keys.h"

namespace treecast {

void add_keygen_command(CLI::App& application) {
  CLI::App& command = add_command(application, "keygen", "Create a cluster's sender.key and receiver.key");
  command.footer("Example:\n  treecast keygen --output-dir keys");
  const auto output_directory = std::make_shared<std::filesystem::path>();
  add_directory_option(command, "--output-dir", *output_directory, "Existing key files are never overwritten")
      ->required();
  set_command_action(command, [output_directory] {
    create_cluster_keys(*output_directory);
    for (const char* name : {"sender.key", "receiver.key"}) print_output((*output_directory / name).string() + "\n");
    return kExitSuccess;
  });
}

}  // namespace treecast
