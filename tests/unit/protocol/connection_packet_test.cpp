#include <gtest/gtest.h>

#include <numeric>

#include "protocol/connection/arrival_history.h"
#include "protocol/connection/packet_sealer.h"
#include "protocol/connection/receive_stream.h"

namespace treecast {
namespace {

const SessionSecrets kClientSecrets{{1}, {2}};
const SessionSecrets kServerSecrets{{2}, {1}};

StreamPiece borrow_piece(ByteView bytes) { return {bytes.size(), {nullptr, bytes}}; }

Bytes seal_packets(const ConnectionPackets& packets) {
  Bytes datagrams(packets.compute_datagram_size());
  PacketSealer(kClientSecrets).seal_packets(packets, datagrams);
  return datagrams;
}

Bytes encode_record(uint32_t message_size, uint32_t payload_size) {
  Bytes bytes(kRecordHeaderSize + message_size + payload_size);
  std::iota(bytes.begin(), bytes.end(), 0);
  store_little_endian(message_size, bytes.data());
  store_little_endian(payload_size, &bytes[4]);
  return bytes;
}

TEST(PacketSealer, CutsPiecesIntoPacketsWhoseNumbersAndOffsetsWrap) {
  const Bytes bytes = encode_record(0, 17);
  const StreamPiece piece = borrow_piece(bytes);
  PacketSealer receiver(kServerSecrets);
  ConnectionPackets opened;
  Bytes earlier = seal_packets({{7, 0xffff'0000}});
  ASSERT_EQ(receiver.open_packet(parse_sealed_packet(earlier).value(), {}, opened), PacketStatus::kOk);

  Bytes datagrams =
      seal_packets({{7, 0xffff'ffff, 0xffff'fffe, true}, 3, 10, 25, {piece.slice({0, 13}), piece.slice({13, 25})}});
  Bytes plaintext(bytes.size());
  for (uint32_t index = 0; index < 3; ++index) {
    const size_t size = index == 2 ? 5 : 10;
    const auto datagram = MutableByteView(datagrams).subspan(index * (10 + kPacketOverhead), size + kPacketOverhead);
    const auto target = MutableByteView(plaintext).subspan(index * 10, size);
    ASSERT_EQ(receiver.open_packet(parse_sealed_packet(datagram).value(), target, opened), PacketStatus::kOk);
    EXPECT_EQ(opened.header.number, uint64_t{0xffff'ffff} + index);
    EXPECT_EQ(opened.header.stream_offset, 0xffff'fffe + 10 * index);
    EXPECT_EQ(opened.header.requests_feedback, index == 2);
  }
  EXPECT_EQ(plaintext, bytes);
}

TEST(PacketSealer, RejectsEveryChangedBitAndAReflectedPacket) {
  const Bytes bytes = encode_record(1, 1);
  const Bytes original = seal_packets({{7, 3, 5}, 1, 100, 10, {borrow_piece(bytes)}, Feedback{{{1, 4}}, 1, 2, 3, 4}});
  ConnectionPackets opened;
  const auto open_packet = [&](Bytes& datagram, const SessionSecrets& secrets) {
    const std::optional<SealedPacket> packet = parse_sealed_packet(datagram);
    return packet && PacketSealer(secrets).open_packet(*packet, {}, opened) == PacketStatus::kOk;
  };
  Bytes datagram;
  for (size_t bit = 0; bit < 8 * original.size(); ++bit) {
    datagram = original;
    datagram[bit / 8] ^= 1 << (bit % 8);
    ASSERT_FALSE(open_packet(datagram, kServerSecrets)) << bit;
  }
  EXPECT_FALSE(open_packet(datagram = original, kClientSecrets));
  ASSERT_TRUE(open_packet(datagram = original, kServerSecrets));
  EXPECT_EQ(opened.feedback.value().packet_numbers, (RangeSet{{1, 4}}));
  EXPECT_TRUE(std::ranges::equal(opened.pieces.at(0).data.bytes, bytes));
}

TEST(ReceiveStream, OffersOnlyMissingPayloadBytesToUnauthenticatedPackets) {
  const Bytes bytes = encode_record(2, 90);
  ReceiveStream stream;
  EXPECT_TRUE(stream.find_buffer({50, 60}).empty());
  stream.write_piece(0, borrow_piece(bytes).slice({0, 9}));
  stream.write_piece(20, borrow_piece(bytes).slice({20, 30}));
  for (const Range range : {Range{9, 15}, {15, 21}, {29, 40}, {90, 101}})
    EXPECT_TRUE(stream.find_buffer(range).empty());
  const MutableByteView buffer = stream.find_buffer({30, 100});
  ASSERT_EQ(buffer.size(), 70);
  std::ranges::fill(buffer, 0xff);  // The result of a forged packet.

  stream.write_piece(0, borrow_piece(bytes));
  const Record record = stream.take_record().value();
  EXPECT_TRUE(std::ranges::equal(record.payload.pieces.at(0).bytes, ByteView(bytes).subspan(10)));
  EXPECT_EQ(&record.payload.pieces[0].bytes[20], buffer.data());
}

TEST(ReceiveStream, RejectsAnOversizedRecord) {
  for (const Bytes& bytes :
       {encode_record(kMaxRecordMessageSize + 1, 0), encode_record(0, kMaxRecordPayloadSize + 1)}) {
    ReceiveStream stream;
    stream.write_piece(0, borrow_piece(bytes));
    EXPECT_TRUE(stream.is_malformed());
    EXPECT_FALSE(stream.take_record());
  }
}

TEST(ReceiveStream, BoundsItsWindowAndItsFragments) {
  const Bytes byte(1);
  ReceiveStream stream;
  EXPECT_FALSE(stream.can_accept(Range::from_value(kInitialReceiveWindow)));
  uint64_t offset = 100;
  for (; stream.can_accept(Range::from_value(offset)); offset += 2) stream.write_piece(offset, borrow_piece(byte));
  EXPECT_LT(offset, kInitialReceiveWindow / 100);
  EXPECT_TRUE(stream.can_accept({0, 100}));
}

TEST(ArrivalHistory, ReportsEveryPacketInFeedbacksThatFitTheSmallestPacket) {
  ArrivalHistory history;
  RangeSet arrived;
  RangeSet reported;
  const auto send_feedback = [&] {
    const Feedback feedback = history.create_feedback({});
    EXPECT_LE(compute_feedback_size(feedback) + kPacketOverhead + 48, 576);
    reported.insert_all(feedback.packet_numbers);
    history.mark_feedback_sent();
  };
  for (PacketNumber number = 0; number < 1'000'000'000; number += 200'000) {
    history.record_packets({{1, number}, 200}, {});
    arrived.insert({number, number + 200});
    if (history.is_feedback_full()) send_feedback();
  }
  send_feedback();
  EXPECT_EQ(reported, arrived);
  EXPECT_TRUE(history.is_duplicate({{1, 0}}));
  EXPECT_FALSE(history.is_duplicate({{1, 999'000'500}}));
}

}  // namespace
}  // namespace treecast
