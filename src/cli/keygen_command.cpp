#include "cli/commands.h"
#include "cli/options.h"
#include "treecast/keys.h"

namespace treecast {

void add_keygen_command(CLI::App& application) {
  CLI::App& command = add_command(application, "keygen",
                                  "Create a cluster's sender.key and receiver.key, a host key or a follower key");
  command.footer(
      "Examples:\n  treecast keygen --output-dir keys\n  treecast keygen --output-dir team-a --scope 'team-a-*'\n"
      "  treecast keygen --output-dir /etc/treecast --member an0001\n"
      "  treecast keygen --output-dir keys --follower cloud --key keys/receiver.key");
  const auto output_directory = std::make_shared<std::filesystem::path>();
  add_directory_option(command, "--output-dir", *output_directory, "Existing key files are never overwritten")
      ->required();
  const auto scope_patterns = std::make_shared<std::vector<std::string>>();
  command.add_option("--scope", *scope_patterns, "Limit the key to these dataset and stream names; repeatable")
      ->take_all()
      ->allow_extra_args(false)
      ->type_name("GLOB");
  const auto member_name = std::make_shared<std::string>();
  const CLI::Option* const member_option =
      command.add_option("--member", *member_name, "Create only the host key NAME.key, and print its public key")
          ->excludes("--scope")
          ->type_name("NAME");
  const auto key_file = std::make_shared<std::filesystem::path>();
  CLI::Option* const key_option =
      add_file_option(command, "--key", *key_file, "For --follower: the cluster's receiver.key or sender.key");
  const auto follower_name = std::make_shared<std::string>();
  const CLI::Option* const follower_option =
      command
          .add_option("--follower", *follower_name,
                      "Create only the read-only key NAME.key, and print the line that admits it at a member")
          ->excludes("--member")
          ->needs(key_option)
          ->type_name("NAME");
  set_command_action(command, [=] {
    if (*follower_option) {
      print_output(create_follower_key(*output_directory, *follower_name, *key_file, *scope_patterns));
      return kExitSuccess;
    }
    if (*member_option) {
      print_output(create_host_key(*output_directory, *member_name) + "\n");
      return kExitSuccess;
    }
    create_cluster_keys(*output_directory, *scope_patterns);
    for (const char* name : {"sender.key", "receiver.key"}) print_output((*output_directory / name).string() + "\n");
    return kExitSuccess;
  });
}

}  // namespace treecast
