#include "treecast/state_directory.h"

#include <fmt/chrono.h>
#include <pwd.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "crypto/keys.h"
#include "runtime/client/sender_query.h"
#include "runtime/control/control_client.h"
#include "runtime/input_file.h"
#include "runtime/json_codec.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "runtime/report_signature.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "storage/source/sender_state.h"

namespace treecast {
namespace {

Path resolve_state_directory(const Path& state_directory) {
  if (state_directory.empty()) return get_default_state_directory();
  if (!is_directory(state_directory)) throw UsageError("--state-dir " + state_directory.string() + " does not exist");
  return state_directory;
}

std::vector<SenderStateSummary> list_states(const Path& state_directory) {
  return list_sender_states(get_posix_file_system(), resolve_state_directory(state_directory));
}

std::string send_control_request(const SendReference& send, const ControlRequest& request,
                                 timeval timeout = {.tv_sec = 2}) {
  const TransferKind kind = send.is_stream ? TransferKind::kStream : TransferKind::kDataset;
  for (const SenderStateSummary& summary : list_states(send.state_directory)) {
    if (summary.record.identity.kind != kind || summary.record.identity.name != send.name) continue;
    if (const auto reply = query_control_socket(summary.directory, request, timeout)) {
      check_control_reply(*reply);
      return *reply;
    }
  }
  throw Error(fmt::format("no sender of {} {} answers in {}", get_kind_name(kind), send.name,
                          resolve_state_directory(send.state_directory).string()));
}

void require_valid_date(const std::string& date) {
  if (date.empty()) return;
  std::tm time{};
  // The round trip rejects dates that would not compare as text, such as 2027-1-8 and 2027-02-30.
  if (strptime(date.c_str(), "%Y-%m-%d", &time) == nullptr ||
      fmt::format("{:%F}", fmt::gmtime(timegm(&time))) != date) {
    throw UsageError(fmt::format("invalid date '{}': use YYYY-MM-DD", date));
  }
}

bool matches_filter(const SendReport& report, const ReportFilter& filter) {
  const std::string date = report.finished_at.substr(0, report.finished_at.find('T'));
  return (filter.version.empty() || report.version == filter.version) &&
         (filter.member_name.empty() || find_member_outcome(report, filter.member_name)) && date >= filter.first_date &&
         (filter.last_date.empty() || date <= filter.last_date);
}

}  // namespace

Path get_default_state_directory() {
  const char* state_home = std::getenv("XDG_STATE_HOME");
  if (state_home != nullptr && *state_home == '/') return Path(state_home) / "treecast";
  const char* home = std::getenv("HOME");
  if (home == nullptr || *home != '/') {
    const passwd* user = getpwuid(geteuid());
    if (user == nullptr) throw UsageError("the user has no home directory; pass --state-dir");
    home = user->pw_dir;
  }
  return Path(home) / ".local/state/treecast";
}

std::vector<SendStatus> get_send_statuses(const Path& state_directory) {
  std::vector<SendStatus> statuses;
  for (const SenderStateSummary& summary : list_states(state_directory)) {
    if (!summary.record.is_retired()) statuses.push_back(query_send_status(summary));
  }
  return statuses;
}

void cancel_send(const SendReference& send) { send_control_request(send, {"cancel"}, {.tv_sec = 15}); }

void eject_member(const SendReference& send, const std::string& member_name) {
  constexpr timeval kSyncTimeout{.tv_sec = 60};
  send_control_request(send, {"eject", member_name}, kSyncTimeout);
}

std::string reload_roster(const SendReference& send) {
  constexpr timeval kResolutionTimeout{.tv_sec = 600};
  const auto reply = nlohmann::json::parse(send_control_request(send, {"reload"}, kResolutionTimeout));
  if (reply.contains("roster_error")) throw UsageError(reply.at("roster_error").get<std::string>());
  return reply.at("summary");
}

std::optional<std::string> find_member_outcome(const SendReport& report, const std::string& member_name) {
  if (std::ranges::count(report.removed, member_name) > 0) return "removed";
  if (std::ranges::count(report.delivered, member_name) > 0) return "delivered";
  if (std::ranges::count(report.joined_late, member_name, &ReportedLateJoin::name) > 0) return "joined_late";
  if (std::ranges::count(report.unconfirmed, member_name) > 0) return "unconfirmed";
  if (std::ranges::count(report.not_selected, member_name) > 0) return "not_selected";
  const auto ejection = std::ranges::find(report.ejected, member_name, &ReportedEjection::name);
  return ejection == report.ejected.end() ? std::nullopt : std::optional(ejection->reason);
}

void visit_reports(const Path& state_directory, const ReportFilter& filter,
                   const std::function<void(const SendReport&)>& visit) {
  require_valid_date(filter.first_date);
  require_valid_date(filter.last_date);
  // Generations order the runs of one name even if the clock has stepped, but are not comparable between names.
  using PendingReport = std::pair<SendReport, std::span<const Path>>;  // With the later paths of its name.
  std::multimap<std::string, PendingReport> reports_by_time;
  const auto load_next_report = [&](std::span<const Path> paths) {
    for (; !paths.empty(); paths = paths.subspan(1)) {
      std::optional<SendReport> report = load_report(paths.front());
      if (!report || !matches_filter(*report, filter)) continue;
      const std::string start_time = report->started_at;
      reports_by_time.emplace(start_time, PendingReport{std::move(*report), paths.subspan(1)});
      return;
    }
  };
  const std::vector<SenderStateSummary> summaries = list_states(state_directory);
  for (const SenderStateSummary& summary : summaries) {
    if (filter.name.empty() || summary.record.identity.name == filter.name) load_next_report(summary.report_paths);
  }
  while (!reports_by_time.empty()) {
    const auto [report, later_paths] = std::move(reports_by_time.extract(reports_by_time.begin()).mapped());
    visit(report);
    load_next_report(later_paths);
  }
}

size_t verify_reports(const Path& state_directory, const ReportFilter& filter, const Path& key_file,
                      const std::function<void(const SendReport&)>& visit) {
  require_valid_date(filter.first_date);
  require_valid_date(filter.last_date);
  const Verifier verifier = create_verifier(parse_key_file(key_file, parse_keys_of_either_kind));
  size_t failure_count = 0;
  for (const SenderStateSummary& summary : list_states(state_directory)) {
    if (!filter.name.empty() && summary.record.identity.name != filter.name) continue;
    for (const Path& path : summary.report_paths) {
      SendReport report;
      std::optional<std::string> defect;
      try {
        const Bytes text = read_file(get_posix_file_system(), path).value_or(Bytes{});
        report = parse_send_report(as_text(text));
        if (!matches_filter(report, filter)) continue;
        defect = find_report_defect(as_text(text), report, verifier);
      } catch (const Error& error) {
        defect = error.what();
      }
      if (defect) {
        ++failure_count;
        write_log(LogSeverity::kError, fmt::format("report {} is not authentic: {}", path.string(), *defect));
      } else {
        visit(report);
      }
    }
  }
  return failure_count;
}

}  // namespace treecast
