#include <iostream>

#include "cli/commands.h"
#include "cli/sender_options.h"

namespace treecast {

void add_reload_command(CLI::App& application) {
  CLI::App& command =
      add_command(application, "reload", "Make a running send or stream read its roster, sites and rates again");
  command.footer("Example:\n  treecast reload updates --stream");
  const auto send = std::make_shared<SendReference>();
  add_send_reference_options(command, *send);
  set_command_action(command, [send] {
    std::cout << reload_roster(*send) + "\n";
    return kExitSuccess;
  });
}

}  // namespace treecast
