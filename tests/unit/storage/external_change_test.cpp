// Files that another process changes, and the permissions that prevent it.

#include "replica_fixture.h"
#include "storage/dataset/content_writer.h"
#include "storage/dataset/tree_snapshot.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"

namespace treecast::replica_test {
namespace {

class ExternalChangeTest : public ReplicaFixture {
 protected:
  /// Keeps the size and the modification time.
  void invert_first_byte(const Path& path) {
    const int64_t time_ns = file_system_.get_status(path)->modification_time_ns;
    Bytes contents = read_file(file_system_, path).value();
    contents[0] ^= 0xff;
    file_system_.open_file(path, OpenMode::kWrite)->write(0, contents);
    file_system_.set_modification_time(path, time_ns);
  }

  void receive_prefix(Offset end) {
    process_.open_transfer(transfer_);
    process_.deliver({0, end});
    process_.run_until_idle();
  }

  void expect_repair() {
    process_.fetch_missing();
    expect_published(file_system_, transfer_);
    EXPECT_EQ(find_changed_path(), std::nullopt);
  }

  void publish_two_versions() {
    process_.receive(transfer_);
    process_.receive(next_transfer_);
  }

  std::optional<Path> find_changed_path() {
    return TreeSnapshot::find_changed_path(file_system_, "/data", catalog_.find_version("genome", "v1").value());
  }

  const Path kStagingDirectory = kFrameFile.parent_path() / "staging";
  const std::vector<Range> payloads_ = transfer_.content_ranges.get_ranges();
  const Transfer next_transfer_{build_sample_dataset(2), 2, "v2"};
  Process process_{file_system_};
};

TEST_F(ExternalChangeTest, RepairsAPartialFileThatWasOverwritten) {
  receive_prefix(payloads_[3].end);
  invert_first_byte(kStagingDirectory / "genome.fa");
  expect_repair();
}

TEST_F(ExternalChangeTest, RepairsAPartialFileThatWasTruncated) {
  receive_prefix(payloads_[3].end);
  file_system_.open_file(kStagingDirectory / "genome.fa", OpenMode::kWrite)->resize(10);
  expect_repair();
}

TEST_F(ExternalChangeTest, RepairsAPartialFileThatChangedAfterItsReverification) {
  receive_prefix(payloads_[3].end);
  receive_prefix(payloads_[3].end);
  invert_first_byte(kStagingDirectory / "genome.fa");
  expect_repair();
}

TEST_F(ExternalChangeTest, ConsumedEndFallsToAChunkThatFailsInAnIncompleteFrame) {
  const Transfer transfer(Dataset().add_file("file", generate_bytes(5000, 1)));
  const Range payload = transfer.content_ranges.get_ranges().at(0);
  process_.open_transfer(transfer);
  process_.deliver({0, payload.end});
  process_.run_until_idle();
  invert_first_byte(kStagingDirectory / "file");
  file_system_.open_file(kStagingDirectory / "file", OpenMode::kWrite)->resize(payload.size() - 1);

  process_.open_transfer(transfer);
  // The fetcher requests nothing below consumed_end, and no job need follow the discard.
  process_.step_observer = [&] {
    EXPECT_LE(process_.get_status().consumed_end, process_.get_replica().get_received().get_contiguous_end(0));
  };
  process_.run_until_idle();

  ASSERT_EQ(process_.get_replica().get_received().get_contiguous_end(0), payload.begin);
  EXPECT_EQ(process_.get_status().consumed_end, payload.begin);
}

TEST_F(ExternalChangeTest, WriterFindsATruncationDuringItsWrite) {
  const Dataset dataset = Dataset().add_file("large", generate_bytes(kMinAllocatedFileSize, 1));
  TreeSnapshot snapshot({file_system_, "/data", std::make_shared<Manifest>(dataset.manifest)});
  snapshot.get_tree().create_entries();
  bool is_truncated = false;
  file_system_.set_fault_injector([&](FileOperation, const Path& path) {
    if (!std::exchange(is_truncated, true)) file_system_.open_file(path, OpenMode::kWrite)->resize(10);
    return false;
  });
  const std::unique_ptr<SyncGroup> sync_group = snapshot.get_tree().get_file_system().create_sync_group("/");
  ContentWriter writer(snapshot, *sync_group);
  const Range range{0, dataset.content.size()};
  EXPECT_THROW((writer.write(0, std::array{ByteView(dataset.content)}, {range}), writer.flush(range)),
               StoredDataChangedError);
}

TEST_F(ExternalChangeTest, WriterFindsAChangeElsewhereInASmallFileDuringItsWrite) {
  for (const bool changes_file : {false, true}) {
    const Dataset dataset = Dataset().add_file(changes_file ? "changed" : "intact", generate_bytes(3000, 1));
    TreeSnapshot snapshot({file_system_, "/data", std::make_shared<Manifest>(dataset.manifest)});
    const std::unique_ptr<SyncGroup> sync_group = snapshot.get_tree().get_file_system().create_sync_group("/");
    ContentWriter writer(snapshot, *sync_group);
    const auto write_part = [&](uint64_t offset) {
      writer.write(offset, std::array{ByteView(dataset.content).subspan(offset, 1000)}, {{0, kMaxOffset}});
      writer.flush({offset, offset + 1000});
    };
    write_part(1000);
    write_part(2000);
    bool is_change_due = changes_file;
    file_system_.set_fault_injector([&](FileOperation operation, const Path& path) {
      if (operation == FileOperation::kWrite && std::exchange(is_change_due, false))
        file_system_.open_file(path, OpenMode::kWrite)->write(2000, Bytes(100));
      return false;
    });

    write_part(0);

    file_system_.set_fault_injector({});
    EXPECT_EQ(writer.has_unwatched_write(), changes_file);
  }
}

TEST(OtherWriterTest, OnlyAWriterThatClosesDuringTheActionIsDetected) {
  FileSystem& file_system = get_posix_file_system();
  const Path path = Path(testing::TempDir()) / ("treecast-other-writer-" + std::to_string(getpid()));
  const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kWrite);
  EXPECT_EQ(file_system.detect_other_writer(path, [&] { file_system.open_file(path, OpenMode::kWrite)->resize(1); }),
            true);
  EXPECT_EQ(file_system.detect_other_writer(path, [&] { file->resize(2); }), false);
  EXPECT_EQ(file_system.detect_other_writer(path, [&] { read_file(file_system, path); }), false);
  file_system.remove(path);
}

TEST_F(ExternalChangeTest, RepairsACompleteStagedFile) {
  receive_prefix(payloads_.back().end);
  invert_first_byte(kStagingDirectory / "genome.fa");
  expect_repair();
}

TEST_F(ExternalChangeTest, RemovesAnExtraStagedFile) {
  receive_prefix(payloads_[3].end);
  replace_file(file_system_, kStagingDirectory / "unused/extra", {});
  expect_repair();
}

TEST_F(ExternalChangeTest, FailsIfAFileKeepsChanging) {
  receive_prefix(payloads_[0].end);
  for (size_t index = 1; index <= 4; ++index) {
    ASSERT_FALSE(process_.get_status().failure);
    file_system_.set_modification_time(kStagingDirectory / "genome.fa", 1);
    process_.deliver({0, payloads_[index].end});
    process_.run_until_idle();
  }
  EXPECT_TRUE(process_.get_status().failure.value().detail.ends_with("genome.fa"));
}

TEST_F(ExternalChangeTest, SnapshotStaysValidDuringReverificationAfterAPowerLoss) {
  Process(file_system_).receive(transfer_);
  file_system_ = file_system_.copy_durable_state();
  process_.step_observer = [&] { ASSERT_EQ(find_changed_path(), std::nullopt); };
  process_.receive(transfer_);
}

TEST_F(ExternalChangeTest, FileCheckRepairsThePublishedVersion) {
  process_.receive(transfer_);
  invert_first_byte(kVersionDirectory / "genome.fa");
  EXPECT_EQ(find_changed_path(), kVersionDirectory / "genome.fa");
  process_.get_store().check_files();
  process_.run_until_idle();
  expect_repair();
}

TEST_F(ExternalChangeTest, AuditFindsSilentCorruptionOfAKeptVersion) {
  publish_two_versions();
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 9'000);
  EXPECT_EQ(find_changed_path(), std::nullopt);
  process_.get_store().audit_versions();
  process_.run_until_idle();
  EXPECT_FALSE(is_gate_open("v1"));
  EXPECT_TRUE(is_gate_open("v2"));
}

TEST_F(ExternalChangeTest, AuditCoversAVersionWhoseReverificationAPushInterrupts) {
  process_.receive(transfer_);
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 9'000);
  const Transfer next(Dataset().add_file("other", generate_bytes(1000, 2)), 2, "v2");
  for (uint64_t step_count = 0; step_count < 40; ++step_count) {
    MemoryFileSystem disk = file_system_;
    Process process(disk);
    process.open_transfer(transfer_);
    process.get_store().audit_versions();
    for (uint64_t step = 0; step < step_count; ++step) process.run_step();
    process.receive(next);
    process.run_until_idle();
    ASSERT_FALSE(Catalog(disk, "/data").find_usable_version("genome", "v1")) << step_count << " steps";
  }
}

TEST_F(ExternalChangeTest, AuditRenewsTheSnapshotOfAnIntactVersion) {
  publish_two_versions();
  file_system_.set_mode(kVersionDirectory / "genome.fa", 0666);
  EXPECT_NE(find_changed_path(), std::nullopt);
  process_.get_store().check_files();
  process_.run_until_idle();
  EXPECT_EQ(find_changed_path(), std::nullopt);
  expect_published(file_system_, transfer_);
}

}  // namespace
}  // namespace treecast::replica_test
