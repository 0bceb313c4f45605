#pragma once

#include "base/range_set.h"

namespace treecast {

enum class LinkVerdict : uint8_t {
  kUnchanged,
  kUnconfirmed,  ///< An interrupted change of links may hide another change, so only a re-hash can tell.
  kChanged,
};

/// The change times of one inode between which only its links changed. An entry of the LinkJournal.
struct LinkHistory {
  uint64_t inode = 0;
  Range times;              ///< Ends with the latest confirmed change time. Empty for a deleted inode.
  Range earlier_times;      ///< Those from before a backward step of the clock.
  Range unconfirmed_times;  ///< Those from before an interrupted change of links.
  Range announced_times;    ///< Contains the change times of a change of links that has not finished.

  /// Compares a snapshot's change time with the present one. `is_linking` is true while the change that
  /// `announced_times` stands for is running.
  LinkVerdict compare_times(uint64_t snapshot_time_ns, uint64_t change_time_ns, bool is_linking) const;
  /// Returns the history that a change of links starts from, if the inode now has `change_time_ns`.
  LinkHistory continue_from(uint64_t change_time_ns) const;
  /// Records the change time that a change of links has caused.
  void append_time(uint64_t change_time_ns);

  void visit_fields(auto& visit) {
    visit(inode, times.begin, times.end, earlier_times.begin, earlier_times.end, unconfirmed_times.begin,
          unconfirmed_times.end, announced_times.begin, announced_times.end);
  }
};

/// The journal is a sequence of these. A history supersedes the earlier ones of its inode.
struct LinkRecord {
  std::vector<LinkHistory> intervals;

  void visit_fields(auto& visit) { visit(intervals); }
};

}  // namespace treecast
