#include "runtime/client/sender_query.h"

#include <fmt/format.h>

#include "runtime/control/control_client.h"
#include "runtime/log.h"
#include "runtime/sender/report_summary.h"
#include "runtime/sender/send_archive.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/error.h"

namespace treecast {
namespace {

void log_skipped_report(const Path& path, const Error& error) {
  write_log(LogSeverity::kWarning, fmt::format("skipping the report {}: {}", path.string(), error.what()));
}

/// A revocation stores only a report. Replaces `status` if that is the latest run and needs attention.
void apply_revocation(const SenderStateSummary& summary, SendStatus& status) {
  if (summary.report_paths.empty()) return;
  const uint64_t generation = get_report_generation(summary.report_paths.back());
  const bool has_other_run = summary.has_record || status.finished_at;
  if (has_other_run && generation < status.generation) return;
  const std::optional<SendReport> report = load_report(summary.report_paths.back());
  if (!report || report->operation != "revoke") return;
  const bool has_ejections = report->result == SendResult::kDeliveredWithEjections;
  if (!has_other_run || report->result == SendResult::kFailed ||
      (has_ejections && (status.cancelled || status.state.starts_with("delivered")))) {
    status = summarize_report(*report, generation);
  }
}

}  // namespace

SendStatus query_send_status(const SenderStateSummary& summary) {
  if (const auto reply = query_control_socket(summary.directory, {"status"})) return parse_send_status(*reply);
  const std::optional<SendStatus> withdrawal = load_interrupted_withdrawal(summary);
  SendStatus status = withdrawal ? *withdrawal : load_final_status(summary);
  if (status.state == "interrupted" && !status.finished_at && is_control_socket_open(summary.directory)) {
    status.state = "unresponsive";
  } else if (!withdrawal) {
    apply_revocation(summary, status);
  }
  return status;
}

std::optional<SendReport> read_report(const Path& path) {
  const Bytes contents = read_file(get_posix_file_system(), path).value_or(Bytes{});
  try {
    return parse_send_report(as_text(contents));
  } catch (const Error& error) {
    log_skipped_report(path, error);
    return std::nullopt;
  }
}

std::optional<SendReport> load_report(const Path& path) {
  try {
    return read_report(path);
  } catch (const Error& error) {
    log_skipped_report(path, error);
    return std::nullopt;
  }
}

}  // namespace treecast
