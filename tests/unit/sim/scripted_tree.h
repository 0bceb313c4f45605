#pragma once

#include <gmock/gmock.h>

#include "sim/fuzz/disk_receiver.h"
#include "sim/fuzz/world.h"

namespace treecast::sim {

/// A dataset push of about two seconds to seven receivers in one binary tree. The world checks every claim,
/// confirmation, release and verdict against the disks, and fails the test by throwing.
class ScriptedTree : public testing::Test {
 protected:
  static constexpr Duration kEjectAfter = 15s;
  static constexpr Offset kPartialOffset = 20'000;

  explicit ScriptedTree(DataPath data_path = DataPath::kRelay)
      : world({.cluster = {.receiver_count = 7, .data_path = data_path, .plan = {.stripe_count = 1, .max_children = 2}},
               .policy = {.eject_after = kEjectAfter, .max_ejected_count = 3}}) {
    world.add_send_filter([this](Transmission& transmission) {
      return std::holds_alternative<Message>(transmission.content) || transmission.destination != member_without_data;
    });
  }

  MemberIndex get_child(MemberIndex parent, size_t index) {
    return world.get_cluster().get_topology()->plan.get_children(0, parent)[index];
  }
  const SenderSession& get_session() {
    if (!workload.get_session()) throw std::logic_error("the sender is not running");
    return *workload.get_session();
  }
  const MemberRecord& get_record(MemberIndex member) { return get_session().get_members()[member]; }
  TransferSnapshot get_snapshot(MemberIndex member) {
    const Node& node = world.get_cluster().get_node(member);
    return node.get_process<DiskReceiver>()->get_receiver().get_snapshots(node.get_local_time()).at(0);
  }

  /// Passes each report, before it is sent, to `rewrite` with the transmission that holds it.
  void intercept_reports(std::function<void(Report&, const Transmission&)> rewrite) {
    world.add_send_filter([rewrite = std::move(rewrite)](Transmission& transmission) {
      auto* message = std::get_if<Message>(&transmission.content);
      if (auto* report = message ? std::get_if<Report>(&message->body) : nullptr) rewrite(*report, transmission);
      return true;
    });
  }
  void isolate_member(MemberIndex member) {
    world.get_cluster().block_input({member, member + 1});
    world.get_cluster().block_output({member, member + 1});
  }

  void run_until_partly_released() {
    world.run_until(
        [&] { return workload.get_session() && get_session().get_progress().release_offset > kPartialOffset; });
  }
  void run_until_published(MemberIndex member) {
    world.run_until([&] { return get_record(member).published_time.has_value(); }, 10s);
  }
  /// Runs for `duration`, and expects that the sender still waits for `member`.
  void expect_sender_waits_for(MemberIndex member, Duration duration) {
    world.run_for(duration);
    EXPECT_FALSE(get_session().get_verdict());
    EXPECT_FALSE(get_record(member).is_ejected());
    EXPECT_FALSE(get_record(member).published_time);
    EXPECT_LT(get_session().get_progress().release_offset, world.get_options().dataset_size);
  }
  /// Ends all faults, demands that every receiver completes, and returns the members that the verdict ejected.
  std::vector<MemberIndex> heal_and_complete() {
    member_without_data.reset();
    world.get_cluster().get_network().remove_partitions();
    const uint32_t receiver_count = world.get_cluster().get_receiver_count();
    for (MemberIndex member = 0; member < receiver_count; ++member) world.get_receiver(member).start();
    world.run_to_completion();
    std::vector<MemberIndex> ejected_members;
    for (MemberIndex member = 0; member < receiver_count; ++member) {
      if (workload.get_deliveries().at(0)[member].is_ejected()) ejected_members.push_back(member);
    }
    return ejected_members;
  }

  World world;
  Workload& workload = *world.get_workloads().front();
  const MemberIndex root = get_child(kSenderIndex, 0);
  const MemberIndex head = get_child(root, 0);
  const MemberIndex leaf = get_child(head, 0);
  const MemberIndex sibling = get_child(head, 1);
  std::optional<MemberIndex> member_without_data;  ///< Receives messages, but no unicast data.
};

}  // namespace treecast::sim
