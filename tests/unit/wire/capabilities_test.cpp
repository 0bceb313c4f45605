#include "wire/capabilities.h"

#include <gtest/gtest.h>

#include "base/tagged_codec.h"

namespace treecast {
namespace {

TEST(Capabilities, OnlyThoseOfBothEndsRemain) {
  HandshakePayload peer;
  peer.capabilities.insert(Capability{1});
  peer.capabilities.insert(Capability{63});
  CapabilitySet own;
  own.insert(Capability{0});
  own.insert(Capability{1});

  const CapabilitySet received = decode_tagged<HandshakePayload>(encode_tagged(peer)).value().capabilities;
  const CapabilitySet common = own.intersect(received);
  EXPECT_TRUE(common.contains(Capability{1}));
  EXPECT_FALSE(common.contains(Capability{0}));
  EXPECT_FALSE(common.contains(Capability{63}));
}

}  // namespace
}  // namespace treecast
