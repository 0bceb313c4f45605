#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_text.h"
#include "treecast/logging.h"
#include "treecast/state_directory.h"

namespace treecast {
namespace {

struct ReportsArguments {
  std::filesystem::path state_directory;
  ReportFilter filter;
  bool is_json = false;
};

std::string format_list_entry(const SendReport& report, const std::string& member_name) {
  const std::string line = report.finished_at + " " + format_result_line(report);
  const std::optional<std::string> outcome = find_member_outcome(report, member_name);
  return outcome ? line + "  " + escape_text(member_name) + ": " + *outcome + "\n" : line;
}

int run_reports(const ReportsArguments& arguments) {
  visit_reports(arguments.state_directory, arguments.filter, [&](const SendReport& report) {
    print_output(arguments.is_json ? format_json(report) + "\n"
                                   : format_list_entry(report, arguments.filter.member_name));
  });
  return kExitSuccess;
}

}  // namespace

void add_reports_command(CLI::App& application) {
  CLI::App& command = add_command(application, "reports", "List or print the reports of past sends");
  command.footer(
      "Examples:\n"
      "  treecast reports grch38 --member an0042 --until 2027-01-08     # what did this host hold?\n"
      "  treecast reports grch38 --version 2027-01-08 --json");
  const auto arguments = std::make_shared<ReportsArguments>();
  ReportFilter& filter = arguments->filter;
  command.add_option("NAME", filter.name, "Only this dataset or stream")->type_name("");
  add_state_directory_option(command, arguments->state_directory);
  add_version_option(command, filter.version, "Only this version");
  command.add_option("--member", filter.member_name, "Only sends to this member, with its outcome")->type_name("NAME");
  command.add_option("--since", filter.first_date, "The first date, in UTC")->type_name("YYYY-MM-DD");
  command.add_option("--until", filter.last_date, "The last date, in UTC")->type_name("YYYY-MM-DD");
  command.add_flag("--json", arguments->is_json, "Print the whole reports, one per line");
  set_command_action(command, [arguments] { return run_reports(*arguments); });
}

}  // namespace treecast
