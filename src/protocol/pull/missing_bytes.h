#pragma once

#include "protocol/transfer_context.h"

namespace treecast {

/// The bytes that a member must fetch: those that it has neither received nor is about to skip.
class MissingBytes {
 public:
  MissingBytes(const TransferContext& context, Replica& replica) : context_(context), replica_(replica) {}

  /// Passes the reuse map to the replica, as far as data has arrived.
  void apply_skips() {
    const RangeSet& skipped = context_.reuse_map.get_ranges();
    while (replica_.get_status().is_open) {
      const Range range = skipped.find_first_overlap({skipped_end_, kMaxOffset});
      if (range.empty() || range.begin > replica_.get_received().get_upper_bound()) return;
      replica_.skip(range);
      skipped_end_ = range.end;
    }
  }

  /// The first maximal subrange of `bounds` that is missing, or an empty range.
  Range find_first(Range bounds) const {
    while (true) {
      const Range gap = replica_.get_received().find_first_gap(bounds);
      const Range skipped =
          context_.reuse_map.get_ranges().find_first_overlap(gap.intersect({skipped_end_, kMaxOffset}));
      if (skipped.empty()) return gap;
      if (skipped.begin > gap.begin) return {gap.begin, skipped.begin};
      bounds.begin = skipped.end;
    }
  }

  /// The first missing range of `stripe` at or above `offset`, up to the end of its block.
  Range find_first(StripeIndex stripe, Offset offset) const {
    const StripeLayout& layout = context_.layout;
    while (true) {
      offset = layout.to_offset(stripe, layout.to_position(stripe, offset));
      const Range range = find_first({offset, kMaxOffset});
      if (range.empty()) return {kMaxOffset, kMaxOffset};
      if (layout.get_stripe(range.begin) == stripe) return range.intersect({0, layout.get_run_end(range.begin)});
      offset = range.begin;
    }
  }

 private:
  const TransferContext& context_;
  Replica& replica_;
  Offset skipped_end_ = 0;  ///< The end of the last range passed to Replica::skip().
};

}  // namespace treecast
