#pragma once

#include "wire/announcement.h"

namespace treecast {

/// Maps log offsets to stripes. The runs rotate over all stripes.
/// A *position* numbers the bytes of one stripe consecutively, so that a request for many runs is a single range.
class StripeLayout {
 public:
  /// The layout's run is `batch_count` of the announcement's, which are one GSO batch each.
  explicit StripeLayout(const Announcement& announcement, uint64_t batch_count = 1)
      : stripe_count_(announcement.plan.stripe_count), run_size_(announcement.run_size * batch_count) {}

  uint32_t get_stripe_count() const { return stripe_count_; }
  uint32_t get_stripe_mask() const { return static_cast<uint32_t>((uint64_t{1} << stripe_count_) - 1); }
  uint64_t get_run_size() const { return run_size_; }

  StripeIndex get_stripe(Offset offset) const;
  /// The end of the run that contains `offset`.
  Offset get_run_end(Offset offset) const;
  /// The number of bytes of `stripe` below `offset`.
  uint64_t to_position(StripeIndex stripe, Offset offset) const;
  Range to_positions(StripeIndex stripe, Range offsets) const {
    return {to_position(stripe, offsets.begin), to_position(stripe, offsets.end)};
  }
  Offset to_offset(StripeIndex stripe, uint64_t position) const;
  /// The lowest offset of `stripe`, at or above `from`, that is not in `offsets`.
  Offset find_first_missing(StripeIndex stripe, const RangeSet& offsets, Offset from = 0) const;

 private:
  uint32_t stripe_count_;
  uint64_t run_size_;
};

/// The `batch_count` of the pull engine's runs, its *blocks*.
uint64_t count_block_batches(const Announcement& announcement);

}  // namespace treecast
