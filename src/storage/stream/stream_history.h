#pragma once

#include "storage/fs/file_system.h"
#include "storage/stream/stream_branch.h"
#include "storage/stream/stream_receipt.h"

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
    std::optional<uint64_t> term;     ///< The latest StreamBranch::term.
    uint64_t missed_term = 0;         ///< The latest term before the next stream for which no take-over is known, or 0.
    std::optional<StreamReceipt> receipt;  ///< Set once the spool is deleted.

    /// True if a take-over that take_overs lacks may have abandoned unreleased frames.
    bool may_lack_take_over() const { return missed_term > get_latest_term(take_overs); }
    bool operator==(const Entry&) const = default;
    void visit_fields(auto& visit) {
      visit(Fixed{transfer_id}, base, name_reuse, take_overs, has_all_take_overs, is_lost, term, missed_term, receipt);
    }
  };

  std::vector<Entry> entries;  ///< The oldest first.

  /// A missing history is empty. A damaged one has a lost entry for each spool beside it. Blocks and throws Error.
  static StreamHistory load(FileSystem& file_system, const Path& path);
  /// Durably adds `transfer` to the history at `path`, or updates its entry. Blocks and throws Error.
  static void record_transfer(FileSystem& file_system, const Path& path, const TransferIdentity& transfer,
                              const StreamBranch& branch = {});

  /// Adds to the entries of replaced streams what `branch` of the current stream `transfer_id` shows about them.
  void update_replaced_entries(TransferId transfer_id, const StreamBranch& branch);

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
