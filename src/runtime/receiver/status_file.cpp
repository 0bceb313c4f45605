#include "runtime/receiver/status_file.h"

#include "runtime/control/control_client.h"
#include "runtime/json_codec.h"
#include "runtime/log.h"
#include "runtime/node/counter_table.h"
#include "storage/fs/file_operations.h"
#include "storage/migration/format_check.h"
#include "storage/source/sender_state.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr char kFileName[] = "receiver.status";

std::string format_stored_status(const ReceiverStatus& status) {
  ReceiverStatus stored{.name = status.name, .failed_hooks = status.failed_hooks};
  stored.audit = {.finished_at_s = status.audit.finished_at_s, .damage_count = status.audit.damage_count};
  for (const TransferStatus& transfer : status.transfers) {
    stored.transfers.push_back({.kind = transfer.kind,
                                .name = transfer.name,
                                .version = transfer.version,
                                .state = transfer.state == "receiving" ? "lost_contact" : transfer.state,
                                .durable_offset = transfer.durable_offset,
                                .reused_bytes = transfer.reused_bytes,
                                .ejection_reason = transfer.ejection_reason,
                                .detail = transfer.detail,
                                .base = transfer.base,
                                .cancelled = transfer.cancelled,
                                .generation = transfer.generation,
                                .partial = transfer.partial,
                                .will_retry = transfer.will_retry});
  }
  return format_json(stored);
}

}  // namespace

StatusFile::StatusFile(FileSystem& file_system, const Path& data_directory) {
  create_directories(file_system, data_directory);
  const Path lock_path = data_directory / kReceiverLockFileName;
  if (!file_system.get_status(lock_path) && !file_system.get_status(data_directory / "transfers") &&
      !list_sender_states(file_system, data_directory).empty()) {
    throw UsageError("--data-dir " + data_directory.string() +
                     " is the --state-dir of a sender; use separate directories");
  }
  lock_file_ = file_system.open_file(lock_path, OpenMode::kWritePrivate);
  // A receiver of release 0.1.0 does not take this lock.
  if (!lock_file_->try_lock(LockMode::kExclusive) || query_control_socket(data_directory, {"status"})) {
    throw UsageError("--data-dir " + data_directory.string() + " is locked by another receiver");
  }
  for (const char* name : {kFileName, "transfers", "datasets", "streams", "bindings"}) {
    require_known_formats(file_system, data_directory / name);
  }
  file_ = file_system.open_file(data_directory / kFileName, OpenMode::kWrite);
}

void StatusFile::save_in_background(const ReceiverStatus& status, Executor& executor) {
  if (is_write_pending_) return;
  const std::string text = format_stored_status(status);
  if (text == saved_text_) return;
  saved_text_ = text;
  is_write_pending_ = true;
  const auto is_written = std::make_shared<bool>();
  executor.submit([this, text, is_written] { *is_written = write_text(text); },
                  [this, is_written] {
                    is_write_pending_ = false;
                    if (!*is_written) saved_text_.clear();
                  });
}

void StatusFile::save(const ReceiverStatus& status) { write_text(format_stored_status(status)); }

bool StatusFile::write_text(const std::string& text) {
  try {
    file_->write(0, wrap_record(as_bytes(text)));
    return true;
  } catch (const Error& error) {
    write_log(LogSeverity::kDebug, error.what());  // The replicas report a failing disk.
    return false;
  }
}

std::optional<ReceiverStatus> load_stored_status(FileSystem& file_system, const Path& data_directory) {
  const std::optional<Bytes> contents = read_file(file_system, data_directory / kFileName);
  if (!contents) return std::nullopt;
  const std::optional<RecordBody> body = unwrap_record(*contents, data_directory / kFileName);
  ReceiverStatus status =
      body ? parse_receiver_status(as_text(body->bytes))
           : ReceiverStatus{.warnings = {"the stored status is incomplete; start the receiver to rebuild it"}};
  status.counters = collect_counters({}, {}, {});
  return status;
}

}  // namespace treecast
