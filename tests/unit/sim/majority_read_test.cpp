#include <gtest/gtest.h>

#include "protocol/state/block_tree.h"
#include "sim/scale/reading_member.h"
#include "sim/scale/reads_command.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

constexpr uint32_t kMemberCount = 150;
constexpr NodeIndex kLastMember = kMemberCount - 1;
/// A refresh waits this long for its neighbours' offers, which MajorityFleet drops.
constexpr Duration kNeighbourTimeout = 2s;

/// Members that pass their records on only through majority reads.
struct MajorityFleet {
  static ClusterOptions create_options(uint64_t seed, const std::string& arguments) {
    ClusterOptions options = parse_scenario(arguments).transfer.cluster;
    options.seed = seed;
    options.receiver_count = kMemberCount;
    options.node.has_real_payloads = true;
    options.node.send_filters.emplace_back([](const Transmission& transmission) {
      const auto* message = std::get_if<Message>(&transmission.content);
      if (message == nullptr) return true;
      EXPECT_LE(encode_tagged(*message).size() + kDatagramOverhead + Address{}.get_header_size(), kMinPacketSize);
      return !std::holds_alternative<StateOffer>(message->body);
    });
    return options;
  }

  explicit MajorityFleet(uint64_t seed = 1, const std::string& arguments = "")
      : cluster(create_options(seed, arguments)) {}

  void start_members(Range nodes, const ReadingMember::Options& options) {
    for (auto node = static_cast<NodeIndex>(nodes.begin); node < nodes.end; ++node)
      cluster.get_node(node).start<ReadingMember>(cluster, options);
  }
  void start_members(Range nodes) { start_members(nodes, {record, cluster.get_verifier()}); }
  ReadingMember& get_member(NodeIndex node) { return *cluster.get_node(node).get_process<ReadingMember>(); }
  void run_for(Duration duration) { cluster.get_scheduler().run_until(cluster.get_time() + duration); }
  void start_refresh(NodeIndex node) { get_member(node).schedule_refresh(cluster.get_time()); }
  bool wait_for_refresh(NodeIndex node, Duration timeout) {
    const TimePoint deadline = cluster.get_time() + timeout;
    while (!get_member(node).get_refresh_duration() && cluster.get_time() < deadline) run_for(10ms);
    return get_member(node).get_refresh_duration().has_value();
  }
  bool run_refresh(NodeIndex node, Duration timeout) {
    start_refresh(node);
    return wait_for_refresh(node, timeout);
  }
  /// Gives `nodes` a revocation of `label`, signed with the latest key.
  void add_revocation(const RangeSet& nodes, const std::string& label) {
    Announcement announcement{.transfer = {.name = ReadingMember::kDatasetName, .version = label}};
    announcement.binding = Signed<LabelBinding>::create(
        {announcement.transfer.compute_label_hash(), BindingState::kRevoked, 2}, cluster.get_signer());
    for (NodeIndex node = 0; node < kMemberCount; ++node) {
      if (nodes.contains_value(node) && cluster.get_node(node).is_started())
        get_member(node).get_follower().add_announcement({announcement});
    }
  }
  bool has_read_revocation(NodeIndex node, const std::string& label) {
    return get_member(node).get_refreshed_state().is_revoked(label);
  }

  Cluster cluster;
  const DesiredState record = ReadingMember::create_record(cluster);
};

Json run_reads(const std::string& arguments, ReadScenario options) {
  options.scenario = parse_scenario(arguments + " --time-limit 60s");
  Json result = run_read_scenario(options);
  EXPECT_EQ(result["unfinished_readers"], 0) << result;
  return result;
}

TEST(BlockTree, BranchesAndMemberPartitionTheBlock) {
  for (const uint64_t size : {1, 2, 8, 9, 64, 65, 70, 513}) {
    const Range block{5, 5 + size};
    RangeSet selected_members;
    for (auto member = static_cast<MemberIndex>(block.begin); member < block.end; ++member) {
      RangeSet members{Range::from_value(member)};
      for (const Range branch : list_branch_blocks(block, member)) EXPECT_EQ(members.insert(branch), branch.size());
      EXPECT_EQ(members, RangeSet{block});
      selected_members.insert_value(select_block_member(block, member));
    }
    EXPECT_EQ(selected_members, RangeSet{block});
  }
}

TEST(MajorityRead, WaitsForTheMemberThatCompletesAMajority) {
  MajorityFleet fleet;
  fleet.start_members({kMemberCount / 2, kMemberCount});
  EXPECT_FALSE(fleet.run_refresh(kLastMember, 100s));

  fleet.start_members(Range::from_value(21));
  fleet.add_revocation({Range::from_value(21)}, "v2");

  ASSERT_TRUE(fleet.wait_for_refresh(kLastMember, 100s));
  EXPECT_TRUE(fleet.has_read_revocation(kLastMember, "v2"));
}

TEST(MajorityRead, FindsTheOnlyRunningHolderInARandomBareMajority) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    MajorityFleet fleet(seed, "--sites 3 --loss 5% --duplicate 5% --reorder 5%");
    Random random(seed);
    std::vector<NodeIndex> nodes;
    while (nodes.size() <= kMemberCount / 2) {
      const auto node = static_cast<NodeIndex>(random.draw_integer(0, kLastMember));
      if (fleet.cluster.get_node(node).is_started()) continue;
      fleet.start_members(Range::from_value(node));
      nodes.push_back(node);
    }
    // With the name that breaks ties, one member fewer is a majority.
    const NodeIndex tie_breaker = fleet.cluster.get_topology()->roster.members_by_name.front();
    if (std::erase(nodes, tie_breaker) > 0) {
      fleet.cluster.get_node(nodes.back()).kill();
      nodes.pop_back();
    }
    fleet.add_revocation({Range::from_value(nodes.front())}, "v2");

    for (const NodeIndex node : nodes) fleet.start_refresh(node);

    for (const NodeIndex node : nodes) {
      ASSERT_TRUE(fleet.wait_for_refresh(node, 60s)) << "seed " << seed;
      ASSERT_TRUE(fleet.has_read_revocation(node, "v2")) << "seed " << seed;
    }
  }
}

// The holders are the members that the leader and the delegates of the last reader hear from last.
TEST(MajorityRead, SharesOnlyAReadThatBeganAfterTheRequest) {
  for (Duration delay = 0ms; delay < 1500ms; delay += 50ms) {
    MajorityFleet fleet(1, "--rack-rtt 150ms --rack-size 4");
    fleet.start_members({0, kMemberCount});
    fleet.start_refresh(kLastMember - 1);
    fleet.run_for(delay);
    fleet.start_refresh(kLastMember);
    fleet.run_for(kNeighbourTimeout - 1ms);

    RangeSet holders{{0, kLastMember}};
    for (NodeIndex relay = 0; relay < kMemberCount; relay += 8) holders.erase(Range::from_value(relay));
    fleet.add_revocation(holders, "v2");

    ASSERT_TRUE(fleet.wait_for_refresh(kLastMember, 10s));
    ASSERT_TRUE(fleet.has_read_revocation(kLastMember, "v2")) << to_seconds(delay);
  }
}

TEST(MajorityRead, RelaysPassOnARevocationOfAKeyThatTheyLack) {
  MajorityFleet fleet;
  const Verifier previous_verifier({fleet.cluster.get_signer().get_public_key()});
  fleet.cluster.add_key();
  fleet.start_members({0, kMemberCount});
  RangeSet holders{{0, kLastMember}};
  for (NodeIndex relay = 0; relay < kMemberCount; relay += 8) {
    fleet.start_members(Range::from_value(relay), {fleet.record, previous_verifier});
    holders.erase(Range::from_value(relay));
  }
  fleet.add_revocation(holders, "v2");

  ASSERT_TRUE(fleet.run_refresh(kLastMember, 10s));

  EXPECT_TRUE(fleet.has_read_revocation(kLastMember, "v2"));
  EXPECT_FALSE(fleet.get_member(0).get_follower().get_state().is_revoked("v2"));
}

TEST(MajorityRead, CountsMembersThatCannotRelay) {
  MajorityFleet fleet;
  fleet.start_members({0, kLastMember}, {fleet.record, fleet.cluster.get_verifier(), /*has_roster=*/false});
  fleet.start_members(Range::from_value(kLastMember));
  EXPECT_TRUE(fleet.run_refresh(kLastMember, 30s));
}

TEST(MajorityRead, ReaderLeadsIfItsDelegatesReachNoMajority) {
  MajorityFleet fleet;
  fleet.start_members({0, kMemberCount});
  fleet.cluster.get_network().add_partition({{0, kLastMember}}, {{0, kLastMember}});
  EXPECT_TRUE(fleet.run_refresh(kLastMember, 60s));
}

TEST(MajorityRead, SurvivesTheLossOfItsLeader) {
  MajorityFleet fleet(1, "--rack-rtt 300ms --rack-size 4");
  fleet.start_members({0, kMemberCount});
  fleet.start_refresh(kLastMember);
  ASSERT_FALSE(fleet.wait_for_refresh(kLastMember, kNeighbourTimeout + 600ms));
  fleet.cluster.get_node(0).kill();
  EXPECT_TRUE(fleet.wait_for_refresh(kLastMember, 15s));
}

TEST(MajorityRead, CountsUnconfirmedMembersOnceAllAnswerOrAfterAMinute) {
  for (const NodeIndex first_running : {0, 1}) {
    MajorityFleet fleet;
    DesiredState unconfirmed = fleet.record;
    unconfirmed.is_unconfirmed = true;
    fleet.start_members({first_running, 100}, {unconfirmed, fleet.cluster.get_verifier()});
    fleet.start_members({100, kMemberCount});

    ASSERT_TRUE(fleet.run_refresh(kLastMember, 70s));

    EXPECT_EQ(fleet.get_member(kLastMember).get_refresh_duration() >= 60s, first_running > 0);
  }
}

TEST(MajorityRead, EndsItsTrafficWithTheRead) {
  MajorityFleet fleet;
  fleet.start_members({10, kMemberCount});
  ASSERT_TRUE(fleet.run_refresh(kLastMember, 10s));
  fleet.run_for(4 * kReadExpiry);
  fleet.cluster.get_options().node.send_filters.emplace_back([](const Transmission&) {
    ADD_FAILURE();
    return false;
  });
  fleet.run_for(10s);
}

TEST(MajorityRead, AllOf5000MembersReadWithinFiveSecondsAndFewPeers) {
  const Json result = run_reads("--receivers 5000 --sites 3 --site-rtt 12ms,70ms --loss 1%",
                                {.reader_count = 5000, .start_spread = 1s, .down_share = 0.02});
  EXPECT_LT(result["max_s"], 5);
  EXPECT_LT(result["max_peers"], 128);
}

TEST(MajorityRead, FewMembersLeadAfterTheLossOfAllRelaysOrOfTheNetwork) {
  for (const ReadScenario& options : {ReadScenario{.reader_count = 2000, .down_interval = 8},
                                      ReadScenario{.reader_count = 2000, .outage_duration = 6s}}) {
    EXPECT_LT(run_reads("--receivers 2000 --sites 3", options)["max_peers"], 512) << "half of the neighbour table";
  }
}

}  // namespace
}  // namespace treecast::sim
