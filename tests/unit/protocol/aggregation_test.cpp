#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "generators.h"
#include "protocol/head/aggregation.h"

namespace treecast {
namespace {

TEST(AggregationTest, VotesMergeByChecksumAndKeepTheHighestBinding) {
  const auto create_vote = [](uint64_t member, BindingState state, uint64_t generation) {
    return Vote{{Range::from_value(member)}, {}, true, true, Digest{1}, Signed<LabelBinding>{{0, state, generation}}};
  };
  Summary summary{.votes = {create_vote(1, BindingState::kProposed, 9), {{Range::from_value(0)}}}};
  merge_summary(summary, {.votes = {create_vote(2, BindingState::kCommitted, 5)}});
  merge_summary(summary, {.votes = {create_vote(3, BindingState::kCommitted, 4)}});
  ASSERT_EQ(summary.votes.size(), 2);
  EXPECT_EQ(summary.votes[0].members, RangeSet({{1, 4}}));
  EXPECT_EQ(summary.votes[0].binding.value().value.generation, 5);
  EXPECT_EQ(summary.votes[1].members, RangeSet({{0, 1}}));
}

RC_GTEST_PROP(AggregationTest, CompactionAndSplittingNameEachMemberOnceAndOverstateNothing, ()) {
  std::vector<Claim> originals(generate_integer(1, 600));
  Summary summary;
  for (uint64_t member = 0; member < originals.size(); ++member) {
    originals[member] = {{{member, member + 1}}, generate_integer(0, 10'000), generate_integer(0, 4)};
    if (const uint8_t digest = generate_integer(0, 3); digest > 0) originals[member].published_digest = Digest{digest};
    originals[member].run_id = generate_integer(0, 3);
    merge_summary(summary, {.claims = {originals[member]}});
    if (member % 50 == 49) compact_summary(summary, generate_integer(0, 5000));
  }
  const size_t capacity = generate_integer(100, 1000);
  RangeSet named_members;
  for (const Summary& part : split_summary(summary, capacity)) {
    RC_ASSERT(encode_tagged(part).size() <= capacity);
    for (const Claim& claim : part.claims) {
      for (const Range range : claim.members.get_ranges()) {
        RC_ASSERT(named_members.insert(range) == range.size());
        for (const Claim& original : std::span(originals).subspan(range.begin, range.size())) {
          RC_ASSERT(claim.durable_end <= original.durable_end);
          RC_ASSERT(claim.epoch <= original.epoch);
          RC_ASSERT(claim.run_id == original.run_id);
          RC_ASSERT(claim.published_digest == original.published_digest);
        }
      }
    }
  }
  RC_ASSERT(named_members.count_values() == originals.size());
}

TEST(AggregationTest, MembersWithDeferredRegistrationsClaimNoBytes) {
  Summary summary;
  for (MemberIndex member = 0; member < 5000; ++member) summary.registrations.push_back({member, 1});
  compact_summary(summary, 0);
  ASSERT_EQ(summary.claims.size(), 1u);
  EXPECT_EQ(summary.claims[0].members, (RangeSet{{summary.registrations.size(), 5000}}));
  EXPECT_EQ(summary.claims[0].durable_end, 0u);
  EXPECT_FALSE(summary.claims[0].published_digest);
}

TEST(AggregationTest, ReportedRegistrationsDoNotDependOnTheirOrder) {
  Summary summary;
  for (MemberIndex member = 5000; member > 0; --member) summary.registrations.push_back({member - 1, 1});
  compact_summary(summary, 0);
  ASSERT_EQ(summary.claims.size(), 1u);
  EXPECT_EQ(summary.claims[0].members, (RangeSet{{summary.registrations.size(), 5000}}));
}

TEST(AggregationTest, MergesOnlyClaimsOfEqualRunId) {
  Summary summary;
  for (uint64_t member = 0; member < 40; ++member) {
    summary.claims.push_back(
        {.members = {Range::from_value(member)}, .durable_end = 100 + member, .run_id = member % 2});
  }
  compact_summary(summary, 1000);
  ASSERT_EQ(summary.claims.size(), 2u);
  for (const Claim& claim : summary.claims) {
    EXPECT_EQ(claim.durable_end, 100 + claim.run_id);
    EXPECT_EQ(claim.members.count_values(), 20u);
  }
}

RC_GTEST_PROP(AggregationTest, RateBucketsKeepTheMemberCountAndTheLowestRate, ()) {
  const uint32_t member_count = generate_integer(1, 200);
  Summary summary;
  Rate lowest_rate = kUnlimitedRate;
  for (MemberIndex member = 0; member < member_count; ++member) {
    const Rate rate = Rate::from_mbit(generate_integer(1, 1000));
    lowest_rate = std::min(lowest_rate, rate);
    merge_summary(summary, {SubtreeStatistics{.rates = {{rate, 1, member}}}});
  }
  compact_summary(summary, 0);
  uint32_t total_count = 0;
  for (const RateBucket& bucket : summary.statistics->rates) total_count += bucket.member_count;
  RC_ASSERT(total_count == member_count);
  RC_ASSERT(summary.statistics->rates.front().rate == lowest_rate);
  RC_ASSERT(encode_tagged(summary).size() < 200U);
}

}  // namespace
}  // namespace treecast
