#include "protocol/sender/label_election.h"

#include <gmock/gmock.h>

#include "null_transport.h"

namespace treecast {
namespace {

constexpr Digest kOwn{1};
constexpr Digest kOther{2};

/// The last member has the first name.
Roster build_reversed_roster(uint16_t member_count) {
  std::vector<RosterRow> rows;
  for (uint16_t port = 1; port <= member_count; ++port) {
    rows.push_back({std::to_string(member_count - port), Address::from_ipv4(0x7f000001, port)});
  }
  return build_roster(rows);
}

class LabelElectionTest : public testing::Test {
 protected:
  LabelElectionTest() { quorum_.start_vote("v1", context_.topology.get()); }

  Signed<LabelBinding> sign(const Digest& checksum, BindingState state, uint64_t generation = 1) const {
    return Signed<LabelBinding>::create({transfer_.compute_label_hash(), state, generation, checksum, {7, 7}}, signer_);
  }
  /// Returns the state of the announced binding after the vote.
  std::optional<BindingState> cast_vote(Range members, std::optional<Digest> checksum = {},
                                        std::optional<Signed<LabelBinding>> binding = {}) {
    quorum_.record_votes(std::array{Vote{{members}, {}, true, true, checksum, std::move(binding)}}, now_);
    return poll_after(0s);
  }
  std::optional<BindingState> poll_after(Duration delay) {
    PollTimer timer(now_ += delay);
    quorum_.poll(timer);
    std::optional<Signed<LabelBinding>>& announced = context_.signed_announcement.value.binding;
    if (const auto binding = election_.poll(true, timer)) announced = binding;
    return announced ? std::optional(announced->value.state) : std::nullopt;
  }

  const Signer signer_{SigningSeed{1}};
  const TransferIdentity transfer_{.name = "genome", .version = "v1"};
  NullTransport transport_;
  Environment environment_{transport_, [] { return 0; }, [](LogLevel, const std::string&) {}};
  TransferContext context_{environment_, Signed<Announcement>::create({transfer_, 1}, signer_), kSenderIndex,
                           build_topology(build_reversed_roster(5), {})};
  SourceStatus source_{.final_digest = kOwn};
  RosterQuorum quorum_{environment_, {{{.name = "genome"}}, context_.topology, signer_}};
  LabelElection election_{context_, quorum_, signer_, source_, std::nullopt};
  TimePoint now_;
};

TEST(MajorityTest, HalfCountsOnlyWithTheFirstName) {
  const Roster roster = build_reversed_roster(4);
  EXPECT_TRUE(is_majority(roster, {{0, 3}}));
  EXPECT_TRUE(is_majority(roster, {{2, 4}}));
  EXPECT_FALSE(is_majority(roster, {{0, 2}}));
  EXPECT_FALSE(is_majority(roster, {{3, 100}}));
}

TEST_F(LabelElectionTest, EachRoundNeedsAMajority) {
  cast_vote({0, 2});
  EXPECT_FALSE(poll_after(1h));
  EXPECT_TRUE(election_.is_waiting_for_majority());
  EXPECT_FALSE(cast_vote({2, 3}));
  EXPECT_EQ(poll_after(RosterQuorum::kAbsentVoterTimeout), BindingState::kProposed);
  EXPECT_EQ(cast_vote({0, 2}, kOwn), BindingState::kProposed);
  EXPECT_EQ(cast_vote({2, 3}, kOwn), BindingState::kCommitted);
}

TEST_F(LabelElectionTest, PendingReloadDoesNotReduceTheMajorityOfACommit) {
  EXPECT_EQ(cast_vote({0, 5}), BindingState::kProposed);
  quorum_.set_roster(build_topology(build_reversed_roster(1), {}));
  EXPECT_EQ(cast_vote({4, 5}, kOwn), BindingState::kProposed);
  EXPECT_EQ(cast_vote({2, 4}, kOwn), BindingState::kCommitted);
}

TEST_F(LabelElectionTest, RivalOfEqualGenerationWinsWithItsMajority) {
  EXPECT_EQ(cast_vote({0, 5}), BindingState::kProposed);
  cast_vote({0, 2}, kOwn, sign(kOwn, BindingState::kProposed));
  EXPECT_EQ(cast_vote({2, 5}, kOther, sign(kOther, BindingState::kProposed)), BindingState::kProposed);
  EXPECT_TRUE(election_.get_conflict());
}

TEST_F(LabelElectionTest, OneLateHolderOutweighsAMajorityOfEmptyDisks) {
  cast_vote({0, 4});
  EXPECT_EQ(poll_after(1h), BindingState::kProposed);
  cast_vote({4, 5}, kOther, sign(kOther, BindingState::kCommitted));
  EXPECT_TRUE(election_.get_conflict().value().evidence);
}

TEST_F(LabelElectionTest, OtherLayoutConflictsBeforeTheChecksumIsKnown) {
  source_ = {.content_hashes = {.layout = 8}};
  cast_vote({0, 5}, kOther, sign(kOther, BindingState::kCommitted));
  EXPECT_TRUE(election_.get_conflict());
}

TEST_F(LabelElectionTest, EarlierCommitOfTheSameChecksumNeedsOnlyTheAnswersOfAMajority) {
  cast_vote({0, 1}, kOther, sign(kOther, BindingState::kProposed, 9));
  cast_vote({1, 2}, kOwn, sign(kOwn, BindingState::kCommitted));
  EXPECT_FALSE(poll_after(1h));
  cast_vote({2, 3});
  EXPECT_EQ(poll_after(1h), BindingState::kCommitted);
}

TEST_F(LabelElectionTest, ProposalOfAMinorityHoldsAlthoughEveryMemberHasAnswered) {
  cast_vote({0, 2}, kOther, sign(kOther, BindingState::kProposed));
  EXPECT_FALSE(cast_vote({2, 5}));
  EXPECT_TRUE(election_.get_conflict());
}

TEST_F(LabelElectionTest, ProposalOfAMinorityHoldsWhileAMemberIsAbsent) {
  cast_vote({0, 1}, kOther, sign(kOther, BindingState::kProposed));
  cast_vote({1, 4});
  EXPECT_FALSE(poll_after(1h));
  EXPECT_TRUE(election_.get_conflict());
}

TEST_F(LabelElectionTest, BindingOfAnotherKeyOrLabelIsOnlyOneVote) {
  LabelBinding binding = sign(kOther, BindingState::kCommitted).value;
  cast_vote({0, 1}, kOther, Signed<LabelBinding>::create(binding, Signer(SigningSeed{2})));
  ++binding.label_hash;
  cast_vote({1, 2}, kOther, Signed<LabelBinding>::create(binding, signer_));
  EXPECT_EQ(cast_vote({2, 5}), BindingState::kProposed);
}

TEST_F(LabelElectionTest, UnprovenMajorityPreventsTheProposal) {
  cast_vote({0, 3}, kOther);
  EXPECT_FALSE(cast_vote({3, 5}));
  EXPECT_FALSE(election_.get_conflict().value().evidence);
}

}  // namespace
}  // namespace treecast
