#include "runtime/monitor/history_reader.h"

#include <fmt/format.h>

#include "runtime/client/sender_query.h"
#include "runtime/sender/report_summary.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"

namespace treecast {
namespace {

std::optional<VerdictSummary> load_verdict(const Path& path) {
  const std::optional<SendReport> report = read_report(path);
  if (!report) return std::nullopt;
  return VerdictSummary{.result = report->result,
                        .error = report->error.value_or(""),
                        .version = report->version,
                        .finished_at = report->finished_at,
                        .duration_s = report->duration_s,
                        .delivered_count = report->delivered.size(),
                        .member_count = count_members(*report),
                        .operation = report->operation,
                        .not_selected_count = report->not_selected.size(),
                        .generation = get_report_generation(path)};
}

/// False if `status` may differ at the next query, because its sender runs or a revocation's report was not read.
bool is_status_final(const SendStatus& status, const TransferHistory& history) {
  if (status.running || !status.finished_at) return false;
  if (history.verdicts.empty() || history.verdicts.back().finished_at == status.finished_at) return true;
  return history.verdicts.back().operation != "revoke" || history.verdicts.back().result == SendResult::kDelivered;
}

}  // namespace

std::vector<TransferHistory> HistoryReader::read_histories(std::vector<std::string>& errors) {
  std::vector<TransferHistory> histories;
  for (const SenderStateSummary& state : list_sender_states(get_posix_file_system(), state_directory_)) {
    TransferHistory& history = histories.emplace_back(TransferHistory{state});
    const size_t error_count = errors.size();
    for (const Path& path : state.report_paths) {
      try {
        if (!verdicts_.contains(path)) verdicts_.emplace(path, load_verdict(path));
        if (const std::optional<VerdictSummary>& verdict = verdicts_.at(path)) history.verdicts.push_back(*verdict);
      } catch (const Error& error) {
        errors.push_back(fmt::format("Cannot read a report: {}", error.what()));
      }
    }
    history.status = read_status(history);
    if (errors.size() > error_count) final_statuses_.erase(state.directory);
  }
  return histories;
}

SendStatus HistoryReader::read_status(const TransferHistory& history) {
  const SenderStateSummary& state = history.state;
  const std::optional<FileStatus> directory_status = get_posix_file_system().get_status(state.directory);
  const auto cached = final_statuses_.find(state.directory);
  if (cached != final_statuses_.end() && cached->second.directory_status == directory_status &&
      cached->second.report_count == state.report_paths.size()) {
    return cached->second.status;
  }
  SendStatus status = query_send_status(state);
  if (!is_status_final(status, history)) return status;
  status.members.clear();
  final_statuses_[state.directory] = {directory_status, state.report_paths.size(), status};
  return status;
}

}  // namespace treecast
