#include "runtime/monitor/history_reader.h"

#include "runtime/client/sender_query.h"
#include "storage/fs/posix_file_system.h"

namespace treecast {
namespace {

std::optional<VerdictSummary> load_verdict(const Path& path) {
  const std::optional<SendReport> report = load_report(path);
  if (!report) return std::nullopt;
  return VerdictSummary{.result = report->result,
                        .error = report->error.value_or(""),
                        .version = report->version,
                        .finished_at = report->finished_at,
                        .duration_s = report->duration_s,
                        .delivered_count = report->delivered.size(),
                        .member_count = report->delivered.size() + report->ejected.size() + report->unconfirmed.size() +
                                        report->joined_late.size(),
                        .operation = report->operation,
                        .is_partial = !report->not_selected.empty()};
}

}  // namespace

std::vector<TransferHistory> HistoryReader::read_histories() {
  std::vector<TransferHistory> histories;
  for (const SenderStateSummary& state : list_sender_states(get_posix_file_system(), state_directory_)) {
    TransferHistory history{state, read_status(state)};
    for (const Path& path : state.report_paths) {
      const auto [entry, is_new] = verdicts_.try_emplace(path);
      if (is_new) entry->second = load_verdict(path);
      if (entry->second) history.verdicts.push_back(*entry->second);
    }
    histories.push_back(std::move(history));
  }
  return histories;
}

SendStatus HistoryReader::read_status(const SenderStateSummary& state) {
  const std::optional<FileStatus> directory_status = get_posix_file_system().get_status(state.directory);
  const auto cached = final_statuses_.find(state.directory);
  if (cached != final_statuses_.end() && cached->second.directory_status == directory_status) {
    return cached->second.status;
  }
  SendStatus status = query_send_status(state);
  if (status.running || status.members.empty()) return status;
  status.members.clear();
  final_statuses_[state.directory] = {directory_status, status};
  return status;
}

}  // namespace treecast
