#include "replica_fixture.h"
#include "storage/replica/disk_replica.h"

namespace treecast::replica_test {
namespace {

using ReplicaReopeningTest = ReplicaFixture;

TEST_F(ReplicaReopeningTest, RestartDuringAnOpenDoesNotDisturbTheVerification) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    MemoryFileSystem file_system;
    Process process(file_system, seed);
    process.open_transfer(transfer_);
    process.deliver({0, transfer_.get_frame_begin(3)});
    process.run_until_idle();

    auto& replica = dynamic_cast<DiskReplica&>(process.get_replica());
    for (int restart_count = 0; restart_count < 20; ++restart_count) {
      replica.restart_verification();
      for (uint64_t step_count = 0; step_count < seed % 5; ++step_count) process.run_step();
    }
    process.run_until_idle();
    process.fetch_missing();

    ASSERT_FALSE(process.get_status().failure) << "seed " << seed << ": " << process.get_status().failure->detail;
    expect_published(file_system, transfer_);
  }
}

}  // namespace
}  // namespace treecast::replica_test
