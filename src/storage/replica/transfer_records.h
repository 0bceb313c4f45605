#pragma once

#include "protocol/log_store.h"
#include "storage/fs/file_system.h"

namespace treecast {

/// The directory of files that name a receiver's current transfers. Functions block and throw Error. Copyable.
class TransferRecords {
 public:
  /// Creates the directory if it is missing.
  TransferRecords(FileSystem& file_system, const Path& data_directory);

  /// Omits damaged records; the transfer resumes when it is offered again.
  std::vector<StoredTransfer> load_all() const;
  /// Makes the announcement's transfer the current one of its name. Keeps the notice of the same transfer.
  void save_announcement(const Signed<Announcement>& announcement) const;
  void save_transfer(const StoredTransfer& transfer) const;

 private:
  Path get_path(const TransferIdentity& transfer) const;

  FileSystem& file_system_;
  Path directory_;
};

}  // namespace treecast
