#include "fanout/daemon/ring_writer.h"

namespace treecast {
namespace {

/// Limits what a receiver must handle between two polls.
constexpr uint64_t kMaxNoticeSize = 256 * kKiB;

}  // namespace

void RingWriter::deliver_packets(const Address& destination, const PacketBatch& batch, PacketMask mask,
                                 TimePoint arrival_time) {
  // A batch that a link has delayed is written again, so that this receiver has as much time as the others.
  std::optional<uint64_t>& position = batch.ring_position;
  if (!position || !ring_->is_recent(*position)) position = ring_->append_bytes(batch.packets);

  RingNotice& notice = pending_notices_.try_emplace(destination, RingNotice{ring_->get_id()}).first->second;
  notice.batches.push_back({*position, static_cast<uint32_t>(batch.packets.size()), batch.segment_size, mask,
                            batch.route.source, static_cast<uint64_t>(arrival_time.time_since_epoch().count())});
  uint64_t size = 0;
  for (const RingBatch& entry : notice.batches) size += entry.size;
  if (size < kMaxNoticeSize && notice.batches.size() < kMaxRingNoticeBatchCount) return;
  send_(make_control_output(destination, std::move(notice)));
  pending_notices_.erase(destination);
}

TimePoint RingWriter::poll(TimePoint now) {
  if (pending_notices_.empty()) return kInfiniteFuture;
  // The slack lets the next arrival, instead of a timer, wake the daemon.
  if (notice_interval_ > 0s && now < next_notice_time_) return next_notice_time_ + notice_interval_ / 2;
  for (auto& [destination, notice] : pending_notices_) send_(make_control_output(destination, std::move(notice)));
  pending_notices_.clear();
  next_notice_time_ = now + notice_interval_;
  return kInfiniteFuture;
}

}  // namespace treecast
