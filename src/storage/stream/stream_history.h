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
    std::vector<TakeOver> take_overs;
    bool has_all_take_overs = false;  ///< Earlier releases stored only those that preceded a receiver's first frame.
    bool is_lost = false;             ///< Stands for an entry of a damaged record, and has only transfer_id.

    void visit_fields(auto& visit) {
      visit(Fixed{transfer_id}, base, name_reuse, take_overs, has_all_take_overs, is_lost);
    }
  };

  std::vector<Entry> entries;  ///< The oldest first.

  /// A missing history is empty. A damaged one has a lost entry for each spool beside it. Blocks and throws Error.
  static StreamHistory load(FileSystem& file_system, const Path& path);
  /// Durably adds `transfer` to the history at `path`, or updates its entry. Blocks and throws Error.
  static void record_transfer(FileSystem& file_system, const Path& path, const TransferIdentity& transfer,
                              std::vector<TakeOver> take_overs = {});

  /// Durably updates the entry of a replaced stream, if there is one and it lacks these take-overs.
  static void record_take_overs(FileSystem& file_system, const Path& path, const EarlierStream& stream);

  /// The latest stream other than `transfer_id` that was taken over, if any.
  EarlierStream find_taken_over_stream(TransferId transfer_id) const;
  const Entry* find_entry(TransferId transfer_id) const;
  /// Combines transfer.name_reuse with what the other entries show.
  NameReuse find_name_reuse(const TransferIdentity& transfer) const;
  std::optional<TransferId> find_latest_transfer(const std::string& base) const;

  void visit_fields(auto& visit) { visit(entries); }
};

/// The content offsets of a transfer that a receiver held on a branch that a take-over abandoned.
struct AbandonedRange {
  TransferId transfer_id = 0;
  Range content;

  /// Outside the spool directory, which the operator deletes to reset the receiver.
  static Path get_path(const Path& spool_directory) {
    return spool_directory.parent_path() / (spool_directory.filename().string() + "@abandoned");
  }
  void visit_fields(auto& visit) { visit(Fixed{transfer_id}, content); }
};

}  // namespace treecast
