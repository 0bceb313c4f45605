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
  std::string text(kUtf8ByteOrderMark);
  text += "# January\n\n  " + format_sender_key(key);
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

TEST(Keys, BothFilesKeepTheScope) {
  const SenderKey key = generate_sender_key(parse_key_scope({"b", "a-*", "b"}));
  EXPECT_THAT(key.scope.patterns, ElementsAre("a-*", "b"));
  EXPECT_THAT(parse_sender_keys(format_sender_key(key)), ElementsAre(key));
  EXPECT_EQ(parse_receiver_keys(format_receiver_key(derive_receiver_key(key))).at(0).scope, key.scope);
  EXPECT_EQ(parse_keys_of_either_kind(format_sender_key(key)).at(0).scope, key.scope);
  EXPECT_USAGE_ERROR(parse_receiver_keys(format_sender_key(key)), "line 1: found a sender key");
}

TEST(Keys, DamagedLineNeverWidensAScope) {
  const std::string line = format_receiver_key({.scope = {{"a"}}});
  EXPECT_USAGE_ERROR(parse_receiver_keys(line.substr(0, line.size() - 2)), "at least one pattern");
  EXPECT_USAGE_ERROR(parse_receiver_keys(boost::replace_first_copy(line, "scoped-", "")), "line 1: expected");
  EXPECT_USAGE_ERROR(parse_receiver_keys(format_receiver_key({}) + line), "line 2: an earlier line has the same key");
  EXPECT_USAGE_ERROR(parse_receiver_keys(line.substr(0, line.size() - 1) + line), "a line of its own");
  EXPECT_USAGE_ERROR(parse_receiver_keys(boost::replace_first_copy(line, "\n", " # all *\n")), "pattern 2 is invalid");
}

TEST(KeyScope, PatternMatchesTheWholeName) {
  const KeyScope scope = parse_key_scope({"a-*", "b?", "c[0-9]", "d[!x]"});
  for (const char* name : {"a-", "a-b.c", "b1", "c7", "dy"}) EXPECT_TRUE(scope.contains(name)) << name;
  for (const char* name : {"a", "A-b", "xa-b", "b", "b12", "cx", "dx"}) EXPECT_FALSE(scope.contains(name)) << name;
  EXPECT_TRUE(KeyScope().contains("a"));
}

TEST(KeyScope, RejectsInvalidPatterns) {
  for (const char* pattern : {"", "a b", "a,b", "a/*", "a[", "a]", "[]", "[!]", "!a", "a\\*", "{a,b}", "a\n", "'a*'"})
    EXPECT_USAGE_ERROR(parse_key_scope({"a", pattern}), "pattern 2 is invalid");
  EXPECT_USAGE_ERROR(parse_key_scope({std::string(129, 'a')}), "1 to 128 characters");
  EXPECT_USAGE_ERROR(parse_key_scope(std::vector<std::string>(65, "a")), "the limit is 64");
}

TEST(KeyScope, VerifierAcceptsAScopedKeyOnlyForItsNames) {
  const Signer signer(SigningSeed{1});
  const Signature signature = signer.sign("record", {});
  Verifier verifier = Verifier::create_scoped({{signer.get_public_key(), {{"a-*"}}}});
  const Verifier named_verifier = verifier.with_name("a-1");
  EXPECT_TRUE(named_verifier.verify("record", {}, signature));
  EXPECT_TRUE(verifier.without_scopes().verify("record", {}, signature));
  EXPECT_FALSE(verifier.verify("record", {}, signature));
  EXPECT_FALSE(verifier.with_name("b").verify("record", {}, signature));
  verifier.replace_scoped_keys({{signer.get_public_key(), {{"b"}}}});
  EXPECT_FALSE(named_verifier.verify("record", {}, signature));
}

}  // namespace
}  // namespace treecast
