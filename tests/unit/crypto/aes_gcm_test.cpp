#include "crypto/aes_gcm.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

namespace treecast {
namespace {

using Nonce = std::array<uint8_t, kGcmNonceSize>;
using Tag = std::array<uint8_t, kGcmTagSize>;

TEST(AesGcm, MatchesTheStandardVectorOfZeros) {
  const Nonce nonce{};
  Bytes payload(16);
  Tag tag{};
  AesGcm(AesKey{}).encrypt({nonce, {}, payload, tag});
  EXPECT_EQ(fmt::format("{:02x} {:02x}", fmt::join(payload, ""), fmt::join(tag, "")),
            "cea7403d4d606b6e074ec5d3baf39d18 d0d1c8a799996bf0265b98b5d48ab919");
}

RC_GTEST_PROP(AesGcm, InteroperatesWithOpenssl, (const AesKey& key, const Nonce& nonce, const Bytes& associated_data)) {
  Bytes plaintext(*rc::gen::inRange(0, *rc::gen::element(100, 65'001)));
  std::iota(plaintext.begin(), plaintext.end(), 0);
  const auto check_round_trip = [&](auto& encryptor, auto& decryptor) {
    Bytes payload = plaintext;
    Tag tag{};
    const GcmMessage message{nonce, associated_data, payload, tag};
    encryptor.encrypt(message);
    RC_ASSERT(decryptor.decrypt(message));
    RC_ASSERT(payload == plaintext);
    encryptor.encrypt(message);
    tag.back() ^= 1;
    RC_ASSERT(!decryptor.decrypt(message));
  };
  AesGcm selected(key);
  OpensslAesGcm portable(key);
  check_round_trip(selected, portable);
  check_round_trip(portable, selected);
}

}  // namespace
}  // namespace treecast
