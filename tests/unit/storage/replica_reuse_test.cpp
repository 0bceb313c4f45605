#include "replica_fixture.h"
#include "storage/fs/file_operations.h"

namespace treecast::replica_test {
namespace {

class ReplicaReuseTest : public ReplicaFixture {
 protected:
  /// The first version's largest file under another name, between 1,500 new bytes.
  Transfer next_{Dataset()
                     .add_file("added", generate_bytes(600, 7))
                     .add_file("renamed.fa", generate_bytes(10'000, 1))
                     .add_file("tail", generate_bytes(900, 8)),
                 2, "v2"};
  uint64_t metadata_size_ = next_.log.size() - next_.dataset.content.size();
};

TEST_F(ReplicaReuseTest, FetchesOnlyTheChunksThatTheBaseLacks) {
  Process(file_system_).receive(transfer_);
  for (uint64_t seed = 0; seed < 20; ++seed) {
    MemoryFileSystem disk = file_system_;
    Process process(disk, seed);
    process.open_transfer(next_);
    EXPECT_TRUE(process.get_status().has_base);
    EXPECT_EQ(process.fetch_missing(next_.content_ranges), metadata_size_ + 1'500);
    EXPECT_EQ(process.get_status().reused_byte_count, 10'000U);
    EXPECT_EQ(process.get_status().literal_end, next_.content_ranges.get_upper_bound());
    EXPECT_EQ(process.read(next_.get_range()), next_.log);
    expect_published(disk, next_);
    expect_published(disk, transfer_);
  }
}

TEST_F(ReplicaReuseTest, ScatteredChangesTakeOneReadAndOneWriteForEachFrame) {
  constexpr uint32_t kChunkSize = 50'001;
  const Transfer first(Dataset().add_file("large", generate_bytes(40 * 4 * kChunkSize, 1)), 1, "v1", kChunkSize);
  Dataset changed = first.dataset;
  ++changed.manifest.entries[0].modification_time_ns;
  for (size_t index = 0; index < 40; ++index) changed.content[(4 * index + 1) * kChunkSize + 20'000] ^= 1;
  const Transfer second(changed, 2, "v2", kChunkSize);
  for (const StorageSharing sharing : {StorageSharing::kHardLinks, StorageSharing::kReflinks}) {
    MemoryFileSystem disk;
    disk.set_storage_sharing(sharing);
    Process process(disk);
    process.receive(first);
    std::map<FileOperation, size_t> counts;
    disk.set_fault_injector([&](FileOperation operation, const Path& path) {
      if (path.filename() == "large") ++counts[operation];
      return false;
    });
    process.open_transfer(second);
    for (const Range payload : second.content_ranges.get_ranges()) {
      process.get_replica().skip({payload.begin, payload.begin + kChunkSize});
      process.get_replica().skip({payload.begin + 2 * kChunkSize, payload.end});
    }
    process.deliver(second.get_range());
    process.run_until_idle();

    EXPECT_EQ(process.get_status().reused_byte_count, 40 * 3 * kChunkSize);
    EXPECT_EQ(counts[FileOperation::kRead], 40U);
    // A copy also has some partial pages, and both have attributes.
    EXPECT_LE(counts[FileOperation::kWrite], sharing == StorageSharing::kReflinks ? 45U : 60U);
    expect_published(disk, second);
    expect_published(disk, first);
  }
}

TEST_F(ReplicaReuseTest, FindsAllMissingChunksBeforeTheFirstIsFetched) {
  Process process(file_system_);
  process.receive(transfer_);
  process.open_transfer(next_);
  for (const Range range : next_.content_ranges.get_ranges()) process.get_replica().skip(range);
  process.deliver(next_.get_range());
  process.run_until_idle();
  EXPECT_EQ(process.get_replica().get_received().count_values(), next_.log.size() - 1'500);
  EXPECT_EQ(process.get_replica().get_available().count_values(), metadata_size_ + 10'000);
}

TEST_F(ReplicaReuseTest, FetchesTheCorruptChunkOfTheBase) {
  Process process(file_system_);
  process.receive(transfer_);
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 3'000);
  EXPECT_EQ(process.receive(next_, next_.content_ranges), metadata_size_ + 1'500 + 250);
  EXPECT_EQ(process.get_status().corrupt_frame_count, 0U);
  expect_published(file_system_, next_);
}

TEST_F(ReplicaReuseTest, FetchesEverythingWithoutAUsableBase) {
  Process process(file_system_);
  process.receive(transfer_);
  remove_recursively(file_system_, kFrameFile.parent_path());
  EXPECT_EQ(process.receive(next_, next_.content_ranges), next_.log.size());
  expect_published(file_system_, next_);
}

TEST_F(ReplicaReuseTest, FetchesSkippedHeaders) {
  Process process(file_system_);
  process.receive(transfer_);
  process.receive(next_, {next_.get_range()});
  EXPECT_EQ(process.get_status().reused_byte_count, 10'000U);
  expect_published(file_system_, next_);
}

TEST_F(ReplicaReuseTest, CopiesRepeatedContentFromEarlierFrames) {
  Dataset dataset;
  for (const char* name : {"a", "b", "c", "d", "e"}) dataset.add_file(name, generate_bytes(5'100, 1));
  const Transfer transfer(dataset);
  for (uint64_t seed = 0; seed < 20; ++seed) {
    MemoryFileSystem disk;
    EXPECT_EQ(Process(disk, seed).receive(transfer, transfer.content_ranges), transfer.log.size() - 20'400);
    expect_published(disk, transfer);
  }
}

TEST_F(ReplicaReuseTest, ReusesAndThenRemovesAnAbandonedTransfer) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.deliver({0, transfer_.content_ranges.get_ranges()[5].end});
  process.run_until_idle();
  process.receive(next_, next_.content_ranges);
  EXPECT_EQ(process.get_status().reused_byte_count, 6'000U);
  expect_published(file_system_, next_);
  EXPECT_FALSE(file_system_.get_status(kFrameFile.parent_path()));
}

}  // namespace
}  // namespace treecast::replica_test
