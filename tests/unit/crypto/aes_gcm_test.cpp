#include "crypto/aes_gcm.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

namespace treecast {
namespace {

using Nonce = std::array<uint8_t, kGcmNonceSize>;
using Tag = std::array<uint8_t, kGcmTagSize>;

/// Splits `input` into one to four pieces, which may be empty.
std::vector<GcmPiece> generate_pieces(ByteView input, uint8_t* output) {
  std::vector<GcmPiece> pieces;
  for (int split_count = *rc::gen::inRange(0, 4); split_count > 0; --split_count) {
    const size_t size = *rc::gen::inRange<size_t>(0, input.size() + 1);
    pieces.push_back({input.first(size), output});
    input = input.subspan(size);
    output += size;
  }
  pieces.push_back({input, output});
  return pieces;
}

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
    Bytes ciphertext(plaintext.size());
    Tag tag{};
    encryptor.encrypt({nonce, associated_data, generate_pieces(plaintext, ciphertext.data())}, tag);
    Bytes in_place = ciphertext;
    RC_ASSERT(decryptor.decrypt({nonce, associated_data, generate_pieces(in_place, in_place.data())}, tag));
    RC_ASSERT(in_place == plaintext);
    Bytes output(plaintext.size());
    RC_ASSERT(decryptor.decrypt({nonce, associated_data, generate_pieces(ciphertext, output.data())}, tag));
    RC_ASSERT(output == plaintext);
    tag.back() ^= 1;
    RC_ASSERT(!decryptor.decrypt({nonce, associated_data, generate_pieces(ciphertext, output.data())}, tag));
  };
  AesGcm selected(key);
  OpensslAesGcm portable(key);
  check_round_trip(selected, portable);
  check_round_trip(portable, selected);
}

}  // namespace
}  // namespace treecast
