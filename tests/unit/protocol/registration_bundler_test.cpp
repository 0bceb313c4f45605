#include "protocol/head/registration_bundler.h"

#include <gmock/gmock.h>

#include "protocol/transfer_context.h"

namespace treecast {
namespace {

struct RegistrationBundlerTest : testing::Test {
  static std::vector<Registration> list_registrations(MemberIndex count, MemberIndex stride = 1) {
    std::vector<Registration> registrations;
    for (MemberIndex index = 0; index < count; ++index) registrations.push_back({index * stride, 7});
    return registrations;
  }
  std::vector<Registration> bundle_registrations(std::vector<Registration> registrations) {
    bundler.bundle_registrations(registrations, {});
    return registrations;
  }

  RegistrationBundler bundler{[incarnation = uint64_t{100}]() mutable { return ++incarnation; }};
};

TEST_F(RegistrationBundlerTest, PassesEachRegistrationOnInOneForm) {
  std::vector<Registration> expected = list_registrations(10);
  EXPECT_EQ(bundle_registrations(expected), expected);
  expected.push_back({10, 101, 0, {{10, 5000}}});
  EXPECT_EQ(bundle_registrations(list_registrations(5000)), expected);
  // A child repeats a registration whose admission it has missed.
  EXPECT_THAT(bundle_registrations({{4000, 7}}), testing::ElementsAre(expected.back()));
  EXPECT_THAT(bundle_registrations({}), testing::IsEmpty());
}

TEST_F(RegistrationBundlerTest, AdmissionOfABundleCoversOnlyTheIncarnationsThatPrecedeIt) {
  const std::vector<Registration> earlier = list_registrations(100);
  std::vector<Registration::Key> admitted{bundle_registrations(earlier).at(0).get_key()};
  const Registration restarted{5, 8};
  EXPECT_THAT(bundle_registrations({restarted}), testing::ElementsAre(restarted));
  bundler.expand_admissions(admitted);
  for (const Registration& registration : earlier)
    EXPECT_TRUE(std::ranges::binary_search(admitted, registration.get_key()));
  EXPECT_FALSE(std::ranges::binary_search(admitted, restarted.get_key()));
}

TEST_F(RegistrationBundlerTest, KeepsTheFirstOffsetOfALateJoiner) {
  std::vector<Registration> registrations = list_registrations(100);
  registrations[50].first_offset = 9;
  EXPECT_THAT(bundle_registrations(registrations), testing::Contains(registrations[50]));
}

TEST_F(RegistrationBundlerTest, BundlesOfScatteredMembersFitIntoTheSmallestPacket) {
  RangeSet members;
  for (const Registration& bundle : bundle_registrations(list_registrations(500, 200))) {
    EXPECT_LE(compute_field_size(bundle), compute_list_capacity(kMinPacketSize));
    members.insert_all(bundle.bundled_members);
  }
  EXPECT_EQ(members.count_values(), 500U);
}

}  // namespace
}  // namespace treecast
