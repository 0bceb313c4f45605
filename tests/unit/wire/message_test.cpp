#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "crypto/datagram.h"
#include "wire/message.h"

namespace treecast {
namespace {

Announcement create_announcement() { return {.transfer = {.name = "genome", .version = "v1"}, .run_size = 1000}; }

TEST(MessageTest, EncodingIsStable) {
  EXPECT_EQ(
      encode_tagged(Message{Probe{0x0102, true}, 7, 300}),
      (Bytes{0x0a, 13, 0x1a, 11, 0x09, 2, 1, 0, 0, 0, 0, 0, 0, 0x10, 1, 0x11, 7, 0, 0, 0, 0, 0, 0, 0, 0x18, 0xac, 2}));
}

RC_GTEST_PROP(MessageTest, OnlyTheWholeEncodingDecodes,
              (uint64_t durable_end, uint16_t member, const std::string& detail)) {
  const Summary summary{.claims = {{{{member, member + 2U}}, durable_end}}, .faults = {{.detail = detail}}};
  Bytes bytes = encode_tagged(Message{Report{.summary = summary}});
  const Summary decoded = std::get<Report>(decode_tagged<Message>(bytes).value().body).summary;
  RC_ASSERT(decoded.claims.at(0).members == summary.claims[0].members);
  RC_ASSERT(decoded.claims.at(0).durable_end == durable_end);
  RC_ASSERT(decoded.faults.at(0).detail == detail);
  RC_ASSERT(!decode_data_header(bytes));
  for (size_t size = 0; size < bytes.size(); ++size) RC_ASSERT(!decode_tagged<Message>(ByteView(bytes).first(size)));
  bytes.push_back(0);
  RC_ASSERT(!decode_tagged<Message>(bytes));
}

// Equals PACKET_PAYLOAD_BYTES in tools/testbed/spec.py, from which the benchmarks compute the cost of headers.
TEST(DataHeaderTest, StandardIpv4PacketHasTheDocumentedPayloadSize) {
  EXPECT_EQ(compute_payload_size(1500, 28), 1428U);
}

RC_GTEST_PROP(DataHeaderTest, RoundTripsEveryValidOffset,
              (bool is_from_group, uint8_t tag, Timestamp timestamp, Offset offset)) {
  const DataHeader header{is_from_group, static_cast<uint8_t>(tag % kPathTagCount), ~timestamp, timestamp, offset};
  std::array<uint8_t, kDataHeaderSize> bytes{};
  encode_data_header(header, bytes);
  RC_ASSERT(!decode_data_header(ByteView(bytes).first(kDataHeaderSize - 1)));
  const std::optional<DataHeader> decoded = decode_data_header(bytes);
  RC_ASSERT(decoded.has_value() == (offset < kMaxOffset));
  const auto to_tuple = [](const DataHeader& value) {
    return std::tuple(value.is_from_group, value.path_tag, value.transfer_tag, value.timestamp, value.offset);
  };
  if (decoded) RC_ASSERT(to_tuple(*decoded) == to_tuple(header));
}

size_t compute_largest_offer_size(size_t label_size, size_t member_name_size) {
  const std::string label(label_size, 'a');
  const Address address = Address::parse_ip("127.0.0.1", 65535).value();
  const Announcement announcement{
      .transfer = {.id = 1, .name = label, .version = label, .log_begin = 1U << 30U},
      .generation = uint64_t{1} << 62U,
      .sender_address = address,
      .group = {.address = address, .ttl = 255},
      .max_packet_size = kMaxPacketSize,
      .run_size = kMaxPacketSize,
      .min_rate = kUnlimitedRate,
      .rate_window_ms = 1U << 31U,
      .binding = Signed<LabelBinding>::create({1, BindingState::kCommitted, uint64_t{1} << 62U, Digest{1}, {1, 1}},
                                              Signer(SigningSeed{1})),
      .roster = {Digest{1}, kMaxEncodedRosterSize}};
  const Offer offer{Signed<Announcement>::create(announcement, Signer({})), 1'000'000,
                    NameHash::compute(std::string(member_name_size, 'a'))};
  return encode_tagged(Message{offer, 1, kSenderIndex}).size() + kDatagramOverhead + address.get_header_size();
}

// Only an IPv4 path can be this small: every IPv6 path carries 1,280 bytes.
TEST(MessageTest, OfferFitsSmallPackets) {
  EXPECT_LE(compute_largest_offer_size(48, kMaxMemberNameSize), kMinPacketSize);
  EXPECT_LE(compute_largest_offer_size(kMaxLabelSize, kMaxMemberNameSize), 640);
}

TEST(AnnouncementTest, LabelsAreSafeFileNames) {
  for (const char* label : {"a", "2027-01-08T04:00:00+01", "v1.2_3"}) EXPECT_TRUE(is_valid_label(label)) << label;
  for (const char* label : {"", "..", ".a", "-a", "a/b", "a b", "a\n"}) EXPECT_FALSE(is_valid_label(label)) << label;
  EXPECT_TRUE(is_valid_label(std::string(kMaxLabelSize, 'a')));
  EXPECT_FALSE(is_valid_label(std::string(kMaxLabelSize + 1, 'a')));
}

TEST(AnnouncementTest, OutOfRangeFieldsAreInvalid) {
  EXPECT_TRUE(create_announcement().is_valid());
  std::vector<Announcement> invalid(6, create_announcement());
  invalid[0].run_size = 0;
  invalid[1].plan.stripe_count = 0;
  invalid[2].plan.stripe_count = kMaxStripeCount + 1;
  invalid[3].transfer.version = "";
  invalid[4].max_packet_size = kMinPacketSize - 1;
  invalid[5].max_rate = {};
  EXPECT_THAT(invalid, testing::Each(testing::Property(&Announcement::is_valid, false)));
}

TEST(AnnouncementTest, SignatureBindsTheValueAndTheKey) {
  const Signer signer(SigningSeed{1});
  const Verifier verifier({signer.get_public_key()});
  auto announcement = Signed<Announcement>::create(create_announcement(), signer);
  EXPECT_TRUE(announcement.verify(verifier));
  EXPECT_FALSE(announcement.verify(Verifier({Signer(SigningSeed{2}).get_public_key()})));
  announcement.value.phase = TransferPhase::kConcluded;
  announcement.bytes = encode_tagged(announcement.value);
  EXPECT_FALSE(announcement.verify(verifier));
}

}  // namespace
}  // namespace treecast
