// Read errors, failed syncs and damaged records cost no intact data, and leave no gate in a wrong state.

#include "replica_fixture.h"
#include "storage/dataset/goal_applier.h"
#include "storage/dataset/tree_snapshot.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/io_error.h"
#include "storage/migration/format_check.h"

namespace treecast::replica_test {
namespace {

/// Calls `before_open` for each file that is opened, and drops the lost pages of an evicted file.
class InterceptingFileSystem : public MemoryFileSystem {
 public:
  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override {
    if (before_open) before_open(path);
    return MemoryFileSystem::open_file(path, mode);
  }

  void evict_cached_files(const Path& path) override {
    if (get_status(path)->type != FileType::kRegular) return;
    sync_paths({&path, 1});
    MemoryFileSystem disk = copy_durable_state();
    Bytes contents = read_file(disk, path).value();
    contents.resize(get_status(path)->size);
    open_file(path, OpenMode::kWrite)->write(0, contents);
  }

  std::function<void(const Path&)> before_open;
};

class StorageFaultTest : public ReplicaFixture {
 protected:
  static bool passes_gate(FileSystem& disk, const std::string& label = "v1") {
    const std::optional<PublishedVersion> version = Catalog(disk, "/data").find_usable_version("genome", label);
    return version && !TreeSnapshot::find_changed_path(disk, "/data", *version);
  }

  static void audit_versions(FileSystem& disk) {
    Process process(disk);
    process.get_store().audit_versions();
    process.run_until_idle();
  }

  static void fail_operation(MemoryFileSystem& disk, FileOperation failing_operation, const Path& failing_path) {
    disk.set_fault_injector([=](FileOperation operation, const Path& path) {
      return operation == failing_operation && path == failing_path;
    });
  }

  const Path kRecordPath = "/data/datasets/genome/labels/v1/record";
  const Path kStagingDirectory = kFrameFile.parent_path() / "staging";
  const Transfer second_{build_sample_dataset(2), 2, "v2"};
};

TEST_F(StorageFaultTest, SecondFailedSyncKeepsTheDurableFrames) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.deliver({0, transfer_.get_frame_begin(6)});
  process.run_until_idle();
  const Offset durable_end = process.get_status().durable_end;
  ASSERT_EQ(durable_end, transfer_.get_frame_begin(6));
  fail_operation(file_system_, FileOperation::kSync, kStagingDirectory / "genome.fa");
  for (int attempt = 0; attempt < 2; ++attempt) {
    process.receive(transfer_);
    ASSERT_TRUE(process.get_status().failure);
  }
  file_system_.set_fault_injector(nullptr);
  EXPECT_LE(process.receive(transfer_), transfer_.log.size() - durable_end);
  MemoryFileSystem disk = file_system_.copy_durable_state();
  expect_published(disk, transfer_);
}

TEST_F(StorageFaultTest, SizeThatAFailedAttemptLeftInMemoryBecomesDurable) {
  Transfer transfer(Dataset().add_file("zeros", Bytes(1000)));
  transfer.binding_state = BindingState::kProposed;
  Process(file_system_).receive(transfer);
  file_system_.set_durable_size(kStagingDirectory / "zeros", 0);
  transfer.binding_state = BindingState::kCommitted;
  Process(file_system_).receive(transfer);
  EXPECT_EQ(file_system_.copy_durable_state().get_status(kVersionDirectory / "zeros").value().size, 1000U);
}

TEST_F(StorageFaultTest, RepairedLinkIsDurable) {
  Process(file_system_).receive(transfer_);
  for (const bool uses_auditor : {false, true}) {
    file_system_.set_modification_time(kVersionDirectory / "index/link", 5);
    bool is_link_synced = false;
    file_system_.set_fault_injector([&](FileOperation operation, const Path& path) {
      is_link_synced |= operation == FileOperation::kSync && path == kVersionDirectory / "index/link";
      return false;
    });
    if (uses_auditor) {
      audit_versions(file_system_);
    } else {
      Process(file_system_).receive(transfer_);
    }
    file_system_.set_fault_injector(nullptr);
    EXPECT_TRUE(is_link_synced) << uses_auditor;
    EXPECT_TRUE(passes_gate(file_system_));
  }
}

TEST_F(StorageFaultTest, ModeThatTheAuditorRestoresIsDurable) {
  Process(file_system_).receive(transfer_);
  file_system_.set_mode(kVersionDirectory / "genome.fa", 0666);
  file_system_.sync_paths(std::array{kVersionDirectory / "genome.fa"});
  audit_versions(file_system_);
  MemoryFileSystem disk = file_system_.copy_durable_state();
  EXPECT_TRUE(passes_gate(disk));
}

TEST_F(StorageFaultTest, ReadersOfRestrictedMetadataAreDurable) {
  struct : MemoryFileSystem {
    std::optional<uint32_t> find_group_id(const std::string&) override { return 50; }
  } disk;
  Dataset dataset = build_sample_dataset();
  dataset.manifest.root_mode = 0750;
  dataset.manifest.root_group_index = 0;
  dataset.manifest.groups = {{"lab"}};
  Process(disk).receive(Transfer(dataset));
  for (const Path& path : {kFrameFile, kFrameFile.parent_path() / "snapshot"}) {
    const FileStatus status = disk.copy_durable_state().get_status(path).value();
    EXPECT_EQ(std::pair(status.mode, status.group_id), std::pair(0640U, 50U)) << path;
  }
}

TEST_F(StorageFaultTest, ContradictingCommitWaitsForAFlock) {
  Process(file_system_).receive(transfer_);
  std::unique_ptr<File> lock = file_system_.open_file(kVersionDirectory, OpenMode::kRead);
  ASSERT_TRUE(lock->try_lock(LockMode::kShared));
  const std::optional<Bytes> expected = read_file(file_system_, kVersionDirectory / "genome.fa");
  const Transfer contradicting(build_sample_dataset(2), 9, "v1");
  Process(file_system_).receive(contradicting);
  EXPECT_EQ(read_file(file_system_, kVersionDirectory / "genome.fa"), expected);
  lock.reset();
  Process(file_system_).receive(contradicting);
  expect_published(file_system_, contradicting);
}

TEST_F(StorageFaultTest, HoldOfTheCurrentVersionFollowsAConcurrentPublication) {
  for (int open_index = 0; open_index < 5; ++open_index) {
    InterceptingFileSystem disk;
    Process(disk).receive(transfer_);
    int open_count = 0;
    disk.before_open = [&](const Path&) {
      if (open_count++ != open_index) return;
      Process(disk).receive(second_);
      Process(disk).receive(Transfer(build_sample_dataset(3), 3, "v3"));
    };
    EXPECT_TRUE(Catalog(disk, "/data").hold_version("genome", std::nullopt)) << open_index;
  }
}

TEST_F(StorageFaultTest, CleanAuditReopensTheGateThatAReadErrorClosed) {
  Process(file_system_).receive(transfer_);
  fail_operation(file_system_, FileOperation::kRead, kVersionDirectory / "genome.fa");
  audit_versions(file_system_);
  ASSERT_FALSE(is_gate_open());
  file_system_.set_fault_injector(nullptr);
  audit_versions(file_system_);
  EXPECT_TRUE(passes_gate(file_system_));
}

TEST_F(StorageFaultTest, LackOfDescriptorsIsNotDamage) {
  InterceptingFileSystem disk;
  Process(disk).receive(transfer_);
  disk.before_open = [](const Path& path) {
    if (path.filename() == "genome.fa") throw_io_error("open", path, EMFILE);
  };
  audit_versions(disk);
  EXPECT_TRUE(passes_gate(disk));
  Process(disk).receive(transfer_);
  EXPECT_TRUE(passes_gate(disk));
}

TEST_F(StorageFaultTest, LostPageOfTheLinkJournalHidesNoLaterRecord) {
  InterceptingFileSystem disk;
  Process(disk).receive(transfer_);
  const Transfer linked(build_sample_dataset(), 2, "v2");
  fail_operation(disk, FileOperation::kSync, "/data/datasets/genome/links");
  Process(disk).receive(linked);
  disk.set_fault_injector(nullptr);
  Process(disk).receive(linked);
  MemoryFileSystem durable = disk.copy_durable_state();
  EXPECT_TRUE(passes_gate(durable, "v1"));
  EXPECT_TRUE(passes_gate(durable, "v2"));
}

TEST_F(StorageFaultTest, DamagedRecordCostsNeitherTheVersionNorItsLog) {
  Process(file_system_).receive(transfer_);
  file_system_.corrupt_byte(kRecordPath, 20);
  GoalApplier(file_system_, "/data", "genome", {.retirement_generation = 1, .running_labels = {"v2"}})
      .withdraw_versions();
  Process(file_system_).receive(second_);
  EXPECT_EQ(Process(file_system_).receive(transfer_), 0U);
  expect_published(file_system_, transfer_);
}

TEST_F(StorageFaultTest, UnreadableRecordStopsNoOtherAudit) {
  Process(file_system_).receive(transfer_);
  Process(file_system_).receive(second_);
  file_system_.corrupt_byte("/data/datasets/genome/versions/v2/genome.fa", 0);
  fail_operation(file_system_, FileOperation::kRead, kRecordPath);
  audit_versions(file_system_);
  EXPECT_FALSE(is_gate_open("v2"));
}

TEST_F(StorageFaultTest, UnreadableRecordStopsNoLaterPush) {
  Process(file_system_).receive(transfer_);
  fail_operation(file_system_, FileOperation::kRead, kRecordPath);
  Process(file_system_).receive(second_);
  Process(file_system_).receive(Transfer(build_sample_dataset(3), 3, "v3"));
  EXPECT_EQ(file_system_.list_directory(kVersionDirectory.parent_path()), (std::vector<std::string>{"v2", "v3"}));
}

TEST_F(StorageFaultTest, DamagedFormatByteIsNotALaterFormat) {
  Process(file_system_).receive(transfer_);
  file_system_.open_file(kRecordPath, OpenMode::kWrite)->write(3, std::array<uint8_t, 1>{'3'});
  EXPECT_NO_THROW(require_known_formats(file_system_, "/data"));
  EXPECT_EQ(Process(file_system_).receive(transfer_), 0U);
  expect_published(file_system_, transfer_);
}

}  // namespace
}  // namespace treecast::replica_test
