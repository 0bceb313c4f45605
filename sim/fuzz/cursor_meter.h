#pragma once

#include <map>

#include "protocol/receiver/transfer_snapshot.h"

namespace treecast::sim {

struct CursorCounts {
  uint64_t open_count = 0;
  uint64_t move_count = 0;   ///< An open cursor started again at a later frame.
  uint64_t merge_count = 0;  ///< The back-fill reached frames that the cursor had stored.
};

using CursorCountsByKind = std::map<TransferKind, CursorCounts>;

/// Counts the changes of the receivers' live cursors between samples, to show that a run exercises back-fill.
class CursorMeter {
 public:
  /// `snapshots` is empty while `member` is down.
  void add_sample(MemberIndex member, const std::vector<TransferSnapshot>& snapshots);
  const CursorCountsByKind& get_counts() const { return counts_; }

 private:
  std::map<MemberIndex, std::map<TransferId, Range>> live_ranges_;
  CursorCountsByKind counts_;
};

}  // namespace treecast::sim
