// Versions that share files through hard links or reflinks.

#include "replica_fixture.h"
#include "storage/dataset/tree_snapshot.h"
#include "storage/fs/file_operations.h"

namespace treecast::replica_test {
namespace {

class SharedStorageTest : public ReplicaFixture {
 protected:
  /// The sample dataset with one other byte in genome.fa, whose size and time stay.
  static Dataset build_edited_dataset() {
    Dataset dataset = build_sample_dataset();
    dataset.content[5'000] ^= 1;
    return dataset;
  }

  static bool passes_gate(FileSystem& disk, const std::string& label) {
    const std::optional<PublishedVersion> version = Catalog(disk, "/data").find_usable_version("genome", label);
    return version && !TreeSnapshot::find_changed_path(disk, "/data", *version);
  }

  Path get_path(const std::string& label) const { return kVersionDirectory.parent_path() / label / "genome.fa"; }

  /// Receives `transfer`, and checks that a power loss before any file operation would leave `kept` usable.
  void receive_with_power_losses(const Transfer& transfer, const Transfer& kept) {
    std::deque<MemoryFileSystem> images;
    file_system_.set_fault_injector([&](FileOperation operation, const Path&) {
      if (operation != FileOperation::kRead) images.push_back(file_system_);
      return false;
    });
    process_.receive(transfer, transfer.content_ranges);
    file_system_.set_fault_injector({});
    for (uint64_t seed = 0; seed < 4 * images.size() && !HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      MemoryFileSystem disk = images[seed / 4];
      if (seed % 4 > 0) disk.crash(seed);
      EXPECT_TRUE(passes_gate(disk, kept.identity.version));
      Process(disk, seed).receive(transfer, transfer.content_ranges);
      for (const Transfer* expected : {&kept, &transfer}) {
        expect_published(disk, *expected);
        EXPECT_TRUE(passes_gate(disk, expected->identity.version));
      }
    }
  }

  const Transfer second_{build_sample_dataset(), 2, "v2"};
  const Transfer edited_{build_edited_dataset(), 3, "v3"};
  const uint64_t metadata_size_ = second_.log.size() - second_.dataset.content.size();
  Process process_{file_system_};
};

TEST_F(SharedStorageTest, LinkingReportsProgress) {
  process_.receive(transfer_);
  EXPECT_EQ(process_.get_status().seeded_byte_count, 0U);
  process_.receive(second_, second_.content_ranges);
  EXPECT_EQ(process_.get_status().seeded_byte_count, second_.dataset.content.size());
}

TEST_F(SharedStorageTest, FramesThatWaitForLinkingAreNoBacklog) {
  process_.receive(transfer_);
  process_.open_transfer(second_);
  process_.deliver({0, second_.get_frame_begin(2)});
  std::optional<ReplicaStatus> linking_status;
  process_.step_observer = [&] {
    if (!linking_status && file_system_.get_status(get_path("v1"))->link_count > 1)
      linking_status = process_.get_status();
  };
  process_.run_until_idle();
  EXPECT_TRUE(linking_status.value().is_awaiting_local_job);
  EXPECT_EQ(linking_status.value().backlog_size, 0U);
  EXPECT_FALSE(process_.get_status().is_awaiting_local_job);
}

TEST_F(SharedStorageTest, UnchangedFileIsLinkedEvenIfItsBytesAreSent) {
  process_.receive(transfer_);
  process_.receive(second_);
  EXPECT_EQ(file_system_.get_status(get_path("v2"))->link_count, 2U);
  expect_published(file_system_, second_);
}

TEST_F(SharedStorageTest, UnchangedFilesAreReadBeforeTheirHeadersArriveAndNotAgain) {
  process_.receive(transfer_);
  size_t read_count = 0;
  file_system_.set_fault_injector([&](FileOperation operation, const Path& path) {
    read_count += operation == FileOperation::kRead && path.filename() == "genome.fa" ? 1 : 0;
    return false;
  });
  process_.open_transfer(second_);
  process_.deliver({0, second_.content_ranges.get_ranges().front().begin - 1});
  process_.run_until_idle();
  EXPECT_EQ(read_count, 10U);
  process_.fetch_missing(second_.content_ranges);
  EXPECT_EQ(read_count, 10U);
  EXPECT_TRUE(passes_gate(file_system_, "v2"));
}

TEST_F(SharedStorageTest, OnlyChangedChunksAreFetchedWithEachKindOfSharing) {
  process_.receive(transfer_);
  for (const StorageSharing sharing : {StorageSharing::kNone, StorageSharing::kHardLinks, StorageSharing::kReflinks}) {
    MemoryFileSystem disk = file_system_;
    disk.set_storage_sharing(sharing);
    EXPECT_EQ(Process(disk).receive(edited_, edited_.content_ranges), metadata_size_ + 250);
    expect_published(disk, edited_);
    expect_published(disk, transfer_);
    EXPECT_TRUE(passes_gate(disk, "v1") && passes_gate(disk, "v3"));
  }
}

TEST_F(SharedStorageTest, PowerLossDuringLinkingReplacementOrCleanUpLeavesTheOtherGateOpen) {
  process_.receive(transfer_);
  process_.receive(second_, second_.content_ranges);
  receive_with_power_losses(edited_, second_);
  EXPECT_FALSE(file_system_.get_status(kVersionDirectory));
}

TEST_F(SharedStorageTest, LinkingHidesNoEarlierOrLaterChange) {
  process_.receive(transfer_);
  file_system_.set_mode(get_path("v1"), 0444);
  process_.receive(second_, second_.content_ranges);
  EXPECT_FALSE(passes_gate(file_system_, "v1"));
  EXPECT_TRUE(passes_gate(file_system_, "v2"));
  file_system_.set_mode(get_path("v1"), 0444);
  EXPECT_FALSE(passes_gate(file_system_, "v2"));
}

TEST_F(SharedStorageTest, SlowSyncsAndLinksLeaveTheGateOpen) {
  constexpr int64_t kDelayNs = 12'000'000'000;
  process_.receive(transfer_);
  file_system_.set_fault_injector([&](FileOperation operation, const Path&) {
    if (operation == FileOperation::kSync) file_system_.advance_clock(kDelayNs);
    return false;
  });
  const std::vector<Path> paths{get_path("v1"), kVersionDirectory / "index/build.sh"};
  LinkJournal(file_system_, "/data/datasets/genome/links").change_links(paths, [&](size_t index) {
    EXPECT_TRUE(file_system_.try_create_hard_link(paths[index], "/link" + std::to_string(index)));
    EXPECT_TRUE(passes_gate(file_system_, "v1"));
    file_system_.advance_clock(kDelayNs);
  });
  EXPECT_TRUE(file_system_.get_status("/link1") && passes_gate(file_system_, "v1"));
}

TEST_F(SharedStorageTest, RepairNeverWritesThroughASharedInode) {
  process_.receive(transfer_);
  process_.receive(second_, second_.content_ranges);
  for (const uint64_t size : {100, 10'000, 20'000}) {
    MemoryFileSystem disk = file_system_;
    disk.open_file(get_path("v1"), OpenMode::kWrite)->resize(size);
    disk.corrupt_byte(get_path("v1"), 50);
    const std::optional<Bytes> damaged_contents = read_file(disk, get_path("v1"));
    Process(disk).receive(second_);
    expect_published(disk, second_);
    EXPECT_EQ(read_file(disk, get_path("v1")), damaged_contents);
    EXPECT_FALSE(passes_gate(disk, "v1"));
  }
}

TEST_F(SharedStorageTest, PushFindsSilentCorruptionAndClosesTheOlderGate) {
  process_.receive(transfer_);
  file_system_.corrupt_byte(get_path("v1"), 9'000);
  EXPECT_EQ(process_.receive(second_, second_.content_ranges), metadata_size_ + 250);
  expect_published(file_system_, second_);
  EXPECT_FALSE(is_gate_open("v1"));
}

TEST_F(SharedStorageTest, UnreadableSharedFileIsReplaced) {
  process_.receive(transfer_);
  const uint64_t inode = file_system_.get_status(get_path("v1"))->inode;
  file_system_.set_fault_injector([&](FileOperation operation, const Path& path) {
    return operation == FileOperation::kRead && file_system_.get_status(path).value_or(FileStatus{}).inode == inode;
  });
  process_.receive(second_, second_.content_ranges);
  expect_published(file_system_, second_);
  EXPECT_FALSE(is_gate_open("v1"));
}

TEST_F(SharedStorageTest, JournalStaysSmallOverManyVersions) {
  for (TransferId id = 1; id <= 300; ++id) {
    const Transfer transfer(build_sample_dataset(), id, "v" + std::to_string(id));
    Process(file_system_).receive(transfer, transfer.content_ranges);
  }
  EXPECT_TRUE(passes_gate(file_system_, "v299") && passes_gate(file_system_, "v300"));
  EXPECT_LT(file_system_.get_status("/data/datasets/genome/links")->size, 16 * kKiB);
}

}  // namespace
}  // namespace treecast::replica_test
