#include "replica_fixture.h"

namespace treecast::replica_test {
namespace {

class DirectiveReplicaTest : public ReplicaFixture {
 protected:
  DirectiveReplicaTest() {
    Process(file_system_).receive(transfer_);
    Process(file_system_).receive(Transfer(build_sample_dataset(2), 2, "v2"));
  }

  static Transfer build_directive(Directive directive) {
    Transfer transfer(Dataset(), 3, directive == Directive::kRetire ? "" : "v1");
    transfer.identity.directive = directive;
    transfer.binding_state = BindingState::kRevoked;
    transfer.checksum = {};
    return transfer;
  }
  static void run_directive(MemoryFileSystem& disk, const Transfer& directive) {
    Process process(disk);
    process.open_transfer(directive);
    process.run_jobs();
    EXPECT_TRUE(process.get_status().published_digest);
  }
  /// Returns the disks that a power loss before any write or sync of `directive` leaves.
  std::vector<MemoryFileSystem> collect_crashed_disks(const Transfer& directive) {
    std::vector<MemoryFileSystem> disks;
    file_system_.set_fault_injector([&](FileOperation operation, const Path&) {
      if (operation != FileOperation::kRead) disks.emplace_back(file_system_).crash(disks.size());
      return false;
    });
    run_directive(file_system_, directive);
    file_system_.set_fault_injector({});
    EXPECT_FALSE(disks.empty());
    return disks;
  }
  void check_every_crash(const Transfer& directive, size_t expected_version_count) {
    for (MemoryFileSystem& disk : collect_crashed_disks(directive)) {
      if (Catalog(disk, "/data").find_usable_version("genome", "v1")) expect_published(disk, transfer_);
      run_directive(disk, directive);
      EXPECT_EQ(disk.get_status("/data/datasets/genome").has_value(), expected_version_count > 0);
      MemoryFileSystem durable = disk.copy_durable_state();
      EXPECT_EQ(Catalog(durable, "/data").list_versions("genome").size(), expected_version_count);
      EXPECT_EQ(Process(durable).get_store().load_transfers().back().announcement.value.transfer, directive.identity);
    }
  }
};

TEST_F(DirectiveReplicaTest, CrashAtEveryStepOfARetirement) {
  check_every_crash(build_directive(Directive::kRetire), 0);
}

TEST_F(DirectiveReplicaTest, CrashAtEveryStepOfARevocation) {
  check_every_crash(build_directive(Directive::kRevoke), 1);
}

TEST_F(DirectiveReplicaTest, LaterCommitDoesNotReopenARevokedLabel) {
  run_directive(file_system_, build_directive(Directive::kRevoke));
  const Transfer repeated(build_sample_dataset(), 9, "v1");
  Process process(file_system_);
  process.receive(repeated);
  EXPECT_EQ(process.get_status().failure.value().reason, EjectionReason::kVersionConflict);
  EXPECT_FALSE(is_gate_open());
}

}  // namespace
}  // namespace treecast::replica_test
