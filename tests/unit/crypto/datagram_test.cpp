#include "crypto/datagram.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/codec.h"

namespace treecast {
namespace {

constexpr ClusterKey kKey{1};
constexpr ClusterKey kOtherKey{2};

Bytes seal_text(DatagramSealer& sealer, std::string_view text) {
  Bytes datagram(text.size() + kDatagramOverhead);
  std::copy(text.begin(), text.end(), datagram.begin() + kDatagramHeaderSize);
  sealer.seal(datagram);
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
      const OpenStatus header_failure = bit < 8 ? OpenStatus::kUnknownVersion : OpenStatus::kUnknownKey;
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

}  // namespace
}  // namespace treecast
