#include "cli/commands.h"
#include "cli/sender_options.h"

namespace treecast {

void add_eject_command(CLI::App& application) {
  CLI::App& command = add_command(application, "eject", "Eject a member from a running send");
  command.footer("Example:\n  treecast eject grch38 an0042");
  const auto send = std::make_shared<SendReference>();
  const auto member_name = std::make_shared<std::string>();
  add_send_reference_options(command, *send);
  command.add_option("MEMBER", *member_name, "The member's name in the roster")->required()->type_name("");
  set_command_action(command, [send, member_name] {
    eject_member(*send, *member_name);
    return kExitSuccess;
  });
}

}  // namespace treecast
