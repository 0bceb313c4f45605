#include <boost/mp11/algorithm.hpp>

#include "unknown_fields.h"
#include "wire/message.h"
#include "wire/version1.h"

namespace treecast {
namespace {

const Signer kSigner(SigningSeed{1});
const Verifier kVerifier({kSigner.get_public_key()});

template <typename T>
T forward_record(const T& record) {
  return decode_tagged<T>(encode_tagged(record)).value();
}

template <typename T>
void expect_signature_survives_forwarding() {
  Signed<T> sent;
  FieldFiller{}(sent);
  sent.bytes = UnknownFieldInserter::insert_fields<T>(sent.bytes);
  sent.signature = kSigner.sign(T::kSignatureContext, sent.bytes);
  const Signed<T> forwarded = forward_record(forward_record(sent));
  EXPECT_TRUE(forwarded.verify(kVerifier));
  EXPECT_EQ(encode_tagged(forwarded.value), encode_tagged(sent.value));
}

TEST(EvolutionTest, EveryMessageSkipsUnknownFields) {
  boost::mp11::mp_for_each<MessageBody>([](auto body) { expect_unknown_fields_skipped(Message{std::move(body)}); });
}

TEST(EvolutionTest, ForwardedSignatureCoversUnknownFields) {
  expect_signature_survives_forwarding<Announcement>();
  expect_signature_survives_forwarding<Notice>();
  expect_signature_survives_forwarding<LabelBinding>();
}

TEST(EvolutionTest, ForwardedVersion1SignatureVerifies) {
  const Bytes bytes = encode(version1::Announcement{.transfer = {.name = "genome"}, .generation = 7});
  const auto forwarded = forward_record(Signed<Announcement>{
      .bytes = bytes, .signature = kSigner.sign("treecast announcement 1", bytes), .format = SignedFormat::kVersion1});
  EXPECT_TRUE(forwarded.verify(kVerifier));
  EXPECT_EQ(forwarded.value.transfer.name, "genome");
  EXPECT_EQ(forwarded.value.generation, 7U);
}

TEST(EvolutionTest, UnknownMessageTypeOrPhaseIsUnsupported) {
  Message message;
  EXPECT_EQ(decode_tagged(Bytes{0x0a, 3, 0xc2, 0x3e, 0}, message), DecodeStatus::kUnsupported);
  const Offer offer{Signed<Announcement>::create({.phase = TransferPhase{100}}, kSigner)};
  EXPECT_EQ(decode_tagged(encode_tagged(Message{offer}), message), DecodeStatus::kUnsupported);
}

TEST(EvolutionTest, UnknownReasonOrConditionKeepsTheClaims) {
  const Summary summary = forward_record(Summary{.claims = {{.durable_end = 9}},
                                                 .faults = {{.reason = EjectionReason{100}}},
                                                 .conditions = {{.condition = Condition{100}}}});
  EXPECT_EQ(summary.claims.at(0).durable_end, 9U);
  EXPECT_EQ(to_string(summary.faults.at(0).reason), "unknown");
  EXPECT_EQ(to_string(summary.conditions.at(0).condition), "unknown");
}

}  // namespace
}  // namespace treecast
