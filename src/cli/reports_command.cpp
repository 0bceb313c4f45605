#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_text.h"
#include "cli/timeline_text.h"
#include "treecast/logging.h"
#include "treecast/state_directory.h"

namespace treecast {
namespace {

struct ReportsArguments {
  std::filesystem::path state_directory;
  ReportFilter filter;
  bool is_json = false;
  bool prints_timeline = false;
  bool verifies = false;
  std::filesystem::path key_file;
};

std::string format_list_entry(const SendReport& report, const std::string& member_name) {
  const std::string line = report.finished_at + " " + format_result_line(report);
  const std::optional<std::string> outcome = find_member_outcome(report, member_name);
  return outcome ? line + "  " + escape_text(member_name) + ": " + *outcome + "\n" : line;
}

std::string format_details(const SendReport& report, const ReportsArguments& arguments) {
  if (!arguments.prints_timeline) return "";
  return report.timeline ? format_timeline(*report.timeline) : "  the report has no timeline\n";
}

std::string describe_receipts(const SendReport& report) {
  const auto is_signed = [](const ReportedReceipt& receipt) { return receipt.signature.has_value(); };
  const auto signed_count = static_cast<size_t>(std::ranges::count_if(report.receipts, is_signed));
  std::string text = fmt::format("signed by the sender, with the receipts of {} of {} delivered members", signed_count,
                                 report.delivered.size());
  if (signed_count < report.receipts.size())
    text += fmt::format("; {} did not arrive", report.receipts.size() - signed_count);
  return text;
}

int run_verification(const ReportsArguments& arguments) {
  if (arguments.key_file.empty()) throw UsageError("--verify needs --key");
  size_t valid_count = 0;
  const auto print_report = [&](const SendReport& report) {
    ++valid_count;
    print_output(arguments.is_json ? format_json(report) + "\n"
                                   : format_list_entry(report, arguments.filter.member_name) + "  " +
                                         describe_receipts(report) + "\n" + format_details(report, arguments));
  };
  const size_t failure_count =
      verify_reports(arguments.state_directory, arguments.filter, arguments.key_file, print_report);
  if (valid_count + failure_count == 0) throw Error("no report matches, so nothing was verified");
  return failure_count == 0 ? kExitSuccess : kExitFailure;
}

int run_reports(const ReportsArguments& arguments) {
  if (arguments.verifies) return run_verification(arguments);
  visit_reports(arguments.state_directory, arguments.filter, [&](const SendReport& report) {
    print_output(arguments.is_json
                     ? format_json(report) + "\n"
                     : format_list_entry(report, arguments.filter.member_name) + format_details(report, arguments));
  });
  return kExitSuccess;
}

}  // namespace

void add_reports_command(CLI::App& application) {
  CLI::App& command = add_command(application, "reports", "List or print the reports of past sends");
  command.footer(
      "Examples:\n"
      "  treecast reports grch38 --member an0042 --until 2027-01-08     # what did this host hold?\n"
      "  treecast reports grch38 --version 2027-01-08 --timeline        # why was it slow?\n"
      "  treecast reports grch38 --version 2027-01-08 --json");
  const auto arguments = std::make_shared<ReportsArguments>();
  ReportFilter& filter = arguments->filter;
  command.add_option("NAME", filter.name, "Only this dataset or stream")->type_name("");
  add_state_directory_option(command, arguments->state_directory);
  add_version_option(command, filter.version, "Only this version");
  command.add_option("--member", filter.member_name, "Only sends to this member, with its outcome")->type_name("NAME");
  command.add_option("--since", filter.first_date, "The first date, in UTC")->type_name("YYYY-MM-DD");
  command.add_option("--until", filter.last_date, "The last date, in UTC")->type_name("YYYY-MM-DD");
  command.add_flag("--timeline", arguments->prints_timeline, "Print where each run's time went, by phase and site");
  command.add_flag("--json", arguments->is_json, "Print the whole reports, one per line");
  command.add_flag("--verify", arguments->verifies, "Check the signatures and receipts; exit with 1 if a report fails");
  add_file_option(command, "--key", arguments->key_file, "receiver.key, for --verify");
  set_command_action(command, [arguments] { return run_reports(*arguments); });
}

}  // namespace treecast
