#include "cli/commands.h"
#include "cli/options.h"
#include "cli/send_runner.h"

namespace treecast {

void add_send_command(CLI::App& application) {
  CLI::App& command = *application.add_subcommand("send", "Push a file or directory to every receiver of a roster");
  command.footer(
      "Exit codes: 0 delivered to the whole roster, 1 failed, 2 usage error, 3 delivered but some were ejected.\n"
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
  add_send_action(
      command, [input](Sender& sender) { return sender.send_dataset(*input); }, /*has_selectors=*/true);
}

}  // namespace treecast
