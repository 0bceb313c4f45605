#pragma once

#include "sim/core/network.h"
#include "wire/pull_records.h"

namespace treecast::sim {

/// The log offsets of the payloads of the records that start in `transmission`.
inline RangeSet find_record_ranges(const Transmission& transmission) {
  RangeSet ranges;
  const auto* packets = std::get_if<ConnectionPackets>(&transmission.content);
  if (packets == nullptr) return ranges;
  for (const StreamPiece& piece : packets->pieces) {
    const ByteView bytes = piece.data.bytes;
    if (bytes.size() <= kRecordHeaderSize ||
        load_little_endian<uint32_t>(bytes.data()) != bytes.size() - kRecordHeaderSize)
      continue;
    if (const std::optional<PullReply> reply = decode_tagged<PullReply>(bytes.subspan(kRecordHeaderSize)))
      ranges.insert({reply->offset, reply->offset + load_little_endian<uint32_t>(&bytes[sizeof(uint32_t)])});
  }
  return ranges;
}

}  // namespace treecast::sim
