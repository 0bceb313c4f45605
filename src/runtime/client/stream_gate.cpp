#include "runtime/client/stream_gate.h"

#include <fmt/format.h>

#include <regex>
#include <utility>

#include "runtime/client/receiver_query.h"
#include "runtime/control/control_client.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "storage/records/transfer_records.h"

namespace treecast {
namespace {

/// Exceeds a restart or a take-over of the sender.
constexpr Duration kStatementTimeout = 60s;

/// A take-over's suffix does not matter, because it keeps the released bytes.
std::optional<TransferId> parse_transfer_id(const std::string& text) {
  if (text.empty()) return std::nullopt;
  if (!std::regex_match(text, std::regex(R"([0-9a-f]{16}(\.[0-9]{1,4})?)")))
    throw UsageError(fmt::format("--transfer {:?} is not an ID that `treecast tail --list` prints", text));
  return std::stoull(text.substr(0, 16), nullptr, 16);
}

WaitResult create_failure(std::string message) { return {WaitOutcome::kFailed, std::move(message)}; }

WaitResult describe_progress(std::string message, const std::optional<TransferStatus>& status) {
  if (!status) return {.message = message + "; no running receiver follows the stream"};
  message +=
      fmt::format("; this receiver is in state {}, and durable up to offset {}", status->state, status->durable_offset);
  if (!status->detail.empty()) message += ": " + status->detail;
  if (status->ejection_reason == to_string(EjectionReason::kVersionConflict)) return create_failure(message);
  return {status->state == "ejected" ? WaitOutcome::kEjected : WaitOutcome::kTimedOut, message};
}

}  // namespace

StreamGate::StreamGate(Path data_directory, StreamQuery query, bool has_timeout)
    : data_directory_(std::move(data_directory)),
      query_(std::move(query)),
      requested_id_(parse_transfer_id(query_.transfer_id)),
      has_timeout_(has_timeout) {
  check_label("--stream", query_.name);
}

WaitResult StreamGate::check_stream(const std::string& base) {
  require_spool_access(data_directory_, query_.name);
  FileSystem& file_system = get_posix_file_system();
  const Path directory = get_spool_directory(data_directory_, query_.name);
  // TransferRecords must not create directories before the receiver has.
  const std::optional<StoredTransfer> record =
      file_system.get_status(directory)
          ? TransferRecords(file_system, data_directory_).load_transfer(TransferKind::kStream, query_.name)
          : std::nullopt;
  const Announcement* current = record ? &record->announcement.value : nullptr;
  const std::optional<TransferId> transfer_id = select_transfer(base, current ? &current->transfer : nullptr);
  WaitResult result;
  if (transfer_id) {
    // The history may already have a stream that began after the record was loaded.
    const auto is_open = [&](const std::optional<StoredTransfer>& stored) {
      return !stored || (stored->announcement.value.transfer.id == transfer_id &&
                         stored->announcement.value.phase != TransferPhase::kCancelled);
    };
    result = check_transfer(
        {file_system, directory, *transfer_id},
        is_open(record) ||
            is_open(TransferRecords(file_system, data_directory_).load_transfer(TransferKind::kStream, query_.name)));
  } else if (current == nullptr) {
    result.message = describe_missing_transfer(data_directory_, TransferKind::kStream);
  } else {
    const std::string& other_base = current->transfer.base;
    result.message = fmt::format("this receiver has only transfer {:016x}, which has {}", current->transfer.id,
                                 other_base.empty() ? "no base" : "the base " + other_base);
  }
  if (result.outcome == WaitOutcome::kPublished) return result;
  result.message = fmt::format("stream {} with the base {} is not complete: {}", query_.name, base, result.message);
  return result;
}

std::optional<TransferId> StreamGate::select_transfer(const std::string& base, const TransferIdentity* current) const {
  const StreamHistory history =
      StreamHistory::load(get_posix_file_system(), get_history_path(get_spool_directory(data_directory_, query_.name)));
  if (requested_id_) {
    const StreamHistory::Entry* entry = history.find_entry(*requested_id_);
    if (entry == nullptr || entry->base == base) return entry ? requested_id_ : std::nullopt;
    throw UsageError(
        fmt::format("transfer {} of stream {} was not started with --base {}", query_.transfer_id, query_.name, base));
  }
  const std::optional<TransferId> replaced_id = history.find_latest_transfer(base);
  const bool is_current = current != nullptr && current->base == base;
  if (!is_current && !replaced_id) return std::nullopt;
  const TransferIdentity selected = is_current ? *current : TransferIdentity{.id = *replaced_id, .base = base};
  if (query_.through_offset > 0 && history.find_name_reuse(selected) == NameReuse::kSameBase) {
    throw UsageError(
        fmt::format("--through {} may refer to another stream that had the name {} and the base {}; if it refers to "
                    "the latest, add --transfer {:016x}",
                    *query_.through_offset, query_.name, base, selected.id));
  }
  return selected.id;
}

std::optional<TransferStatus> StreamGate::query_receiver(TransferId transfer_id) {
  // Before the query, so that the statement's age is not subtracted from a later time than the receiver's.
  const Duration elapsed = TimePoint::clock::now() - start_time_;
  std::optional<TransferStatus> status = find_transfer_status(data_directory_, TransferKind::kStream, query_.name);
  if (!status || !status->stream || parse_transfer_id(status->stream->transfer_id) != transfer_id) return std::nullopt;
  const std::optional<double> age_s = status->stream->sender_offset_age_s;
  if (!find_required_offset(transfer_id) && age_s && *age_s < to_seconds(elapsed))
    statement_ = {transfer_id, status->stream->sender_offset};
  return status;
}

std::optional<uint64_t> StreamGate::find_required_offset(TransferId transfer_id) const {
  if (query_.through_offset) return query_.through_offset;
  return statement_ && statement_->transfer_id == transfer_id ? std::optional(statement_->offset) : std::nullopt;
}

WaitResult StreamGate::check_transfer(const SpoolFiles& files, bool is_open) {
  const std::optional<TransferStatus> status = query_receiver(files.get_transfer_id());
  std::optional<uint64_t> offset = find_required_offset(files.get_transfer_id());
  StreamReceipt receipt = load_stream_receipt(files, offset);
  if (!offset && receipt.has_ended) {
    offset = receipt.released_offset;
    receipt = load_stream_receipt(files, offset);
  }
  if (receipt.has_gap_below(offset.value_or(kMaxOffset))) {
    return create_failure(
        fmt::format("this receiver has a gap from offset {} to {}, which it has skipped or deleted unread",
                    receipt.gap.begin, receipt.gap.end));
  }
  // A running receiver lowers its durable offset when it finds damage.
  if (offset && receipt.covers(*offset) && (!status || *offset <= status->durable_offset))
    return {.outcome = WaitOutcome::kPublished, .stream_offset = *offset};
  if (receipt.has_ended && offset > receipt.released_offset)
    return create_failure(fmt::format("it has ended at offset {}, below {}", receipt.released_offset, *offset));
  if (!is_open) {
    return create_failure(fmt::format("it was cancelled or replaced, and this receiver has it only up to offset {}",
                                      receipt.released_offset));
  }
  if (!offset) return describe_missing_statement(status);
  if (receipt.has_lost_segment) {
    if (status) request_repair(files);
    return describe_progress(fmt::format("a spool file after offset {} is missing or short", receipt.released_offset),
                             status);
  }
  return describe_progress(
      fmt::format("it is received and released up to offset {} of {}", receipt.released_offset, *offset), status);
}

WaitResult StreamGate::describe_missing_statement(const std::optional<TransferStatus>& status) {
  WaitResult result = describe_progress("the sender has stated no offset since this wait began", status);
  const TimePoint now = TimePoint::clock::now();
  if (!has_timeout_) statement_deadline_ = std::min(statement_deadline_, now + kStatementTimeout);
  if (now >= statement_deadline_) result.outcome = WaitOutcome::kFailed;
  return result;
}

void StreamGate::request_repair(const SpoolFiles& files) {
  if (std::exchange(has_requested_repair_, true)) return;
  if (!files.has_mark(files.get_damage_mark_path()))
    files.get_file_system().open_file(files.get_damage_mark_path(), OpenMode::kWrite);
  query_control_socket(data_directory_, {"check_damage"});
}

}  // namespace treecast
