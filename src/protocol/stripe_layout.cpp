#include "protocol/stripe_layout.h"

namespace treecast {

StripeIndex StripeLayout::get_stripe(Offset offset) const {
  return static_cast<StripeIndex>(offset / run_size_ % stripe_count_);
}

Offset StripeLayout::get_run_end(Offset offset) const { return offset - offset % run_size_ + run_size_; }

uint64_t StripeLayout::to_position(StripeIndex stripe, Offset offset) const {
  const uint64_t cycle_size = run_size_ * stripe_count_;
  const uint64_t cycle_count = offset / cycle_size;
  const Range partial_cycle{0, offset % cycle_size};
  const Range run{stripe * run_size_, (stripe + 1) * run_size_};
  return cycle_count * run_size_ + partial_cycle.intersect(run).size();
}

Offset StripeLayout::to_offset(StripeIndex stripe, uint64_t position) const {
  return (position / run_size_ * stripe_count_ + stripe) * run_size_ + position % run_size_;
}

Offset StripeLayout::find_first_missing(StripeIndex stripe, const RangeSet& offsets, Offset from) const {
  while (true) {
    const Offset candidate = to_offset(stripe, to_position(stripe, offsets.get_contiguous_end(from)));
    if (!offsets.contains_value(candidate)) return candidate;
    from = candidate;
  }
}

// Large blocks save wake-ups. But the stripes are out of step by a cycle of one block each, which hides a lag.
uint64_t count_block_batches(const Announcement& announcement) {
  constexpr uint64_t kMaxBatchesPerBlock = 4;
  constexpr uint64_t kMaxCycleSize = 2 * kMiB;
  constexpr Duration kMaxCycleDuration = 400ms;
  Rate cap = std::min(announcement.max_rate, announcement.max_site_rate);
  for (uint32_t site = 0; site < announcement.ingress_rates.size(); ++site) {
    if (site != announcement.plan.sender_site || announcement.is_sender_remote)
      cap = std::min(cap, announcement.get_ingress_rate(site));
  }
  const uint64_t cycle_size = std::min(kMaxCycleSize, cap.get_byte_count(kMaxCycleDuration));
  const uint64_t min_cycle_size = std::max<uint64_t>(announcement.plan.stripe_count * announcement.run_size, 1);
  return std::clamp<uint64_t>(cycle_size / min_cycle_size, 1, kMaxBatchesPerBlock);
}

}  // namespace treecast
