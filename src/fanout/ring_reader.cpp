#include "fanout/ring_reader.h"

#include <bit>

#include "treecast/error.h"

namespace treecast {

bool RingReader::receive_ring(uint64_t token) {
  const int descriptor = mailbox_.receive_descriptor(token);
  if (descriptor < 0) return false;
  try {
    ring_ = PacketRing::open_ring(descriptor);
  } catch (const Error&) {
    return false;  // The daemon goes on sending whole packets.
  }
  packets_.resize(kMaxEnvelopePayloadSize);
  return true;
}

size_t RingReader::read_batches(const RingNotice& notice, const DatagramHandler& handler) {
  if (!ring_ || notice.ring_id != ring_->get_id()) return notice.batches.size();
  size_t lost_count = 0;
  for (const RingBatch& batch : notice.batches) {
    arrival_time_ = TimePoint(Duration(batch.arrival_time_ns));
    if (!read_batch(batch, handler)) ++lost_count;
  }
  arrival_time_.reset();
  return lost_count;
}

bool RingReader::read_batch(const RingBatch& batch, const DatagramHandler& handler) {
  if (is_overrun_ && !ring_->is_recent(batch.position)) return false;
  const MutableByteView packets = MutableByteView(packets_).first(batch.size);
  is_overrun_ = !ring_->read_bytes(batch.position, packets);
  if (is_overrun_) return false;
  for (uint64_t mask = batch.packet_mask; mask != 0; mask &= mask - 1) {
    const size_t offset = std::countr_zero(mask) * size_t{batch.segment_size};
    handler(batch.source, packets.subspan(offset, std::min<size_t>(batch.segment_size, packets.size() - offset)));
  }
  return true;
}

}  // namespace treecast
