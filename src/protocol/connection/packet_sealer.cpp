#include "protocol/connection/packet_sealer.h"

namespace treecast {
namespace {

constexpr uint8_t kPacketType = 64;
constexpr uint8_t kRequestsFeedbackFlag = 1;
constexpr uint8_t kFeedbackFlag = 2;
constexpr uint8_t kPaddingFlag = 4;
constexpr uint8_t kFlagMask = kRequestsFeedbackFlag | kFeedbackFlag | kPaddingFlag;

constexpr size_t kConnectionIdOffset = 1;
constexpr size_t kNumberOffset = 5;
constexpr size_t kStreamOffsetOffset = 9;

static_assert(kPacketOverhead == kPacketHeaderSize + kGcmTagSize);

}  // namespace

std::optional<SealedPacket> parse_sealed_packet(MutableByteView datagram) {
  if (datagram.size() < kPacketOverhead || (datagram[0] & ~kFlagMask) != kPacketType) return std::nullopt;
  const PacketHeader header{load_little_endian<uint32_t>(&datagram[kConnectionIdOffset]),
                            load_little_endian<uint32_t>(&datagram[kNumberOffset]),
                            load_little_endian<uint32_t>(&datagram[kStreamOffsetOffset]),
                            (datagram[0] & kRequestsFeedbackFlag) != 0};
  return SealedPacket{header, (datagram[0] & kFeedbackFlag) != 0, (datagram[0] & kPaddingFlag) != 0, datagram};
}

void PacketSealer::seal_packets(const ConnectionPackets& packets, MutableByteView output) {
  const PacketHeader& header = packets.header;
  prefix_.assign(packets.padding_size, 0);
  if (packets.feedback) Encoder{prefix_}(*packets.feedback);
  const uint8_t type = kPacketType | (packets.feedback ? kFeedbackFlag : 0) | (packets.padding_size ? kPaddingFlag : 0);
  auto next_piece = packets.pieces.begin();
  ByteView source = prefix_;
  for (uint32_t index = 0; index < packets.count; ++index) {
    const bool is_last = index + 1 == packets.count;
    const MutableByteView datagram = is_last ? output : output.first(packets.segment_size + kPacketOverhead);
    output = output.subspan(datagram.size());
    datagram[0] = type | (is_last && header.requests_feedback ? kRequestsFeedbackFlag : 0);
    store_little_endian(header.connection_id, &datagram[kConnectionIdOffset]);
    store_little_endian<uint32_t>(header.number + index, &datagram[kNumberOffset]);
    store_little_endian(header.stream_offset + index * packets.segment_size, &datagram[kStreamOffsetOffset]);

    pieces_.clear();
    for (auto target = datagram.subspan(kPacketHeaderSize, datagram.size() - kPacketOverhead); !target.empty();) {
      if (source.empty()) source = (next_piece++)->data.bytes;
      const size_t size = std::min(source.size(), target.size());
      pieces_.push_back({source.first(size), target.data()});
      source = source.subspan(size);
      target = target.subspan(size);
    }
    send_cipher_.seal(header.number + index, datagram.first(kPacketHeaderSize), pieces_, datagram.last<kGcmTagSize>());
  }
}

PacketStatus PacketSealer::open_packet(const SealedPacket& packet, MutableByteView target, ConnectionPackets& output) {
  const MutableByteView datagram = packet.datagram;
  const MutableByteView ciphertext = datagram.subspan(kPacketHeaderSize, datagram.size() - kPacketOverhead);
  if (target.empty()) target = ciphertext;
  const PacketNumber number = expand_truncated(packet.header.number, highest_number_);
  const GcmPiece piece{ciphertext, target.data()};
  if (!receive_cipher_.open(number, datagram.first(kPacketHeaderSize), {&piece, 1}, datagram.last<kGcmTagSize>())) {
    return PacketStatus::kAuthenticationFailed;
  }
  highest_number_ = std::max(highest_number_, number);

  ByteView stream_bytes = packet.is_padding ? ByteView() : target;
  output.feedback.reset();
  if (packet.has_feedback) {
    Decoder decoder(stream_bytes);
    decoder(output.feedback.emplace());
    if (!decoder.is_valid()) return PacketStatus::kMalformed;
    stream_bytes = decoder.get_remaining();
  }
  output.header = packet.header;
  output.header.number = number;
  output.count = 1;
  output.segment_size = output.stream_size = stream_bytes.size();
  output.padding_size = packet.is_padding ? target.size() : 0;
  output.pieces.clear();
  if (!stream_bytes.empty()) output.pieces.push_back({stream_bytes.size(), {nullptr, stream_bytes}});
  return PacketStatus::kOk;
}

}  // namespace treecast
