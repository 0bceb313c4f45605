#include "cli/commands.h"
#include "cli/doctor_text.h"
#include "cli/options.h"
#include "cli/sender_options.h"

namespace treecast {
namespace {

struct DoctorArguments {
  DoctorOptions options;
  bool is_json = false;
};

}  // namespace

void add_doctor_command(CLI::App& application) {
  CLI::App& command = add_command(application, "doctor", "Probe the fleet, and list its problems with their remedies");
  command.footer(
      "Takes the options of send, and ignores those for state, reports, metrics and ejection.\n"
      "Exits with 1 if it finds a problem.\n\n"
      "Example:\n"
      "  treecast doctor --roster roster.csv --key sender.key --multicast 239.192.74.0:7401");
  const auto arguments = std::make_shared<DoctorArguments>();
  add_sender_options(command, arguments->options.sender);
  add_size_option(command, "--min-free-space", arguments->options.min_free_size,
                  "A disk with less is full (default: 10GB)");
  add_rate_option(command, "--min-disk-rate", arguments->options.min_disk_rate,
                  "A disk that writes less is slow (default: --max-rate, or 400mbit)");
  command.add_flag("--json", arguments->is_json, "Print JSON, with every member's measurements");
  set_command_action(command, [arguments] {
    const DoctorReport report = diagnose_fleet(arguments->options);
    print_output(arguments->is_json ? format_json(report) + "\n" : format_doctor_text(report));
    return report.remedies.empty() ? kExitSuccess : kExitFailure;
  });
}

}  // namespace treecast
