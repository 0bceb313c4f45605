#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "generators.h"
#include "protocol/sender/claim_ledger.h"

namespace treecast {
namespace {

struct ClaimLedgerTest : testing::Test {
  static constexpr Digest kDigest{1};

  void apply_registration(Registration registration) {
    ledger.apply_summary({.registrations = {registration}}, {}, kDigest, {});
  }
  void apply_claim(const Claim& claim, BranchMatch branch = BranchMatch::kSame) {
    ledger.apply_summary({.claims = {claim}}, {&branch, 1}, kDigest, {});
    ledger.update_records({});
  }

  std::vector<MemberRecord> members{3};
  std::vector<MemberEvent> events;
  ClaimLedger ledger{members, events};
};

TEST_F(ClaimLedgerTest, ClaimCountsOnlyForRegisteredMembersThatItNames) {
  for (const MemberIndex member : {0, 1, 99}) apply_registration({member, 7});
  apply_claim({{{1, kMaxOffset}}, 500});
  apply_claim({{{1, 2}}, 400});
  EXPECT_EQ(members[0].confirmed_end, 0U);
  EXPECT_EQ(members[1].confirmed_end, 500U);
  EXPECT_EQ(members[2].confirmed_end, 0U);
  EXPECT_EQ(ledger.get_joined_count(), 3U);
}

TEST_F(ClaimLedgerTest, BundleRegistersItsMembersOnce) {
  const Registration bundle{0, 7, 0, {{0, 2}, {50, 60}}};
  apply_registration(bundle);
  EXPECT_EQ(ledger.get_joined_count(), 2U);
  // Member 1 has changed its parent before the admission, and the first parent still repeats the bundle.
  apply_registration({1, 8});
  apply_claim({{{0, 3}}, 500, ledger.get_epoch()});
  apply_registration(bundle);
  EXPECT_EQ(members[0].confirmed_end, 500U);
  EXPECT_EQ(members[1].confirmed_end, 500U);
  EXPECT_EQ(members[2].confirmed_end, 0U);
  EXPECT_THAT(events, testing::Each(testing::Field(&MemberEvent::kind, MemberEvent::Kind::kJoined)));
}

TEST_F(ClaimLedgerTest, LaterBundleVoidsTheClaimsOfItsMembers) {
  apply_registration({0, 7, 0, {{0, 3}}});
  apply_claim({{{0, 1}, {2, 3}}, 500});
  apply_registration({0, 8, 0, {{0, 2}}});
  apply_claim({{{0, 3}}, 600});
  EXPECT_EQ(members[0].confirmed_end, 0U);
  EXPECT_EQ(members[0].restart_count, 1U);
  EXPECT_EQ(members[1].confirmed_end, 0U);
  EXPECT_EQ(members[2].confirmed_end, 600U);
}

TEST_F(ClaimLedgerTest, WaitingClaimsKeepTheHighestOffsetAndEndWithTheIncarnation) {
  for (const MemberIndex member : {0, 1, 2}) apply_registration({member, 7});
  for (const Claim& claim : {Claim{{{0, 3}}, 500, 9, kDigest}, Claim{{{0, 1}}, 400, 9}, Claim{{{1, 2}}, 600, 9}}) {
    ledger.apply_summary({.claims = {claim}}, std::array{BranchMatch::kSame}, kDigest, {});
  }
  apply_registration({2, 8});
  ledger.update_records({});
  EXPECT_EQ(members[0].confirmed_end, 500U);
  EXPECT_EQ(members[1].confirmed_end, 600U);
  EXPECT_TRUE(members[1].published_time);
  EXPECT_EQ(members[2].confirmed_end, 0U);
  EXPECT_FALSE(members[2].published_time);
  EXPECT_EQ(ledger.get_update_time(), kInfiniteFuture);
}

TEST_F(ClaimLedgerTest, ClaimOfAnUnknownBranchShowsContactButConfirmsNothing) {
  apply_registration({0, 7});
  members[0].last_seen_time.reset();
  apply_claim({{{0, 1}}, 500}, BranchMatch::kUnknown);
  EXPECT_TRUE(members[0].last_seen_time);
  EXPECT_EQ(members[0].confirmed_end, 0U);
}

TEST_F(ClaimLedgerTest, PublicationNeedsTheFinalDigestAndEndsWithTheIncarnation) {
  apply_registration({0, 7});
  ledger.apply_summary({.claims = {{{{0, 1}}, 500}}}, std::array{BranchMatch::kSame}, std::nullopt, {});
  apply_claim({{{0, 1}}, 500, 0, Digest{2}});
  EXPECT_FALSE(members[0].published_time);
  apply_claim({{{0, 1}}, 500, 0, kDigest});
  apply_registration({0, 7});
  EXPECT_TRUE(members[0].published_time);
  apply_registration({0, 8});
  EXPECT_FALSE(members[0].published_time);
}

RC_GTEST_FIXTURE_PROP(ClaimLedgerTest, ReplaysNeverRestoreAnEarlierIncarnationsClaim, ()) {
  std::vector<Claim> claims;
  for (uint32_t incarnation = 0; incarnation < 6; ++incarnation) {
    apply_registration({0, incarnation});
    const Offset durable_end = generate_integer(0, 1000);
    claims.push_back({{{0, 1}}, durable_end, ledger.get_epoch()});
    apply_claim(claims.back());
    RC_ASSERT(members[0].confirmed_end == durable_end);
    for (int count = 0; count < 8; ++count) {
      const uint32_t replayed = generate_integer(0, incarnation + 1);
      *rc::gen::arbitrary<bool>() ? apply_registration({0, replayed}) : apply_claim(claims[replayed]);
      RC_ASSERT(members[0].confirmed_end <= durable_end);
    }
  }
}

}  // namespace
}  // namespace treecast
