#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/range_set.h"
#include "crypto/datagram.h"

namespace treecast {

/// The transmitting node's monotonic clock in microseconds, modulo 2^32. Strictly increasing on each binding, so it
/// is also the binding's sequence number.
using Timestamp = uint32_t;

/// The payload that a binding or group source sent before a batch, in units of kPathCountUnit, modulo 2^16.
using PathCount = uint16_t;
constexpr uint64_t kPathCountUnit = 256;
constexpr PathCount to_path_count(uint64_t byte_count) { return static_cast<PathCount>(byte_count / kPathCountUnit); }
constexpr uint64_t subtract_path_counts(PathCount later, PathCount earlier) {
  return static_cast<PathCount>(later - earlier) * kPathCountUnit;
}

constexpr uint32_t kDataHeaderSize = 19;
/// Data packets have a short header: a heartbeat or beacon has made their session known.
constexpr uint32_t kDataPacketOverhead = kShortDatagramOverhead + kDataHeaderSize;
constexpr uint8_t kPathTagCount = 64;

/// Precedes the log bytes in the plaintext of a data packet.
struct DataHeader {
  bool is_from_group = false;
  uint8_t path_tag = 0;       ///< Below kPathTagCount. Names the binding or the group source that sent the packet.
  uint32_t transfer_tag = 0;  ///< See Announcement::get_data_tag().
  Timestamp timestamp = 0;
  Offset offset = 0;
  PathCount path_count = 0;

  bool operator==(const DataHeader&) const = default;
};

void encode_data_header(const DataHeader& header, std::span<uint8_t, kDataHeaderSize> output);
/// Returns nullopt if `plaintext` is not a data packet; it may then be a control message.
[[nodiscard]] std::optional<DataHeader> decode_data_header(ByteView plaintext);

/// Log bytes in an IP packet of `packet_size` bytes, of which the IP and UDP headers take `ip_header_size`.
constexpr uint32_t compute_payload_size(uint32_t packet_size, uint32_t ip_header_size) {
  return packet_size - ip_header_size - kDataPacketOverhead;
}

/// Log bytes in the largest GSO batch of full packets: at most 64 segments and 65,000 bytes.
constexpr uint32_t compute_run_size(uint32_t packet_size, uint32_t ip_header_size) {
  return std::clamp(65'000 / (packet_size - ip_header_size), 1U, 64U) *
         compute_payload_size(packet_size, ip_header_size);
}

}  // namespace treecast
