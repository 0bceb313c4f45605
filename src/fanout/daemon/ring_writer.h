#pragma once

#include <map>

#include "fanout/daemon/output_pool.h"
#include "fanout/packet_ring.h"

namespace treecast {

/// A daemon's side of its PacketRing: writes each batch once, and tells the receivers of it.
class RingWriter {
 public:
  /// A datagram costs more than the copy of a batch. Those to one receiver are therefore `notice_interval` apart,
  /// unless they are full. Throws Error.
  RingWriter(uint64_t capacity, Duration notice_interval, OutputHandler send)
      : ring_(PacketRing::create_ring(capacity)), notice_interval_(notice_interval), send_(std::move(send)) {}

  void deliver_packets(const Address& destination, const PacketBatch& batch, PacketMask mask, TimePoint arrival_time);
  /// Call before each sleep. Returns the next deadline.
  TimePoint poll(TimePoint now);

  const PacketRing& get_ring() const { return *ring_; }

 private:
  std::unique_ptr<PacketRing> ring_;
  Duration notice_interval_;
  OutputHandler send_;
  std::map<Address, RingNotice> pending_notices_;
  TimePoint next_notice_time_ = kInfinitePast;
};

}  // namespace treecast
