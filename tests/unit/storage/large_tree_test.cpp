// The gate's test of a tree of several batches, and the stored index of a version's chunks.

#include "crypto/sha256.h"
#include "replica_fixture.h"
#include "storage/dataset/chunk_index.h"
#include "storage/dataset/frame_file.h"
#include "storage/dataset/snapshot_comparison.h"
#include "storage/dataset/snapshot_file.h"
#include "storage/fs/file_operations.h"

namespace treecast::replica_test {
namespace {

class LargeSnapshotTest : public testing::Test {
 protected:
  static constexpr size_t kDirectoryCount = 35;
  static constexpr size_t kFileCount = 1000;

  void SetUp() override {
    create_directories(file_system_, "/root");
    create_directories(file_system_, "/links");
    file_system_.set_mode("/root", manifest_.root_mode);
    for (size_t directory = 0; directory < kDirectoryCount; ++directory) {
      const std::string prefix = fmt::format("{:02}", directory);
      file_system_.create_directory("/root/" + prefix);
      manifest_.entries.push_back({prefix, EntryType::kDirectory});
      for (size_t file = 0; file < kFileCount; ++file) {
        manifest_.entries.push_back({fmt::format("{}/{:04}", prefix, file)});
        file_system_.open_file("/root/" + manifest_.entries.back().path, OpenMode::kWrite);
      }
    }
    std::vector<uint64_t> times_ns;
    for (ManifestEntry& entry : manifest_.entries) {
      const FileStatus status = file_system_.get_status("/root/" + entry.path).value();
      entry.mode = status.mode;
      entry.modification_time_ns = status.modification_time_ns;
      times_ns.push_back(status.change_time_ns);
    }
    save_snapshot(file_system_, "/snapshot", manifest_, times_ns);
  }

  std::optional<Path> find_changed_path() {
    SnapshotReader reader(file_system_, "/snapshot");
    EXPECT_TRUE(reader.is_intact());
    bool needs_rehash = false;
    std::optional<Path> path = compare_with_snapshot(file_system_, "/root", reader, "/journal", needs_rehash);
    EXPECT_FALSE(needs_rehash);
    return path;
  }

  MemoryFileSystem file_system_;
  Manifest manifest_;
};

TEST_F(LargeSnapshotTest, ReaderReturnsEveryEntryWithItsGroup) {
  manifest_.groups = {{"lab", 7}, {"staff", 9}};
  for (size_t index = 1; index < manifest_.entries.size(); index += 3) {
    if (manifest_.entries[index].type == EntryType::kFile) manifest_.entries[index].group_index = index % 2;
  }
  std::vector<uint64_t> times_ns(manifest_.entries.size());
  std::iota(times_ns.begin(), times_ns.end(), uint64_t{1} << 60);
  save_snapshot(file_system_, "/snapshot", manifest_, times_ns);
  SnapshotReader reader(file_system_, "/snapshot");
  StoredSnapshot result{reader.get_root()};
  for (SnapshotReader::Batch batch; reader.read_batch(batch);) {
    EXPECT_LT(batch.change_times_ns.size(), times_ns.size());
    std::ranges::copy(batch.manifest->entries, std::back_inserter(result.manifest.entries));
    std::ranges::copy(batch.change_times_ns, std::back_inserter(result.change_times_ns));
  }
  EXPECT_TRUE(result.manifest == manifest_);
  EXPECT_TRUE(result.change_times_ns == times_ns);
  file_system_.corrupt_byte("/snapshot", 300'000);
  EXPECT_FALSE(SnapshotReader(file_system_, "/snapshot").is_intact());
}

// Directory 32 begins in the first batch and ends in the second.
TEST_F(LargeSnapshotTest, NamesExtraAndMissingEntries) {
  EXPECT_EQ(find_changed_path(), std::nullopt);
  file_system_.create_directory("/root/10a");
  EXPECT_EQ(find_changed_path(), "/root/10a");
  file_system_.open_file("/root/32/0990a", OpenMode::kWrite);
  EXPECT_EQ(find_changed_path(), "/root/32/0990a");
  file_system_.remove("/root/32/0999");
  EXPECT_EQ(find_changed_path(), "/root/32/0999");
}

TEST_F(LargeSnapshotTest, OnlyJournaledLinksKeepTheGateOpen) {
  LinkJournal journal(file_system_, "/journal");
  size_t link_count = 0;
  for (const char* directory : {"00", "34", "00"}) {
    std::vector<Path> paths;
    for (size_t file = 0; file < kFileCount; ++file) paths.emplace_back(fmt::format("/root/{}/{:04}", directory, file));
    journal.change_links(paths, [&](size_t index) {
      EXPECT_TRUE(file_system_.try_create_hard_link(paths[index], fmt::format("/links/{}", link_count++)));
    });
  }
  EXPECT_EQ(find_changed_path(), std::nullopt);
  EXPECT_TRUE(file_system_.try_create_hard_link("/root/34/0500", "/links/foreign"));
  EXPECT_EQ(find_changed_path(), "/root/34/0500");
}

using StoredChunkIndexTest = ReplicaFixture;

TEST_F(StoredChunkIndexTest, ReplacesTheScanUntilItIsDamagedOrOutdated) {
  Process(file_system_).receive(transfer_);
  FrameHeader header;
  scan_frame_file(*file_system_.open_file(kFrameFile, OpenMode::kRead), [&](const FrameHeader& stored, ByteView) {
    if (stored.kind == FrameKind::kContent && stored.content_offset < 5'000) header = stored;
  });
  size_t read_count = 0;
  file_system_.set_fault_injector([&](FileOperation operation, const Path& path) {
    read_count += operation == FileOperation::kRead && path == kFrameFile ? 1 : 0;
    return false;
  });
  const auto scans_frame_file = [&] {
    read_count = 0;
    const ChunkIndex index(file_system_, {{kFrameFile.parent_path(), kVersionDirectory}}, 0);
    const bool has_scanned = read_count > 0;
    const ChunkLocations locations = index.locate_chunks(header);
    EXPECT_EQ(locations.front(), (ChunkLocation{0, header.content_offset}));
    Bytes chunk(header.chunks.back().size);
    index.read(locations.back().value(), chunk);
    EXPECT_EQ(compute_sha256(chunk), header.chunks.back().digest);
    return has_scanned;
  };
  EXPECT_TRUE(scans_frame_file());
  EXPECT_FALSE(scans_frame_file());
  file_system_.corrupt_byte(kFrameFile.parent_path() / "chunk-index", 100);
  EXPECT_TRUE(scans_frame_file());
  file_system_.set_modification_time(kFrameFile, 1);
  EXPECT_TRUE(scans_frame_file());
  EXPECT_FALSE(scans_frame_file());
}

}  // namespace
}  // namespace treecast::replica_test
