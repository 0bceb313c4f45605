#include "crypto/signature.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

namespace treecast {
namespace {

TEST(Signature, DerivesThePublicKeyOfRfc8032) {
  SigningSeed seed{};
  PublicKey expected{};
  boost::algorithm::unhex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60", seed.data());
  boost::algorithm::unhex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a", expected.data());
  EXPECT_EQ(Signer(seed).get_public_key(), expected);
}

TEST(Signature, CoversContextAndMessage) {
  const Signer signer(SigningSeed{1});
  const Verifier verifier({signer.get_public_key()});
  Signature signature = signer.sign("frame", as_bytes("header"));
  EXPECT_TRUE(verifier.verify("frame", as_bytes("header"), signature));
  EXPECT_FALSE(verifier.verify("other", as_bytes("header"), signature));
  EXPECT_FALSE(verifier.verify("frame", as_bytes("Header"), signature));
  EXPECT_FALSE(verifier.verify("frameh", as_bytes("eader"), signature));
  signature[0] ^= 1;
  EXPECT_FALSE(verifier.verify("frame", as_bytes("header"), signature));
}

TEST(Signature, AcceptsExactlyTheTrustedKeys) {
  const Signer old_signer(SigningSeed{1});
  const Signer new_signer(SigningSeed{2});
  const Verifier verifier({old_signer.get_public_key(), new_signer.get_public_key()});
  EXPECT_TRUE(verifier.verify("", {}, old_signer.sign("", {})));
  EXPECT_TRUE(verifier.verify("", {}, new_signer.sign("", {})));
  EXPECT_FALSE(verifier.verify("", {}, Signer(SigningSeed{3}).sign("", {})));
}

TEST(Signature, RetiredKeyIsValidOnlyBelowItsEndOffset) {
  const Signer old_signer(SigningSeed{1});
  const Verifier verifier =
      Verifier({Signer(SigningSeed{2}).get_public_key()}).with_retired_keys({{old_signer.get_public_key(), 100}});
  const Signature signature = old_signer.sign("context", as_bytes("message"));
  EXPECT_TRUE(verifier.verify_at_offset(99, "context", as_bytes("message"), signature));
  EXPECT_FALSE(verifier.verify_at_offset(100, "context", as_bytes("message"), signature));
  EXPECT_FALSE(verifier.verify("context", as_bytes("message"), signature));
}

}  // namespace
}  // namespace treecast
