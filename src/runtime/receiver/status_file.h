#pragma once

// DATA_DIR/receiver.status is the receiver's latest status, which `status` and
// `wait` read when no receiver runs. It is one checksummed record, overwritten in place and never synced: its loss
// changes no answer of the job gate.

#include "base/executor.h"
#include "storage/fs/file_system.h"
#include "treecast/status.h"

namespace treecast {

class StatusFile {
 public:
  /// Creates and locks the data directory. Throws UsageError if another receiver holds the lock, and
  /// UnknownFormatError if a later release has used the directory.
  StatusFile(FileSystem& file_system, const Path& data_directory);

  /// Writes on `executor` the part of `status` that stays true after the receiver stops, if that part changed.
  /// Skips the write while an earlier one is pending. This object must outlive the executor's jobs.
  void save_in_background(const ReceiverStatus& status, Executor& executor);
  /// Like save_in_background(), but blocks. Call it once the executor has stopped.
  void save(const ReceiverStatus& status);

 private:
  /// Returns false after an error.
  bool write_text(const std::string& text);

  std::unique_ptr<File> lock_file_;  ///< No other user can open it, and thus none can hold its lock.
  std::unique_ptr<File> file_;
  std::string saved_text_;
  bool is_write_pending_ = false;
};

/// Returns nullopt if no receiver has used the directory, and an empty status if the record is damaged.
std::optional<ReceiverStatus> load_stored_status(FileSystem& file_system, const Path& data_directory);

}  // namespace treecast
