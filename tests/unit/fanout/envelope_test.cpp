#include "fanout/envelope.h"

#include <gtest/gtest.h>

#include "net/udp_socket.h"

namespace treecast {
namespace {

bool is_decodable(const Envelope& envelope, ptrdiff_t payload_size) {
  Bytes datagram;
  encode_envelope(envelope, datagram);
  datagram.resize(datagram.size() + payload_size);
  return decode_envelope(datagram).has_value();
}

TEST(Envelope, BatchHasOneTo64Packets) {
  EXPECT_TRUE(is_decodable(EndpointData{.segment_size = 10}, 1));
  EXPECT_TRUE(is_decodable(EndpointData{.segment_size = 10}, 640));
  EXPECT_FALSE(is_decodable(EndpointData{.segment_size = 10}, 641));
  EXPECT_FALSE(is_decodable(EndpointData{.segment_size = 10}, 0));
  EXPECT_FALSE(is_decodable(EndpointData{.segment_size = 0}, 10));
  EXPECT_FALSE(is_decodable(EndpointData{.segment_size = ~0U}, 10));
}

TEST(Envelope, FragmentLiesInsideItsBatch) {
  const ForestData header{.segment_size = 10, .batch_size = 100, .fragment_offset = 90};
  EXPECT_TRUE(is_decodable(header, 10));
  EXPECT_FALSE(is_decodable(header, 11));
  EXPECT_FALSE(is_decodable(ForestData{.origin_time_ns = ~0UL, .segment_size = 1, .batch_size = 1}, 1));
}

TEST(Envelope, PacketMaskLiesInsideItsBatch) {
  EXPECT_TRUE(is_decodable(RingNotice{1, {{.size = 21, .segment_size = 10, .packet_mask = 0b101}}}, 0));
  EXPECT_FALSE(is_decodable(RingNotice{1, {{.size = 20, .segment_size = 10, .packet_mask = 0b101}}}, 0));
  EXPECT_FALSE(is_decodable(RingNotice{1, {{.size = 20, .segment_size = 10}}}, 0));
  EXPECT_FALSE(is_decodable(RingNotice{1, {{.size = 70'000, .segment_size = 10'000, .packet_mask = 1}}}, 0));
}

TEST(Envelope, ControlMessageHasExactSize) {
  for (const ptrdiff_t extra_size : {-1, 0, 1}) {
    EXPECT_EQ(is_decodable(FanoutHello{.groups = {1, 2}}, extra_size), extra_size == 0);
  }
}

TEST(Envelope, LargestBatchFitsInOneDatagram) {
  Bytes header;
  encode_envelope(EndpointData{.peer = {.port = 65'535}, .segment_size = kMaxEnvelopePayloadSize}, header);
  EXPECT_LE(header.size() + kMaxEnvelopePayloadSize, kMaxBatchSize);
}

}  // namespace
}  // namespace treecast
