#include "protocol/receiver/receive_window.h"

#include "base/check.h"

namespace treecast {
namespace {

/// A window covers a failover, as far as kUsualSizeLimit allows.
constexpr Duration kFailoverDuration = 2500ms;
constexpr uint64_t kUsualSizeLimit = Replica::kDefaultBufferCapacity * 3 / 4;
/// On fast links it exceeds that limit to cover storage's latency and the round trips of repeated repairs.
constexpr Duration kStorageLatency = 150ms;
constexpr int kRepairRoundTripCount = 6;
/// A longer round trip is mostly the delay of an overloaded host, which more memory would only increase.
constexpr Duration kMaxRoundTripTime = 150ms;
constexpr uint64_t kMaxSize = 1024 * kMiB;
constexpr uint64_t kMinRunCount = 96;

}  // namespace

ReceiveWindow::ReceiveWindow(const Replica& replica, const ReuseMap& reuse_map, uint64_t run_size)
    : replica_(replica), reuse_map_(reuse_map), min_size_(kMinRunCount * run_size) {
  resize({}, {});
}

void ReceiveWindow::resize(Rate rate, Duration round_trip_time) {
  round_trip_time = std::min(round_trip_time, kMaxRoundTripTime);
  const uint64_t failover_size = std::min(rate.get_byte_count(kFailoverDuration), kUsualSizeLimit);
  const uint64_t repair_size =
      std::min(rate.get_byte_count(kStorageLatency + kRepairRoundTripCount * round_trip_time), kMaxSize);
  // Shrinks slowly, so that a stall does not make the member drop what it has requested.
  size_ = std::max({failover_size, repair_size, min_size_, size_ - size_ / 256});
}

Range ReceiveWindow::get_live_window(uint64_t max_size) const {
  const ReplicaStatus& status = replica_.get_status();
  const Offset begin = status.live_range ? status.live_range->end : status.consumed_end;
  TREECAST_CHECK(begin >= status.consumed_end);
  // The frames that are stored beyond a gap need no RAM.
  uint64_t remaining_size = std::min(size_, max_size);
  for (Range gap{begin, begin};; remaining_size -= reuse_map_.count_transmitted(gap)) {
    gap = replica_.get_stored().find_first_gap({gap.end, kMaxOffset});
    const Offset end = reuse_map_.advance_offset(gap.begin, remaining_size);
    if (end <= gap.end || gap.end == kMaxOffset) return {begin, end};
  }
}

Range ReceiveWindow::get_backfill_window(uint64_t max_size) const {
  const ReplicaStatus& status = replica_.get_status();
  const uint64_t size = std::min({size_, get_buffer_capacity() - size_, max_size});
  if (!status.rejected.empty() && status.rejected.begin < status.consumed_end)
    return status.rejected.intersect({0, std::min(status.rejected.begin + size, status.consumed_end)});
  if (!status.live_range) return {};
  TREECAST_CHECK(status.live_range->begin <= status.live_range->end);
  return {status.consumed_end,
          std::min(reuse_map_.advance_offset(status.consumed_end, size), status.live_range->begin)};
}

Range ReceiveWindow::find_acceptable(Range offsets) const {
  // The margin is for bytes that were requested before a window shrank.
  const uint64_t margin = size_ / 8;
  const Range live = get_live_window();
  if (offsets.end <= get_backfill_window().end + margin) return offsets;
  if (offsets.begin >= live.begin && reuse_map_.count_transmitted({live.begin, offsets.end}) <= size_) return offsets;
  return offsets.intersect({live.begin, reuse_map_.advance_offset(live.end, margin)});
}

}  // namespace treecast
