#include <gmock/gmock.h>

#include "replica_fixture.h"
#include "storage/fs/file_operations.h"

namespace treecast::replica_test {
namespace {

using testing::ElementsAre;

class CatalogTest : public ReplicaFixture {
 protected:
  void publish_version(uint64_t number) {
    Process(file_system_).receive(Transfer(build_sample_dataset(number), number, "v" + std::to_string(number)));
  }
  std::vector<std::string> list_entries(const std::string& directory) {
    return file_system_.list_directory("/data/datasets/genome/" + directory);
  }
  std::string get_current_label() const { return catalog_.find_version("genome", {}).value().record.transfer.version; }
};

TEST_F(CatalogTest, GateNeedsTheRequestedVersion) {
  EXPECT_FALSE(is_gate_open(std::nullopt));
  publish_version(1);
  EXPECT_TRUE(is_gate_open(std::nullopt));
  EXPECT_FALSE(is_gate_open("v2"));
  EXPECT_EQ(catalog_.find_usable_version("genome", "v1")->directory, kVersionDirectory);
  EXPECT_THAT(catalog_.list_datasets(), ElementsAre("genome"));
}

TEST_F(CatalogTest, RefusesInvalidNames) {
  EXPECT_THROW(catalog_.list_versions("../x"), UsageError);
  EXPECT_THROW(is_gate_open("../v1"), UsageError);
}

TEST_F(CatalogTest, DamageMarkSurvivesAPowerLoss) {
  publish_version(1);
  catalog_.mark_damaged("genome", "v1");
  file_system_ = file_system_.copy_durable_state();
  EXPECT_FALSE(is_gate_open());
  EXPECT_FALSE(is_gate_open(std::nullopt));
  EXPECT_FALSE(catalog_.hold_version("genome", "v1"));
}

TEST_F(CatalogTest, CleanUpKeepsTheNewestVersionsAndThoseHeld) {
  publish_version(1);
  std::optional<VersionHold> hold = catalog_.hold_version("genome", std::nullopt);
  for (uint64_t number : {2, 3, 4}) publish_version(number);
  EXPECT_THAT(list_entries("versions"), ElementsAre("v1", "v3", "v4"));
  expect_published(file_system_, transfer_);

  hold.reset();
  publish_version(5);
  EXPECT_THAT(list_entries("versions"), ElementsAre("v4", "v5"));
  EXPECT_EQ(list_entries("logs").size(), 2U);
  EXPECT_TRUE(list_entries("trash").empty());
}

TEST_F(CatalogTest, SameContentsUnderANewTransferBecomeCurrent) {
  publish_version(1);
  publish_version(2);
  const Transfer rollback(build_sample_dataset(1), 3, "v1");
  EXPECT_EQ(Process(file_system_).receive(rollback, rollback.content_ranges),
            rollback.log.size() - rollback.dataset.content.size());
  EXPECT_EQ(get_current_label(), "v1");
  expect_published(file_system_, rollback);
  EXPECT_THAT(list_entries("logs/0000000000000003"), ElementsAre("frames", "snapshot"));
  publish_version(4);
  EXPECT_THAT(list_entries("versions"), ElementsAre("v1", "v4"));
}

TEST_F(CatalogTest, RepublishingKeepsTheDirectoryThatAJobHolds) {
  publish_version(1);
  const std::optional<VersionHold> hold = catalog_.hold_version("genome", "v1");
  Process(file_system_).receive(Transfer(build_sample_dataset(1), 2, "v1"));
  for (uint64_t number : {3, 4}) publish_version(number);
  EXPECT_TRUE(is_gate_open());
  EXPECT_EQ(hold->directory_lock->get_status().inode, file_system_.get_status(kVersionDirectory).value().inode);
  expect_published(file_system_, transfer_);
}

/// Has the label and the manifest of the fixture's transfer.
Transfer build_transfer_with_changed_first_byte(BindingState state) {
  Dataset dataset = build_sample_dataset();
  ++dataset.content.front();
  Transfer transfer(dataset, 9, "v1");
  transfer.binding_state = state;
  return transfer;
}

TEST_F(CatalogTest, ProposalOfOtherContentsIsRefusedEvenAfterTheVersionIsDeleted) {
  const Transfer conflicting = build_transfer_with_changed_first_byte(BindingState::kProposed);
  Process process(file_system_);
  process.receive(transfer_);
  process.receive(conflicting);
  EXPECT_EQ(process.get_status().label.value().checksum, transfer_.checksum);
  EXPECT_FALSE(process.get_status().published_digest);
  expect_published(file_system_, transfer_);

  for (uint64_t number : {2, 3}) publish_version(number);
  ASSERT_FALSE(file_system_.get_status(kFrameFile));
  process.receive(conflicting);
  EXPECT_EQ(process.get_status().label.value().checksum, transfer_.checksum);
  EXPECT_EQ(get_current_label(), "v3");
}

TEST_F(CatalogTest, AcceptedProposalIsDurableAndExcludesOthers) {
  Transfer first = transfer_;
  first.binding_state = BindingState::kProposed;
  Process(file_system_).receive(first);
  EXPECT_FALSE(is_gate_open());
  MemoryFileSystem disk = file_system_.copy_durable_state();
  Process process(disk);
  process.receive(build_transfer_with_changed_first_byte(BindingState::kProposed));
  EXPECT_EQ(process.get_status().label.value().checksum, first.checksum);
}

TEST_F(CatalogTest, CommitOfOtherContentsWithdrawsTheCopyAndReplacesIt) {
  const Transfer committed = build_transfer_with_changed_first_byte(BindingState::kCommitted);
  Process process(file_system_);
  process.receive(transfer_);
  process.open_transfer(committed);
  process.run_until_idle();
  EXPECT_FALSE(is_gate_open());
  EXPECT_FALSE(catalog_.is_current("genome", "v1"));
  process.receive(transfer_);
  EXPECT_FALSE(is_gate_open());
  process.receive(committed);
  expect_published(file_system_, committed);
}

TEST_F(CatalogTest, DamagedFrameFileCausesNoConflict) {
  publish_version(1);
  const Transfer repeated(build_sample_dataset(), 9, "v1");
  for (uint64_t offset = 0; offset < file_system_.get_status(kFrameFile)->size; offset += 97) {
    MemoryFileSystem disk = file_system_;
    disk.corrupt_byte(kFrameFile, offset);
    Process(disk).receive(repeated);
    expect_published(disk, repeated);
  }
}

TEST_F(CatalogTest, CheckerNamesEveryDamagedEntry) {
  publish_version(1);
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 9'999);
  file_system_.remove(kVersionDirectory / "empty");
  replace_file(file_system_, kVersionDirectory / "unused/extra", {});
  file_system_.open_file(kVersionDirectory / "index/build.sh", OpenMode::kWrite)->resize(1'701);
  file_system_.remove(kVersionDirectory / "index/link");
  file_system_.create_symlink("build.sh", kVersionDirectory / "index/link");
  EXPECT_THAT(find_damaged_paths(file_system_, "v1"),
              ElementsAre("empty", "genome.fa", "index/build.sh", "index/link", "unused/extra"));
}

TEST_F(CatalogTest, CheckerFindsADamagedDigest) {
  publish_version(1);
  const Offset first_payload_offset = transfer_.content_ranges.get_ranges().front().begin;
  file_system_.corrupt_byte(kFrameFile, first_payload_offset - sizeof(Signature) - 1);
  EXPECT_THAT(find_damaged_paths(file_system_, "v1"), ElementsAre(""));
}

}  // namespace
}  // namespace treecast::replica_test
