#pragma once

#include "protocol/state/read_context.h"

namespace treecast {

/// Selects the member that reads a majority on this member's behalf. A delegate has a lower index, so no cycle forms.
///
/// The first choice is the parent in the tree of block_tree.h. While nobody answers, each round adds random members of
/// the next larger block. A member that has passed the whole roster in this way has no delegate, and leads a read.
class DelegateSearch {
 public:
  DelegateSearch(ReadContext& context, const ReadRoster& roster);

  /// Returns the members that the next round must query.
  std::vector<MemberIndex> start_round();
  /// Returns true if `origin` is the delegate now.
  bool record_reply(MemberIndex origin);
  /// True if the latest round has gone to other members than the delegate or the first choice.
  bool is_searching() const { return !delegate_ && !block_begins_.empty() && unanswered_count_ > 1; }
  bool is_exhausted() const;

 private:
  ReadContext& context_;
  const MemberIndex self_;
  std::vector<MemberIndex> block_begins_;  ///< Of the enclosing blocks. Descending, distinct and below self_.
  std::optional<MemberIndex> delegate_;
  size_t unanswered_count_ = 0;  ///< Rounds since the delegate's latest reply, or since the search began.
};

}  // namespace treecast
