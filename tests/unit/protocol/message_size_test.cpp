#include "../wire/unknown_fields.h"
#include "protocol/transfer_context.h"

namespace treecast {
namespace {

size_t compute_ipv6_packet_size(MessageBody body) {
  return encode_tagged(Message{std::move(body), 1, kMaxMemberCount}).size() + kDatagramOverhead +
         Address{}.get_header_size();
}

TEST(MessageSizeTest, ScalarFieldsOfATerabyteLogLeaveTheListCapacity) {
  Report report;
  FieldFiller{uint64_t{1} << 40}(report);
  report.summary = {};
  EXPECT_LE(compute_ipv6_packet_size(report) + compute_list_capacity(1280), 1280U);
}

TEST(MessageSizeTest, PaddedProbeHasItsPacketSize) {
  for (const uint32_t size : {kMinPacketSize, 1280U, kStandardPacketSize, 9000U, kMaxPacketSize}) {
    EXPECT_EQ(compute_ipv6_packet_size(pad_probe(MtuProbe{.packet_size = size}, 1, kMaxMemberCount, {})), size);
  }
}

}  // namespace
}  // namespace treecast
