#pragma once

#include <memory>

#include "fanout/daemon/link_tree.h"
#include "fanout/envelope.h"

namespace treecast {

/// A subset of a batch: bit i stands for packet i.
using PacketMask = uint64_t;

/// Returns the mask of the first `count` <= 64 packets.
constexpr PacketMask make_prefix_mask(uint32_t count) {
  return count < 64 ? (PacketMask{1} << count) - 1 : ~PacketMask{0};
}

/// Where a batch comes from and goes to.
struct BatchRoute {
  FanoutScope scope = FanoutScope::kUnicast;
  TransferId group = 0;
  Address source;
  NodeIndex origin_node = 0;
  Address destination;  ///< For kUnicast: the endpoint's socket.
  NodeIndex destination_node = 0;
};

/// Up to 64 packets, stored once and shared by all their recipients.
struct PacketBatch {
  BatchRoute route;
  uint32_t segment_size = 0;
  Bytes packets;
  /// Packets that the forest lost. They cross the links like the others, but are never delivered.
  PacketMask missing_mask = 0;
  /// If set, the links' random decisions depend on this value instead of on earlier batches.
  std::optional<uint64_t> seed;
  /// When the forest would have released the batch if no daemon had slept. Unset for a batch from a local endpoint.
  std::optional<TimePoint> release_time;
  /// Of the latest copy in the daemon's PacketRing. Used on the event loop only.
  mutable std::optional<uint64_t> ring_position;

  uint32_t get_packet_count() const { return (packets.size() + segment_size - 1) / segment_size; }
  ByteView get_packets(size_t first_index, size_t count) const {
    const ByteView suffix = ByteView(packets).subspan(first_index * segment_size);
    return suffix.first(std::min(suffix.size(), count * segment_size));
  }
};

using SharedBatch = std::shared_ptr<const PacketBatch>;

}  // namespace treecast
