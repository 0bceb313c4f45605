#pragma once

#include "protocol/transfer_context.h"

namespace treecast {

/// The part of a log that a node may send.
struct ServedLog {
  LogReader& reader;
  Offset end = kMaxOffset;  ///< The sender serves nothing that it has not yet released.

  /// The first maximal subrange of `bounds` that can be sent, or an empty range.
  Range find_first_held(Range bounds) const {
    return reader.get_available().find_first_overlap(bounds.intersect({0, end}));
  }
  /// The lowest offset of the stripe of `offset`, from there on, that cannot be sent. Skipped bytes count as held,
  /// unless the member asks for one of them although it knows the reuse map below `reuse_end`.
  Offset find_held_end(const TransferContext& context, Offset offset, Offset reuse_end) const {
    const RangeSet& skipped = context.select_reuse_map(offset, reuse_end).get_ranges();
    const StripeIndex stripe = context.layout.get_stripe(offset);
    Offset held_end = offset;
    do {
      held_end =
          context.layout.find_first_missing(stripe, reader.get_available(), skipped.get_contiguous_end(held_end));
    } while (skipped.contains_value(held_end) && held_end < reader.get_available().get_upper_bound());
    return std::max(offset, std::min({held_end, end, reader.get_available().get_upper_bound()}));
  }
};

}  // namespace treecast
