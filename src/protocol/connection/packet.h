#pragma once

// The packets of a datagram connection. Each direction is one byte stream, in which a record is its message size and
// its payload size (4 bytes each), the message and the payload.

#include <optional>

#include "base/payload.h"
#include "wire/connection_signal.h"

namespace treecast {

/// Counts the packets of one direction from 0. A retransmission has a new number.
using PacketNumber = uint64_t;

constexpr size_t kRecordHeaderSize = 8;
constexpr uint32_t kPacketHeaderSize = 13;
/// The header and the authentication tag.
constexpr uint32_t kPacketOverhead = kPacketHeaderSize + 16;
/// The limits of one GSO batch.
constexpr uint32_t kMaxBatchPacketCount = 64;
constexpr uint32_t kMaxBatchByteCount = 65'000;
/// Each end may send this much of the stream before it has a Feedback::stream_limit.
constexpr uint64_t kInitialReceiveWindow = 8 * kMiB;

/// Returns the value nearest to `reference` whose low 32 bits are `truncated`.
constexpr uint64_t expand_truncated(uint32_t truncated, uint64_t reference) {
  const int64_t distance = static_cast<int32_t>(truncated - static_cast<uint32_t>(reference));
  return static_cast<int64_t>(reference) + distance < 0 ? truncated : reference + distance;
}

struct PacketHeader {
  ConnectionId connection_id = 0;  ///< The recipient's.
  PacketNumber number = 0;
  uint32_t stream_offset = 0;  ///< The low 32 bits.
  bool requests_feedback = false;
};

/// Acknowledges packets, and grants credit.
struct Feedback {
  RangeSet packet_numbers;       ///< Those that arrived since a few feedbacks ago.
  uint32_t arrival_time_us = 0;  ///< Of the highest of them, on the recipient's clock, modulo 2^32.
  uint64_t delay_us = 0;         ///< Since then.
  uint64_t received_end = 0;     ///< The stream has no gap below this offset.
  uint64_t stream_limit = 0;     ///< The peer must not send bytes at or above this offset.

  void visit_fields(auto& visit) {
    visit(packet_numbers, Fixed{arrival_time_us}, delay_us, received_end, stream_limit);
  }
};

/// Consecutive bytes of the stream. `data` is empty for a virtual payload, and has no owner if it is valid only
/// during a call.
struct StreamPiece {
  uint64_t size = 0;
  SharedBytes data;

  bool is_virtual() const { return data.bytes.empty(); }
  StreamPiece slice(Range range) const { return {range.size(), is_virtual() ? SharedBytes{} : data.slice(range)}; }
};

/// Consecutive packets that carry consecutive bytes of the stream.
struct ConnectionPackets {
  PacketHeader header;  ///< Of the first packet, except that requests_feedback is that of the last.
  uint32_t count = 1;
  uint32_t segment_size = 0;  ///< The stream bytes in each packet but the last.
  uint32_t stream_size = 0;
  std::vector<StreamPiece> pieces;
  std::optional<Feedback> feedback;  ///< Requires count == 1.
  uint32_t padding_size = 0;         ///< Of an MTU probe, which carries nothing else.

  /// The size of all datagrams, without IP and UDP headers.
  uint32_t compute_datagram_size() const;
  ConnectionPackets slice(uint32_t first_index, uint32_t packet_count) const;
};

/// The bytes that `feedback` adds to a packet.
uint32_t compute_feedback_size(const Feedback& feedback);

}  // namespace treecast
