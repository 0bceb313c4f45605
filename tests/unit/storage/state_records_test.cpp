#include "replica_fixture.h"

namespace treecast::replica_test {
namespace {

class StateRecordsTest : public ReplicaFixture {
 protected:
  StateRecordsTest() {
    Process(file_system_).receive(transfer_);
    Process(file_system_).receive(Transfer(build_sample_dataset(2), 2, "v2"));
  }

  static VersionGoal build_revocation() {
    return {
        .new_labels = {{Signed<LabelBinding>::create({.state = BindingState::kRevoked}, Signer(SigningSeed{})), "v1"}}};
  }
  static void apply_goal(MemoryFileSystem& disk, const VersionGoal& goal) {
    Process process(disk);
    std::optional<StoredVersions> result;
    process.get_store().save_state({.name = "genome", .decisions = {{}}}, goal,
                                   [&](const StoredVersions& versions) { result = versions; });
    process.run_jobs();
    EXPECT_FALSE(result.value().error);
  }
  /// Returns the disks that a power loss before any write or sync of `goal` leaves.
  std::vector<MemoryFileSystem> collect_crashed_disks(const VersionGoal& goal) {
    std::vector<MemoryFileSystem> disks;
    file_system_.set_fault_injector([&](FileOperation operation, const Path&) {
      if (operation != FileOperation::kRead) disks.emplace_back(file_system_).crash(disks.size());
      return false;
    });
    apply_goal(file_system_, goal);
    file_system_.set_fault_injector({});
    EXPECT_FALSE(disks.empty());
    return disks;
  }
  void check_every_crash(const VersionGoal& goal, size_t expected_version_count) {
    for (MemoryFileSystem& disk : collect_crashed_disks(goal)) {
      if (Catalog(disk, "/data").find_usable_version("genome", "v1")) expect_published(disk, transfer_);
      apply_goal(disk, goal);
      EXPECT_EQ(disk.get_status("/data/datasets/genome").has_value(), expected_version_count > 0);
      MemoryFileSystem durable = disk.copy_durable_state();
      EXPECT_EQ(Catalog(durable, "/data").list_versions("genome").size(), expected_version_count);
      EXPECT_EQ(Process(durable).get_store().load_states().at(0).decisions.size(), 1);
    }
  }
};

TEST_F(StateRecordsTest, CrashAtEveryStepOfARetirement) { check_every_crash({.retirement_generation = 9}, 0); }

TEST_F(StateRecordsTest, CrashAtEveryStepOfARevocation) { check_every_crash(build_revocation(), 1); }

TEST_F(StateRecordsTest, LaterCommitDoesNotReopenARevokedLabel) {
  apply_goal(file_system_, build_revocation());
  const Transfer repeated(build_sample_dataset(), 9, "v1");
  Process process(file_system_);
  process.receive(repeated);
  EXPECT_EQ(process.get_status().failure.value().reason, EjectionReason::kVersionConflict);
  EXPECT_FALSE(is_gate_open());
}

}  // namespace
}  // namespace treecast::replica_test
