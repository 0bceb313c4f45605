#include "protocol/connection/packet.h"

namespace treecast {

uint32_t ConnectionPackets::compute_datagram_size() const {
  return count * kPacketOverhead + stream_size + padding_size + (feedback ? compute_feedback_size(*feedback) : 0);
}

ConnectionPackets ConnectionPackets::slice(uint32_t first_index, uint32_t packet_count) const {
  if (packet_count == count) return *this;
  const uint32_t end_index = first_index + packet_count;
  const Range range{uint64_t{first_index} * segment_size, std::min(end_index * segment_size, stream_size)};
  ConnectionPackets result{header, packet_count, segment_size, static_cast<uint32_t>(range.size())};
  result.header.number += first_index;
  result.header.stream_offset += range.begin;
  result.header.requests_feedback &= end_index == count;
  uint64_t begin = 0;
  for (const StreamPiece& piece : pieces) {
    const Range overlap = range.intersect({begin, begin + piece.size});
    if (!overlap.empty()) result.pieces.push_back(piece.slice({overlap.begin - begin, overlap.end - begin}));
    begin += piece.size;
  }
  return result;
}

uint32_t compute_feedback_size(const Feedback& feedback) {
  thread_local Bytes encoding;
  encoding.clear();
  Encoder{encoding}(feedback);
  return encoding.size();
}

}  // namespace treecast
