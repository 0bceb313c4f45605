#include "cli/commands.h"
#include "cli/options.h"
#include "cli/send_runner.h"
#include "cli/sender_options.h"

namespace treecast {

void add_stream_command(CLI::App& application) {
  CLI::App& command = add_command(application, "stream", "Stream a command's output, or stdin, to a roster");
  command.footer(
      "Exit codes: 0 delivered to the whole roster, 1 failed, 2 usage error, 3 some were ejected or joined late.\n\n"
      "Examples:\n"
      "  treecast stream updates --roster hosts.csv --key sender.key -- produce-updates\n"
      "  treecast stream updates --input-offset 0 --roster hosts.csv --key sender.key < updates.log   # resumes");
  const auto input = std::make_shared<StreamInput>();
  command.add_option("NAME", input->name, "The stream's name at the receivers")->required()->type_name("");
  command.add_option("COMMAND", input->command, "After --: the producer. The stream ends only if it exits with 0")
      ->take_all()
      ->type_name("");
  add_size_option(command, "--buffer", input->buffer_size, "Unconfirmed data that blocks the producer (default: 2GB)");
  const auto assign_input_offset = [input](const std::string& text) {
    input->starts_at_spooled_offset = text == "spooled";
    input->input_offset = input->starts_at_spooled_offset ? std::nullopt : std::optional(parse_offset(text));
  };
  add_parsed_option(command, "--input-offset", assign_input_offset,
                    "Offset of the first input byte, or spooled; required to resume")
      ->type_name("N");
  add_version_option(command, input->base, "The dataset version that the stream updates", "--base")
      ->type_name("DATASET@LABEL");
  command.add_flag("--take-over", input->takes_over, "Continue the stream of a lost sender from the receivers' copies");
  command.add_flag("--end", input->only_ends, "End the stopped stream at its spooled offset, and read no input");
  command.add_flag("--end-previous", input->ends_previous, "First end a stopped stream that has another --base");
  add_standby_option(command, input->is_standby);
  add_send_action(command, [input](Sender& sender) { return sender.send_stream(*input); });
}

}  // namespace treecast
