#include "protocol/receiver/receive_window.h"

#include "base/check.h"

namespace treecast {
namespace {

/// A window covers a failover, as far as kUsualSizeLimit allows.
constexpr Duration kFailoverDuration = 2500ms;
constexpr uint64_t kUsualSizeLimit = 140 * kMiB;
/// On fast links it exceeds that limit to cover storage's latency and the round trips of repeated repairs.
constexpr Duration kStorageLatency = 150ms;
constexpr int kRepairRoundTripCount = 6;
constexpr uint64_t kMaxSize = 1024 * kMiB;
constexpr uint64_t kMinRunCount = 96;
/// Skipped bytes need no RAM, but the frame headers between them do, and verifying them takes time.
constexpr uint64_t kSkippedBytesPerWindowByte = 128;

}  // namespace

ReceiveWindow::ReceiveWindow(const Replica& replica, uint64_t run_size)
    : replica_(replica), min_size_(kMinRunCount * run_size) {
  resize({}, {});
}

void ReceiveWindow::resize(Rate rate, Duration round_trip_time) {
  const uint64_t failover_size = std::min(rate.get_byte_count(kFailoverDuration), kUsualSizeLimit);
  const uint64_t repair_size =
      std::min(rate.get_byte_count(kStorageLatency + kRepairRoundTripCount * round_trip_time), kMaxSize);
  // Shrinks slowly, so that a stall does not make the member drop what it has requested.
  size_ = std::max({failover_size, repair_size, min_size_, size_ - size_ / 256});
  span_ = size_;
  const Offset begin = get_live_window().begin;
  const uint64_t skipped_size = count_skipped({begin, begin + size_ * kSkippedBytesPerWindowByte});
  // The sender skips only within the window, so while skips arrive and RAM is free, the window anticipates more.
  const Offset end = replica_.get_received().get_upper_bound();
  const bool expects_skips =
      count_skipped({end - std::min(end, size_), end}) > 0 && compute_weighted_size({begin, end}) < size_ / 2;
  span_ = expects_skips ? size_ * kSkippedBytesPerWindowByte
                        : size_ + skipped_size - skipped_size / kSkippedBytesPerWindowByte;
}

Range ReceiveWindow::get_live_window() const {
  const ReplicaStatus& status = replica_.get_status();
  const Offset begin = status.live_range ? status.live_range->end : status.consumed_end;
  TREECAST_CHECK(begin >= status.consumed_end && span_ <= kSkippedBytesPerWindowByte * size_ + 1);
  return {begin, begin + span_};
}

Range ReceiveWindow::get_backfill_window() const {
  const ReplicaStatus& status = replica_.get_status();
  if (!status.live_range) return {};
  TREECAST_CHECK(status.live_range->begin <= status.live_range->end);
  return {status.consumed_end, std::min(status.consumed_end + size_, status.live_range->begin)};
}

Range ReceiveWindow::find_acceptable(Range offsets) const {
  // The margin is for bytes that were requested before a window shrank.
  const uint64_t margin = size_ / 8;
  const Range live = get_live_window();
  if (offsets.end <= get_backfill_window().end + margin) return offsets;
  return offsets.intersect({live.begin, live.end + margin});
}

uint64_t ReceiveWindow::compute_weighted_size(Range offsets) const {
  const uint64_t skipped_size = count_skipped(offsets);
  return offsets.size() - skipped_size + skipped_size / kSkippedBytesPerWindowByte;
}

uint64_t ReceiveWindow::count_skipped(Range offsets) const {
  return replica_.get_reusable().count_values(offsets.intersect({replica_.get_status().literal_end, kMaxOffset}));
}

}  // namespace treecast
