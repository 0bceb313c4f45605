#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "treecast/data_directory.h"
#include "treecast/logging.h"

namespace treecast {
namespace {

int run_verify(const DatasetQuery& query) {
  const VerificationResult result = verify_dataset(query);
  const std::string title = fmt::format("dataset {} version {}", query.name, result.version);
  if (result.damage.empty()) {
    print_output(fmt::format("verified: {}, {} files, {}\n", title, result.file_count, format_size(result.byte_count)));
    return kExitSuccess;
  }
  for (const DamagedEntry& entry : result.damage) {
    const std::string path = entry.path.empty() ? "(metadata)" : entry.path;
    print_output("damaged: " + escape_text(path + ": " + entry.description) + "\n");
  }
  const std::string gate_state =
      result.gate_error ? "could not be closed: " + *result.gate_error
                        : fmt::format(
                              "is closed until the receiver has repaired it. If it is not the current version, "
                              "the repair needs `treecast rollback --dataset {} --version {}` on the sender",
                              query.name, result.version);
  return print_error(title + " is damaged; its job gate " + gate_state, kExitFailure);
}

}  // namespace

void add_verify_command(CLI::App& application) {
  CLI::App& command = add_command(application, "verify", "Re-hash a published dataset, and have damage repaired");
  command.footer("Example:\n  treecast verify grch38 --data-dir /data/treecast");
  const auto query = std::make_shared<DatasetQuery>();
  command.add_option("NAME", query->name, "The dataset")->required()->type_name("");
  add_data_directory_option(command, query->data_directory)->required();
  add_version_option(command, query->version, "The version to check (default: the current one)");
  set_command_action(command, [query] { return run_verify(*query); });
}

}  // namespace treecast
