#include "cli/commands.h"
#include "cli/inventory_text.h"
#include "cli/options.h"

namespace treecast {
namespace {

struct InventoryArguments {
  InventoryOptions options;
  std::string expected_label;
  bool is_json = false;
};

int run_inventory(const InventoryArguments& arguments) {
  const std::string& name = arguments.options.name;
  const std::string& label = arguments.expected_label;
  if (name.empty() && !label.empty()) throw UsageError("--expect requires the dataset's NAME");
  const FleetInventory inventory = query_inventory(arguments.options);
  print_output(arguments.is_json ? format_json(inventory) + "\n" : format_inventory_text(inventory, name, label));
  const auto has_label = [&](const MemberInventory& member) { return has_open_gate(member, name, label); };
  if (label.empty()) return kExitSuccess;
  return std::ranges::all_of(inventory.members, has_label) && !has_checksum_conflict(inventory, name, label)
             ? kExitSuccess
             : kExitFailure;
}

}  // namespace

void add_inventory_command(CLI::App& application) {
  CLI::App& command = add_command(application, "inventory", "Ask every member what it holds; needs no sender");
  command.footer(
      "Example:\n"
      "  treecast inventory grch38 --roster roster.csv --key receiver.key --expect 2027-01-08");
  const auto arguments = std::make_shared<InventoryArguments>();
  command.add_option("NAME", arguments->options.name, "A dataset or stream (default: all)")->type_name("");
  add_file_option(command, "--roster", arguments->options.roster_file, "CSV of the members")->required();
  add_file_option(command, "--key", arguments->options.key_file, "sender.key or receiver.key")->required();
  add_site_options(command, arguments->options.sites_file, arguments->options.site);
  add_version_option(command, arguments->expected_label,
                     "Exit with 1 unless every member answers and has an open gate for this label, with one checksum",
                     "--expect");
  add_duration_option(command, "--max-lag", arguments->options.max_lag,
                      "A stream's member that is further behind is lagging (default: 30s)");
  command.add_flag("--json", arguments->is_json, "Print JSON, with every member");
  set_command_action(command, [arguments] { return run_inventory(*arguments); });
}

}  // namespace treecast
