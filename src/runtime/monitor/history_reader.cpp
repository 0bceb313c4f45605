#include "runtime/monitor/history_reader.h"

#include "runtime/client/sender_query.h"
#include "storage/fs/file_operations.h"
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
                        .not_selected_count = report->not_selected.size(),
                        .generation = std::strtoull(path.stem().c_str(), nullptr, 10)};
}

/// A revocation stores no status of its own. If it is the latest run and has missed members, that needs attention.
void apply_incomplete_revocation(const VerdictSummary& latest, SendStatus& status) {
  if (status.running || latest.operation != "revoke" || latest.result == SendResult::kDelivered) return;
  if (latest.result != SendResult::kFailed && !status.state.starts_with("delivered")) return;
  status = {.kind = status.kind,
            .name = status.name,
            .version = latest.version,
            .state = to_string(latest.result),
            .elapsed_s = latest.duration_s,
            .member_count = static_cast<uint32_t>(latest.member_count),
            .complete_count = static_cast<uint32_t>(latest.delivered_count),
            .finished_at = latest.finished_at,
            .error = latest.error,
            .operation = latest.operation};
}

}  // namespace

std::vector<TransferHistory> HistoryReader::read_histories() {
  std::vector<TransferHistory> histories;
  for (const SenderStateSummary& state : list_sender_states(get_posix_file_system(), state_directory_)) {
    TransferHistory history{state, read_status(state)};
    history.generation = load_record<GenerationRecord>(get_posix_file_system(), state.directory / "generation")
                             .value_or(GenerationRecord{})
                             .generation;
    for (const Path& path : state.report_paths) {
      const auto [entry, is_new] = verdicts_.try_emplace(path);
      if (is_new) entry->second = load_verdict(path);
      if (entry->second) history.verdicts.push_back(*entry->second);
    }
    if (!history.verdicts.empty()) apply_incomplete_revocation(history.verdicts.back(), history.status);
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
