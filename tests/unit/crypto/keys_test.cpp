#include "crypto/keys.h"

#include <boost/algorithm/string/replace.hpp>

#include "../base/usage_error_matcher.h"

namespace treecast {
namespace {

using testing::ElementsAre;

TEST(Keys, ConcatenatedFilesFormAKeyRing) {
  const SenderKey first = generate_sender_key();
  const SenderKey second = generate_sender_key();
  EXPECT_NE(first.cluster_key, second.cluster_key);
  EXPECT_NE(first.signing_seed, second.signing_seed);
  EXPECT_THAT(parse_sender_keys(format_sender_key(first) + format_sender_key(second)), ElementsAre(first, second));
}

TEST(Keys, ReceiverKeyHoldsTheClusterKeyAndThePublicKey) {
  const SenderKey key = generate_sender_key();
  EXPECT_THAT(parse_receiver_keys(format_receiver_key(derive_receiver_key(key))),
              ElementsAre(ReceiverKey{key.cluster_key, Signer(key.signing_seed).get_public_key()}));
}

TEST(Keys, IgnoresCommentsByteOrderMarkAndCarriageReturns) {
  const SenderKey key = generate_sender_key();
  const std::string text = std::string(kUtf8ByteOrderMark) + "# January\n\n  " + format_sender_key(key);
  EXPECT_THAT(parse_sender_keys(boost::replace_all_copy(text, "\n", "\r\n")), ElementsAre(key));
}

TEST(Keys, ReportsAKeyOfTheOtherRole) {
  EXPECT_USAGE_ERROR(parse_sender_keys(format_receiver_key({})), "line 1: found a receiver key");
  EXPECT_USAGE_ERROR(parse_receiver_keys("\n" + format_sender_key({})), "line 2: found a sender key");
}

TEST(Keys, RejectsMalformedLines) {
  const std::string line = format_sender_key({});
  EXPECT_USAGE_ERROR(parse_sender_keys("# empty\n"), "no sender key");
  for (size_t size = 1; size + 1 < line.size(); ++size) {
    EXPECT_USAGE_ERROR(parse_sender_keys(line.substr(0, size)), "line 1: expected");
  }
  EXPECT_USAGE_ERROR(parse_sender_keys(boost::replace_first_copy(line, "v1", "v2")), "treecast-sender-key-v1");
  EXPECT_USAGE_ERROR(parse_sender_keys(boost::replace_first_copy(line, "0", "g")), "hexadecimal");
  EXPECT_USAGE_ERROR(parse_sender_keys(boost::replace_first_copy(line, "0", "000")), "hexadecimal");
}

}  // namespace
}  // namespace treecast
