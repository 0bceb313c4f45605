#pragma once

#include "fanout/descriptor_mailbox.h"
#include "fanout/envelope.h"
#include "fanout/packet_ring.h"
#include "net/datagram_reader.h"

namespace treecast {

/// A receiver's side of its daemon's PacketRing.
class RingReader {
 public:
  uint64_t get_mailbox_id() const { return mailbox_.get_id(); }
  /// Returns 0 without a ring.
  uint64_t get_ring_id() const { return ring_ ? ring_->get_id() : 0; }
  /// Opens the ring that the daemon has sent to the mailbox with `token`. Returns false if there is none.
  bool receive_ring(uint64_t token);
  /// Passes `handler` this receiver's packets of each batch. Returns the number of batches that are lost.
  ///
  /// Once a batch was overwritten, all but the recent ones are dropped too. An overloaded receiver thus loses one long
  /// range of the log, instead of a part of every frame.
  size_t read_batches(const RingNotice& notice, const DatagramHandler& handler);
  /// Call when no further batches are expected.
  void release_pages() {
    if (ring_) ring_->release_pages();
  }
  /// Set while `handler` runs.
  std::optional<TimePoint> get_arrival_time() const { return arrival_time_; }

 private:
  bool read_batch(const RingBatch& batch, const DatagramHandler& handler);

  DescriptorMailbox mailbox_;
  std::unique_ptr<PacketRing> ring_;
  bool is_overrun_ = false;
  std::optional<TimePoint> arrival_time_;
  /// Packets are opened from a private copy, because AES-GCM is insecure if its input changes while it is read.
  Bytes packets_;
};

}  // namespace treecast
