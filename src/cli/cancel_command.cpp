#include "cli/commands.h"
#include "cli/sender_options.h"

namespace treecast {

void add_cancel_command(CLI::App& application) {
  CLI::App& command = add_command(application, "cancel", "Fail a running send, and stop members from publishing it");
  command.footer("Example:\n  treecast cancel grch38");
  const auto send = std::make_shared<SendReference>();
  add_send_reference_options(command, *send);
  set_command_action(command, [send] {
    cancel_send(*send);
    return kExitSuccess;
  });
}

}  // namespace treecast
