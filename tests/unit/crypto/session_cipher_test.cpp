#include "crypto/session_cipher.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

constexpr uint64_t kEpochSize = SessionCipher::kMessagesPerKey;
const Bytes kPlaintext{1, 2, 3, 4, 5};

Bytes seal_message(SessionCipher& cipher, uint64_t number) {
  Bytes message = kPlaintext;
  message.resize(message.size() + kGcmTagSize);
  cipher.seal_in_place(number, as_bytes("header"), message);
  return message;
}

bool can_open(SessionCipher& cipher, uint64_t number, Bytes message, std::string_view header = "header") {
  const std::optional<MutableByteView> plaintext = cipher.open_in_place(number, as_bytes(header), message);
  return plaintext && std::ranges::equal(*plaintext, kPlaintext);
}

TEST(SessionCipher, OpensInAnyOrderAcrossKeyChanges) {
  SessionCipher sealer(AesKey{1});
  SessionCipher opener(AesKey{1});
  for (const uint64_t number : {uint64_t{0}, kEpochSize, kEpochSize - 1, 5 * kEpochSize, UINT64_MAX, uint64_t{1}}) {
    EXPECT_TRUE(can_open(opener, number, seal_message(sealer, number))) << number;
  }
}

TEST(SessionCipher, RejectsAnotherNumberHeaderOrSecret) {
  SessionCipher sealer(AesKey{1});
  SessionCipher opener(AesKey{1});
  SessionCipher stranger(AesKey{2});
  const Bytes message = seal_message(sealer, 7);
  EXPECT_FALSE(can_open(opener, 8, message));
  EXPECT_FALSE(can_open(opener, 7 + kEpochSize, message));
  EXPECT_FALSE(can_open(opener, 7, message, "other"));
  EXPECT_FALSE(can_open(opener, 7, Bytes(kGcmTagSize - 1)));
  EXPECT_FALSE(can_open(stranger, 7, message));
  EXPECT_TRUE(can_open(opener, 7, message));
}

}  // namespace
}  // namespace treecast
