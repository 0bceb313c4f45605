#include "wire/capabilities.h"

#include <gtest/gtest.h>

#include "base/tagged_codec.h"
#include "treecast/error.h"
#include "wire/release.h"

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

TEST(Capabilities, NamesAreParsedAndListed) {
  EXPECT_EQ(parse_capabilities(""), CapabilitySet());
  EXPECT_EQ(list_capability_names(parse_capabilities(" reuse_map, reuse_map,")), std::vector<std::string>{"reuse_map"});
  EXPECT_THROW(parse_capabilities("reuse_map,reuse"), UsageError);
}

TEST(Release, AdjacentOnesDifferByAtMostOneMinorVersion) {
  for (const char* other : {"0.9.0", "0.10.7", "0.11.0-rc1"})
    EXPECT_TRUE(are_adjacent_releases("0.10.0", other)) << other;
  for (const char* other : {"0.8.9", "0.12.0", "1.10.0", "0", "0.", "X.10.0", "", "0.4294967306.0"})
    EXPECT_FALSE(are_adjacent_releases("0.10.0", other)) << other;
}

}  // namespace
}  // namespace treecast
