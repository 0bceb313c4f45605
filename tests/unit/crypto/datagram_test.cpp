#include "crypto/datagram.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/codec.h"

namespace treecast {
namespace {

constexpr ClusterKey kKey{1};
constexpr ClusterKey kOtherKey{2};

Bytes seal_text(DatagramSealer& sealer, std::string_view text, HeaderForm form = HeaderForm::kLong) {
  Bytes datagram(get_header_size(form) + text.size() + kDatagramTagSize);
  std::copy(text.begin(), text.end(), &datagram[get_header_size(form)]);
  sealer.seal(datagram, form);
  return datagram;
}

Bytes seal_in_new_session(const ClusterKey& key, std::string_view text = "plaintext") {
  DatagramSealer sealer(key);
  return seal_text(sealer, text);
}

OpenStatus open_copy(DatagramOpener& opener, Bytes datagram) { return opener.open(datagram).status; }

std::vector<ClusterKey> find_keys_with_equal_id() {
  std::map<uint16_t, ClusterKey> keys_by_id;
  for (uint32_t value = 0;; ++value) {
    ClusterKey key{};
    store_little_endian(value, key.data());
    const auto [position, is_new] = keys_by_id.emplace(load_little_endian<uint16_t>(&seal_in_new_session(key)[1]), key);
    if (!is_new) return {position->second, key};
  }
}

TEST(Datagram, OpensInPlace) {
  static_assert(kDatagramOverhead == 35);
  DatagramSealer sealer(kKey);
  DatagramOpener opener({kOtherKey, kKey});
  for (const size_t size : {0, 1, 15, 16, 1441, 65'000}) {
    const std::string text(size, 'x');
    Bytes datagram = seal_text(sealer, text);
    EXPECT_EQ(as_text(datagram).find("xxxxxxxx"), std::string_view::npos);
    const OpenResult result = opener.open(datagram);
    ASSERT_EQ(result.status, OpenStatus::kOk);
    EXPECT_EQ(result.key_index, 1U);
    EXPECT_EQ(result.plaintext.data(), &datagram[kDatagramHeaderSize]);
    EXPECT_EQ(as_text(result.plaintext), text);
  }
  EXPECT_EQ(opener.get_cached_session_count(), 1U);
}

TEST(Datagram, RejectsEveryBitFlipWithoutCachingTheSession) {
  const Bytes original = seal_in_new_session(kKey);
  DatagramOpener opener({kKey});
  for (const size_t cached_count : {0, 1}) {
    for (size_t bit = 0; bit < original.size() * 8; ++bit) {
      Bytes datagram = original;
      datagram[bit / 8] ^= 1 << (bit % 8);
      const OpenStatus version_failure = bit == 7 ? OpenStatus::kUnknownSession : OpenStatus::kUnknownVersion;
      const OpenStatus header_failure = bit < 8 ? version_failure : OpenStatus::kUnknownKey;
      EXPECT_EQ(open_copy(opener, datagram), bit < 24 ? header_failure : OpenStatus::kAuthenticationFailed) << bit;
    }
    EXPECT_EQ(opener.get_cached_session_count(), cached_count);
    EXPECT_EQ(open_copy(opener, original), OpenStatus::kOk);
  }
}

TEST(Datagram, RejectsEveryTruncation) {
  Bytes datagram = seal_in_new_session(kKey);
  DatagramOpener opener({kKey});
  while (!datagram.empty()) {
    datagram.pop_back();
    EXPECT_EQ(open_copy(opener, datagram),
              datagram.size() < kDatagramOverhead ? OpenStatus::kTruncated : OpenStatus::kAuthenticationFailed);
  }
}

TEST(Datagram, ReportsAnUnknownKey) {
  DatagramOpener opener({kOtherKey});
  EXPECT_EQ(open_copy(opener, seal_in_new_session(kKey)), OpenStatus::kUnknownKey);
}

TEST(Datagram, DistinguishesKeysWithEqualId) {
  const std::vector<ClusterKey> keys = find_keys_with_equal_id();
  DatagramOpener opener(keys);
  for (size_t index = 0; index < keys.size(); ++index) {
    Bytes datagram = seal_in_new_session(keys[index], "text");
    const OpenResult result = opener.open(datagram);
    EXPECT_EQ(as_text(result.plaintext), "text");
    EXPECT_EQ(result.key_index, index);
  }
}

TEST(Datagram, StartsANewSessionAtTheByteLimitAndNeverRepeatsANonce) {
  DatagramSealer sealer(kKey, 10 * kDatagramOverhead);
  DatagramOpener opener({kKey});
  std::set<Bytes> headers;
  for (int count = 0; count < 100; ++count) {
    const Bytes datagram = seal_text(sealer, "");
    headers.emplace(datagram.begin(), datagram.begin() + kDatagramHeaderSize);
    EXPECT_EQ(open_copy(opener, datagram), OpenStatus::kOk);
  }
  EXPECT_EQ(headers.size(), 100U);
  EXPECT_EQ(opener.get_cached_session_count(), 10U);
}

TEST(Datagram, OpensASessionThatWasEvictedFromTheBoundedCache) {
  DatagramOpener opener({kKey}, 4);
  const Bytes first = seal_in_new_session(kKey);
  EXPECT_EQ(open_copy(opener, first), OpenStatus::kOk);
  for (int count = 0; count < 10; ++count) EXPECT_EQ(open_copy(opener, seal_in_new_session(kKey)), OpenStatus::kOk);
  EXPECT_EQ(open_copy(opener, first), OpenStatus::kOk);
  EXPECT_EQ(opener.get_cached_session_count(), 4U);
}

TEST(ShortDatagram, OpensOnlyAfterALongHeaderOfItsSession) {
  DatagramSealer sealer(kKey);
  DatagramOpener opener({kOtherKey, kKey});
  Bytes datagram = seal_text(sealer, "plaintext", HeaderForm::kShort);
  EXPECT_EQ(as_text(datagram).find("plaintext"), std::string_view::npos);
  EXPECT_EQ(opener.open(datagram).status, OpenStatus::kUnknownSession);
  ASSERT_EQ(open_copy(opener, seal_text(sealer, "")), OpenStatus::kOk);
  const OpenResult result = opener.open(datagram);
  EXPECT_EQ(as_text(result.plaintext), "plaintext");
  EXPECT_EQ(result.key_index, 1U);
}

TEST(ShortDatagram, RejectsEveryBitFlipAndTruncation) {
  DatagramSealer sealer(kKey);
  DatagramOpener opener({kKey});
  ASSERT_EQ(open_copy(opener, seal_text(sealer, "")), OpenStatus::kOk);
  const Bytes original = seal_text(sealer, "a longer plaintext", HeaderForm::kShort);
  for (size_t bit = 0; bit < original.size() * 8; ++bit) {
    Bytes datagram = original;
    datagram[bit / 8] ^= 1 << (bit % 8);
    EXPECT_NE(open_copy(opener, datagram), OpenStatus::kOk) << bit;
    datagram.resize(bit / 8);
    EXPECT_EQ(open_copy(opener, datagram),
              datagram.size() < kShortDatagramOverhead ? OpenStatus::kTruncated : OpenStatus::kAuthenticationFailed);
  }
  EXPECT_EQ(opener.get_cached_session_count(), 1U);
  EXPECT_EQ(open_copy(opener, original), OpenStatus::kOk);
}

TEST(ShortDatagram, OpensAcrossSessionChangesAndNeverRepeatsAKeyStream) {
  const std::string text(32, 'x');
  DatagramSealer sealer(kKey, 3 * (kDatagramOverhead + text.size()));
  DatagramOpener opener({kKey}, 1);
  ASSERT_EQ(open_copy(opener, seal_text(sealer, text)), OpenStatus::kOk);
  std::set<Bytes> ciphertexts;
  std::set<uint32_t> short_ids;
  for (int count = 0; count < 30; ++count) {
    const Bytes short_datagram = seal_text(sealer, text, HeaderForm::kShort);
    EXPECT_EQ(open_copy(opener, short_datagram), OpenStatus::kOk);
    short_ids.insert(load_little_endian<uint32_t>(&short_datagram[1]));
    for (const Bytes& datagram : {short_datagram, seal_text(sealer, text)}) {
      const ByteView ciphertext = ByteView(datagram).last(text.size() + kDatagramTagSize).first(text.size());
      ciphertexts.emplace(ciphertext.begin(), ciphertext.end());
    }
  }
  EXPECT_EQ(ciphertexts.size(), 60U);
  EXPECT_EQ(short_ids.size(), 20U);
}

}  // namespace
}  // namespace treecast
