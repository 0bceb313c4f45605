#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "../base/usage_error_matcher.h"
#include "base/host_port.h"
#include "plan_generators.h"

namespace treecast {
namespace {

RC_GTEST_PROP(Roster, EncodingPreservesEveryRowAndIgnoresRowOrder, (uint32_t seed)) {
  std::vector<RosterRow> rows = generate_rows({3, {1, 3}, {1, 3}, {1, 3}, seed});
  const Bytes bytes = encode_roster(build_roster(rows));
  std::shuffle(rows.begin(), rows.end(), std::mt19937(seed));
  RC_ASSERT(encode_roster(build_roster(rows)) == bytes);

  const Roster roster = decode_roster(bytes).value();
  RC_ASSERT(roster.members.size() == rows.size());
  RC_ASSERT(!roster.find_member("n"));
  RC_ASSERT(!roster.find_member("z"));
  for (const RosterRow& row : rows) {
    const Member& member = roster.members[roster.find_member(row.name).value()];
    RC_ASSERT(member.address == row.address);
    RC_ASSERT(roster.site_names[member.site] == row.site);
    RC_ASSERT(roster.rack_names[member.rack] == row.rack);
  }
}

TEST(Roster, NumbersRacksAndHostsWithinTheirSite) {
  const Roster roster = build_roster({{"a", resolve_address("127.0.0.1:1"), "east", "r1"},
                                      {"b", resolve_address("127.0.0.1:2"), "east", "r1"},
                                      {"c", resolve_address("127.0.0.2:1"), "east", "r1"},
                                      {"d", resolve_address("127.0.0.2:2"), "west", "r1"}});
  std::string indexes;
  for (const Member& member : roster.members) indexes += fmt::format("{}{}{} ", member.site, member.rack, member.host);
  EXPECT_EQ(indexes, "000 000 001 112 ");
}

TEST(Roster, EnforcesItsLimits) {
  EXPECT_USAGE_ERROR(build_roster({}), "no members");
  EXPECT_USAGE_ERROR(build_roster(std::vector<RosterRow>(kMaxMemberCount + 1)), "100001 members");
  EXPECT_EQ(build_roster(generate_rows({.site_count = 32})).site_names.size(), 32U);
  EXPECT_USAGE_ERROR(build_roster(generate_rows({.site_count = 33})), "33 sites");
}

TEST(Roster, DecoderRejectsMalformedInput) {
  Roster roster = build_roster(generate_rows({2, {2}}));
  Bytes bytes = encode_roster(roster);
  for (size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode_roster(ByteView(bytes).first(size)));
  bytes.push_back(0);
  EXPECT_FALSE(decode_roster(bytes));
  roster.members[1].name = roster.members[0].name;
  EXPECT_FALSE(decode_roster(encode_roster(roster)));
}

TEST(Roster, DecoderRejectsMalformedOptionalColumns) {
  const auto decode_with_suffix = [](const Bytes& suffix) {
    Bytes bytes = encode_roster(build_roster({{"a", resolve_address("127.0.0.1:1")}}));
    bytes.insert(bytes.end(), suffix.begin(), suffix.end());
    return decode_roster(bytes);
  };
  EXPECT_EQ(decode_with_suffix({1, 1, 0, 1}).value().members[0].role, MemberRole::kArchive);
  for (const Bytes& suffix : std::vector<Bytes>{{1}, {1, 0}, {1, 1, 0, 2}, {1, 1, 0, 1, 1, 1, 0, 1}, {100}})
    EXPECT_FALSE(decode_with_suffix(suffix));
}

TEST(Roster, InfersTheSenderSiteFromTheLongestPrefix) {
  const Roster roster = build_roster({{"a", resolve_address("127.1.127.255"), "east"},
                                      {"b", resolve_address("127.1.200.1"), "north"},
                                      {"c", resolve_address("::2"), "west"}});
  EXPECT_EQ(infer_sender_site(roster, resolve_address("127.1.0.9")), 0U);
  EXPECT_EQ(infer_sender_site(roster, resolve_address("127.1.128.0")), 1U);
  EXPECT_EQ(infer_sender_site(roster, resolve_address("::1")), 2U);
}

}  // namespace
}  // namespace treecast
