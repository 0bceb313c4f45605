#pragma once

#include "storage/fs/file_system.h"
#include "wire/announcement.h"

namespace treecast {

/// The streams that have had one name, as far as a sender or a receiver knows. It outlives their spools.
struct StreamHistory {
  struct Entry {
    TransferId transfer_id = 0;
    std::string base;
    NameReuse name_reuse = NameReuse::kNone;

    void visit_fields(auto& visit) { visit(Fixed{transfer_id}, base, name_reuse); }
  };

  std::vector<Entry> entries;  ///< The oldest first.

  /// A missing history is empty. Blocks and throws Error.
  static StreamHistory load(FileSystem& file_system, const Path& path);
  /// Durably adds `transfer` to the history at `path`, unless it is there. Blocks and throws Error.
  static void record_transfer(FileSystem& file_system, const Path& path, const TransferIdentity& transfer);

  /// Combines transfer.name_reuse with what the other entries show.
  NameReuse find_name_reuse(const TransferIdentity& transfer) const;
  std::optional<TransferId> find_latest_transfer(const std::string& base) const;

  void visit_fields(auto& visit) { visit(entries); }
};

}  // namespace treecast
