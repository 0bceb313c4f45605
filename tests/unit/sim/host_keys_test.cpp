#include <gtest/gtest.h>

#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

/// Runs a scenario in which `forge` rewrites each report of the member `forger`.
class HostKeys : public testing::Test {
 protected:
  Json run_transfer(const std::string& arguments) {
    Scenario scenario = parse_scenario(arguments);
    transfer_.emplace(scenario.transfer);
    transfer_->cluster.get_options().node.send_filters.emplace_back([this](Transmission& transmission) {
      auto* message = std::get_if<Message>(&transmission.content);
      auto* report = message ? std::get_if<Report>(&message->body) : nullptr;
      if (report && forge_) forge_(transmission.source, report->summary);
      return true;
    });
    return run_scenario(scenario, *transfer_);
  }
  const MemberRecord& get_record(NodeIndex node) { return transfer_->get_sender()->get_record(node); }
  MemberIndex find_report_parent(MemberIndex member) {
    return transfer_->cluster.get_topology()->plan.get_parent(0, member);
  }
  /// The repair head of `victim` names it in each of its own claims and votes.
  void forge_as_parent_of(MemberIndex victim, bool strips_macs = false) {
    forge_ = [=, this](NodeIndex source, Summary& summary) {
      if (source != find_report_parent(victim)) return;
      const auto add_victim = [&](auto& entries) {
        for (size_t index = 0, count = entries.size(); index < count; ++index) {
          if (!entries[index].members.contains_value(source)) continue;
          auto forged = entries[index];
          forged.members = {Range::from_value(victim)};
          if (strips_macs) forged.mac.reset();
          entries.push_back(forged);
        }
      };
      add_victim(summary.claims);
      add_victim(summary.votes);
    };
  }

  std::optional<VirtualTransfer> transfer_;
  std::function<void(NodeIndex source, Summary& summary)> forge_;
};

constexpr MemberIndex kVictim = 57;
const std::string kFleetWithDeadMember =
    "--racks 20,20,20/20,20,20 --size 20MB --max-rate 80mbit --eject-after 4s --fault 1s:kill:node=57 ";

TEST_F(HostKeys, WithoutThemARepairHeadConfirmsForADeadMember) {
  forge_as_parent_of(kVictim);
  run_transfer(kFleetWithDeadMember);
  EXPECT_TRUE(get_record(kVictim).published_time);
}

TEST_F(HostKeys, ForgingRepairHeadConfirmsForNobodyAndStopsNobody) {
  for (const bool strips_macs : {false, true}) {
    forge_as_parent_of(kVictim, strips_macs);
    const Json result = run_transfer(kFleetWithDeadMember + "--host-keys 100%");
    EXPECT_EQ(result["is_delivered"], true) << result;
    EXPECT_FALSE(get_record(kVictim).published_time);
    EXPECT_TRUE(get_record(kVictim).is_ejected());
    EXPECT_EQ(result["ejections"]["survivor_count"], 0) << result;
    EXPECT_LT(result["sender"]["packets_received_per_s"]["max_1s"], 500) << result;
  }
}

TEST_F(HostKeys, RepairHeadCannotRaiseTheOffsetOfAStream) {
  // Holds the last claim that names the dead member, and repeats it with the head's own offset.
  forge_ = [this, recorded = std::optional<Claim>()](NodeIndex source, Summary& summary) mutable {
    if (source != find_report_parent(kVictim) || summary.claims.empty()) return;
    for (const Claim& claim : summary.claims) {
      if (claim.members.contains_value(kVictim)) return void(recorded = claim);
    }
    if (!recorded) return;
    recorded->durable_end = summary.claims.back().durable_end;
    summary.claims.push_back(*recorded);
  };
  const Json result = run_transfer(kFleetWithDeadMember + "--stream-rate 40mbit --host-keys 100%");
  EXPECT_EQ(result["is_delivered"], true) << result;
  EXPECT_TRUE(get_record(kVictim).is_ejected());
  EXPECT_LE(get_record(kVictim).confirmed_end, transfer_->disks[kVictim].durable_end);
}

TEST_F(HostKeys, RepairHeadCannotReportALateJoinForAnotherMember) {
  forge_ = [this](NodeIndex source, Summary& summary) {
    if (source == find_report_parent(kVictim) && !get_record(kVictim).was_seen())
      summary.registrations.push_back({kVictim, 1, 1000});
  };
  const Json result = run_transfer("--racks 20,20,20/20,20,20 --size 5MB --stream-rate 40mbit --host-keys 100%");
  EXPECT_EQ(result["is_delivered"], true) << result;
  EXPECT_EQ(get_record(kVictim).first_offset, 0);
}

TEST_F(HostKeys, HonestFleetHasNoRejectionUnderFaults) {
  for (const char* options : {"--host-keys 100%", "--host-keys 50% --data-path relay",
                              "--host-keys 100% --data-path islands --stream-rate 40mbit"}) {
    const Json result = run_transfer(
        fmt::format("--racks 10,10/10,10 --size 30MB --max-rate 80mbit --loss 1% --fault 1s:kill:root-head --fault "
                    "2s:start:root-head --fault 1500ms:pause:node=5 --fault 3s:resume:node=5 {}",
                    options));
    EXPECT_EQ(result["is_delivered"], true) << options << result;
    EXPECT_EQ(result["ejections"]["count"], 0) << options << result;
    EXPECT_EQ(result["counters"]["invalid_messages"], 0) << options << result;
  }
}

TEST_F(HostKeys, SenderCollectsMoreReceiptsThanOneReportHolds) {
  const Json result = run_transfer("--receivers 400 --size 2MB --loss 1% --host-keys 100%");
  for (NodeIndex node = 0; node < 400; ++node) EXPECT_TRUE(get_record(node).receipt) << node;
  EXPECT_LT(result["sender"]["packets_received_per_s"]["max_1s"], 500) << result;
}

}  // namespace
}  // namespace treecast::sim
