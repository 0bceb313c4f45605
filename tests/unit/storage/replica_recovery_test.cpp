#include "replica_fixture.h"
#include "storage/fs/file_operations.h"

namespace treecast::replica_test {
namespace {

/// The disk before one file operation, and what the replica had claimed by then.
struct CrashPoint {
  MemoryFileSystem disk;
  Offset durable_end = 0;
  bool is_published = false;
};

class ReplicaRecoveryTest : public ReplicaFixture {
 protected:
  std::deque<CrashPoint> record_crash_points(const Transfer& transfer, const RangeSet& skipped) {
    std::deque<CrashPoint> points;
    Process process(file_system_);
    const auto record_point = [&] {
      points.push_back(
          {file_system_, process.get_status().durable_end, process.get_status().published_digest.has_value()});
    };
    file_system_.set_fault_injector([&](FileOperation operation, const Path&) {
      if (operation != FileOperation::kRead) record_point();
      return false;
    });
    process.open_transfer(transfer);
    for (const Range range : live_ranges_) process.receive_live_range(range, skipped);
    process.fetch_missing(skipped);
    file_system_.set_fault_injector(nullptr);
    record_point();
    EXPECT_TRUE(points.back().is_published);
    return points;
  }

  /// Crashes before every write and sync of a reception, with and without a power loss, and resumes.
  /// `check_disk` examines the disk after each crash.
  void check_every_crash(const Transfer& transfer, const std::function<void(MemoryFileSystem&)>& check_disk,
                         const RangeSet& skipped = {}) {
    uint64_t seed = 0;
    for (const CrashPoint& point : record_crash_points(transfer, skipped)) {
      for (const bool is_power_loss : {false, true, true}) {
        SCOPED_TRACE(++seed);
        MemoryFileSystem disk = point.disk;
        if (is_power_loss) disk.crash(seed);
        check_disk(disk);
        check_resumption(disk, transfer, point, seed);
        if (HasFailure()) return;
      }
    }
  }

  static void check_resumption(MemoryFileSystem& disk, const Transfer& transfer, const CrashPoint& point,
                               uint64_t seed) {
    if (point.is_published) expect_current(disk, transfer);
    Process process(disk, seed);
    if (point.durable_end > 0) {
      ASSERT_EQ(process.get_store().load_transfers().at(0).announcement.value.transfer, transfer.identity);
    }
    process.open_transfer(transfer);
    process.step_observer = [&] { ASSERT_TRUE(process.get_replica().get_received().contains({0, point.durable_end})); };
    process.fetch_missing();
    MemoryFileSystem durable = disk.copy_durable_state();
    expect_current(durable, transfer);
  }

  static void expect_current(MemoryFileSystem& disk, const Transfer& transfer) {
    expect_published(disk, transfer);
    const std::optional<PublishedVersion> current = Catalog(disk, "/data").find_usable_version("genome", std::nullopt);
    ASSERT_TRUE(current);
    EXPECT_EQ(current->record.transfer, transfer.identity);
    EXPECT_TRUE(current->is_hook_pending);
  }

  static void expect_intact_versions(MemoryFileSystem& disk) {
    for (const PublishedVersion& version : Catalog(disk, "/data").list_versions("genome")) {
      EXPECT_TRUE(find_damaged_paths(disk, version.record.transfer.version).empty());
    }
  }

  static void expect_intact_current_version(MemoryFileSystem& disk) {
    EXPECT_TRUE(Catalog(disk, "/data").find_usable_version("genome", std::nullopt));
    expect_intact_versions(disk);
  }

  std::vector<Range> live_ranges_;  ///< Received before the rest of the log.
};

TEST_F(ReplicaRecoveryTest, CrashAtEveryStepOfBackFilling) {
  live_ranges_ = {{transfer_.get_frame_begin(3), transfer_.get_frame_begin(6) + 500},
                  {transfer_.get_frame_begin(8), transfer_.log.size()}};
  check_every_crash(transfer_, expect_intact_versions);
}

TEST_F(ReplicaRecoveryTest, CrashAtEveryStepOfTheFirstVersion) { check_every_crash(transfer_, expect_intact_versions); }

TEST_F(ReplicaRecoveryTest, CrashAtEveryStepOfReuseAndCleanUp) {
  Process(file_system_).receive(Transfer(build_sample_dataset(9), 9, "v0"));
  Process(file_system_).receive(transfer_);
  const Transfer next(build_sample_dataset().add_file("version", generate_bytes(600, 5)), 2, "v2");
  check_every_crash(next, expect_intact_current_version, next.content_ranges);
}

TEST_F(ReplicaRecoveryTest, CrashAtEveryStepOfRepublishingALabel) {
  Process(file_system_).receive(transfer_);
  catalog_.clear_pending_hook("genome", "v1");
  check_every_crash(Transfer(build_sample_dataset(), 2, "v1"), expect_intact_current_version);
}

TEST_F(ReplicaRecoveryTest, CrashAtEveryStepOfARepair) {
  Process(file_system_).receive(transfer_);
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 4'000);
  remove_recursively(file_system_, kVersionDirectory / "index");
  replace_file(file_system_, kVersionDirectory / "extra", {});
  catalog_.mark_damaged("genome", "v1");
  check_every_crash(transfer_, [&](MemoryFileSystem& disk) {
    if (Catalog(disk, "/data").find_usable_version("genome", "v1")) expect_published(disk, transfer_);
  });
}

TEST_F(ReplicaRecoveryTest, IoErrorAtEveryStepEndsInADurableCopy) {
  for (uint64_t failing_index = 0; !HasFailure(); ++failing_index) {
    SCOPED_TRACE(failing_index);
    MemoryFileSystem disk;
    Process process(disk, failing_index);
    uint64_t operation_count = 0;
    FileOperation failed_operation{};
    disk.set_fault_injector([&](FileOperation operation, const Path&) {
      if (operation_count == failing_index) failed_operation = operation;
      return operation_count++ == failing_index;
    });
    process.receive(transfer_);
    if (operation_count <= failing_index) return;
    // An error in the clean-up that follows publication does not fail the replica.
    const bool is_published = process.get_status().published_digest.has_value();
    ASSERT_NE(process.get_status().failure.has_value(), is_published);
    ASSERT_TRUE(!is_published || failed_operation == FileOperation::kRead);
    const CrashPoint point{disk, process.get_status().durable_end, is_published};
    MemoryFileSystem durable = disk.copy_durable_state();
    check_resumption(durable, transfer_, point, failing_index);
    check_resumption(disk, transfer_, point, failing_index);
  }
}

TEST_F(ReplicaRecoveryTest, ReverificationEndsWhicheverReadFails) {
  Process(file_system_).receive(transfer_);
  for (uint64_t failing_index = 0;; ++failing_index) {
    MemoryFileSystem disk = file_system_;
    Process process(disk, failing_index);
    uint64_t read_count = 0;
    disk.set_fault_injector([&](FileOperation operation, const Path&) {
      return operation == FileOperation::kRead && read_count++ == failing_index;
    });
    process.receive(transfer_);
    ASSERT_TRUE(process.get_status().published_digest || process.get_status().failure) << "read " << failing_index;
    if (read_count <= failing_index) return;
  }
}

TEST_F(ReplicaRecoveryTest, WritesNoQueuedBatchAfterAFailedOne) {
  const Transfer transfer(Dataset().add_file("large", generate_bytes(16 * kMiB, 1)), 1, "v1", 64 * kKiB);
  for (uint64_t seed = 0; seed < 20; ++seed) {
    MemoryFileSystem disk;
    size_t write_count = 0;
    disk.set_fault_injector([&](FileOperation operation, const Path& path) {
      return operation == FileOperation::kWrite && path.filename() == "large" && ++write_count == 1;
    });
    Process process(disk, seed);
    process.open_transfer(transfer);
    process.deliver(transfer.get_range());
    process.run_until_idle();
    EXPECT_TRUE(process.get_status().failure) << seed;
    EXPECT_EQ(write_count, 1) << seed;
  }
}

TEST_F(ReplicaRecoveryTest, ReopensWhileJobsOfTheEarlierReplicaArePending) {
  for (uint64_t step_count = 0; step_count < 40; ++step_count) {
    MemoryFileSystem disk;
    Process process(disk, step_count);
    process.open_transfer(transfer_);
    process.deliver(transfer_.get_range());
    for (uint64_t step = 0; step < step_count; ++step) process.run_step();
    process.receive(transfer_);
    expect_current(disk, transfer_);
  }
}

TEST_F(ReplicaRecoveryTest, StoredBytesAreReceivedAtOnceButClaimedOnlyAfterVerification) {
  Process(file_system_).receive(transfer_);
  catalog_.clear_pending_hook("genome", "v1");
  Process process(file_system_);
  process.open_transfer(transfer_);
  EXPECT_TRUE(process.get_replica().get_received().contains(transfer_.get_range()));
  EXPECT_TRUE(process.get_replica().get_available().empty());
  EXPECT_EQ(process.get_status().durable_end, 0U);
  EXPECT_FALSE(process.get_status().published_digest);

  process.step_observer = [&] { ASSERT_TRUE(is_gate_open()); };
  process.run_jobs();
  EXPECT_EQ(process.get_status().published_digest, transfer_.checksum);
  EXPECT_FALSE(catalog_.find_version("genome", "v1")->is_hook_pending);
}

TEST_F(ReplicaRecoveryTest, WritesNewFramesWhileAStoredFrameAwaitsRepair) {
  const std::vector<Range>& payloads = transfer_.content_ranges.get_ranges();
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.deliver({0, payloads[3].end});
  process.run_until_idle();
  const Path path = kFrameFile.parent_path() / "staging/genome.fa";
  file_system_.corrupt_byte(path, 0);

  process.open_transfer(transfer_);
  process.deliver({payloads[3].end, payloads[7].end});
  process.run_until_idle();
  EXPECT_EQ(file_system_.get_status(path)->size, 8'000U);
  EXPECT_LT(process.get_status().durable_end, payloads[0].begin);
  EXPECT_EQ(process.get_status().consumed_end, payloads[0].begin);
  process.fetch_missing();
  expect_published(file_system_, transfer_);
}

TEST_F(ReplicaRecoveryTest, DamageInAnyFileCostsLittleMoreThanOneFrame) {
  Process(file_system_).receive(transfer_);
  for (const Path& path : file_system_.list_files_recursively("/data")) {
    const uint64_t stride = path == kFrameFile ? 7 : 97;
    for (uint64_t offset = 0; offset < file_system_.get_status(path)->size && !HasFailure(); offset += stride) {
      SCOPED_TRACE(path.string() + " at " + std::to_string(offset));
      MemoryFileSystem disk = file_system_;
      disk.corrupt_byte(path, offset);
      Process process(disk, offset);
      EXPECT_LE(process.receive(transfer_), 2'500U);
      EXPECT_EQ(process.get_status().corrupt_frame_count, 0U);
      EXPECT_EQ(read_file(disk, kFrameFile), read_file(file_system_, kFrameFile));
      expect_current(disk, transfer_);
    }
  }
}

TEST_F(ReplicaRecoveryTest, RestoresAnyTruncatedExtendedOrDeletedFile) {
  Process(file_system_).receive(transfer_);
  for (const Path& path : file_system_.list_files_recursively("/data")) {
    if (path.filename() == "hook-pending") continue;  // Its absence is a valid state: the hook has run.
    const uint64_t size = file_system_.get_status(path)->size;
    for (const std::optional<uint64_t> new_size : {std::optional(size / 2), {size + 10}, {}}) {
      SCOPED_TRACE(path.string());
      MemoryFileSystem disk = file_system_;
      new_size ? disk.open_file(path, OpenMode::kWrite)->resize(*new_size) : disk.remove(path);
      Process(disk).receive(transfer_);
      expect_current(disk, transfer_);
    }
  }
}

TEST_F(ReplicaRecoveryTest, RestoresAnyDeletedDirectoryOrLink) {
  Process(file_system_).receive(transfer_);
  for (const std::string& name : file_system_.list_directory("/data/datasets/genome")) {
    SCOPED_TRACE(name);
    MemoryFileSystem disk = file_system_;
    remove_recursively(disk, "/data/datasets/genome/" + name);
    Process(disk).receive(transfer_);
    expect_current(disk, transfer_);
  }
}

TEST_F(ReplicaRecoveryTest, DamageFoundAfterARestartClosesTheGateUntilRepaired) {
  Process(file_system_).receive(transfer_);
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 1'000);
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 9'000);
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.run_until_idle();
  EXPECT_FALSE(is_gate_open());
  EXPECT_EQ(process.get_replica().get_received().count_values(), transfer_.log.size() - 500);
  EXPECT_EQ(process.fetch_missing(), 500U);
  expect_published(file_system_, transfer_);
}

TEST_F(ReplicaRecoveryTest, RunningReceiverRepairsAMarkedVersion) {
  Process process(file_system_);
  process.receive(transfer_);
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 5'000);
  catalog_.mark_damaged("genome", "v1");
  process.get_store().check_damage_marks();
  process.run_until_idle();
  EXPECT_FALSE(process.get_status().published_digest);
  EXPECT_LE(process.get_status().durable_content_size, 5'000U);
  EXPECT_EQ(process.fetch_missing(), 250U);
  expect_published(file_system_, transfer_);
}

TEST_F(ReplicaRecoveryTest, DamageReportedDuringARepairKeepsTheGateClosed) {
  Process(file_system_).receive(transfer_);
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 5'000);
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.run_until_idle();
  file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 0);
  catalog_.mark_damaged("genome", "v1");
  process.fetch_missing();
  EXPECT_FALSE(is_gate_open());

  process.get_store().check_damage_marks();
  process.run_until_idle();
  process.fetch_missing();
  expect_published(file_system_, transfer_);
}

TEST_F(ReplicaRecoveryTest, DamageReportedAtAnyStepOfReverificationIsRepairedWithoutASecondRequest) {
  Process(file_system_).receive(transfer_);
  for (int step_count = 0;; ++step_count) {
    Process process(file_system_, step_count);
    process.open_transfer(transfer_);
    for (int step = 0; step < step_count; ++step) process.run_step();
    if (process.get_status().published_digest) break;
    file_system_.corrupt_byte(kVersionDirectory / "genome.fa", 0);
    catalog_.mark_damaged("genome", "v1");
    process.get_store().check_damage_marks();
    process.fetch_missing();
    ASSERT_TRUE(is_gate_open()) << step_count;
    expect_published(file_system_, transfer_);
  }
}

TEST_F(ReplicaRecoveryTest, FailedReadForAChildWithdrawsTheClaimAndRepairs) {
  Process process(file_system_);
  process.receive(transfer_);
  process.run_until_idle();
  file_system_.remove(kVersionDirectory / "genome.fa");
  EXPECT_FALSE(process.get_replica().prefetch({3'000, 4'000}));
  process.run_until_idle();
  EXPECT_FALSE(process.get_status().published_digest);
  EXPECT_FALSE(is_gate_open());
  EXPECT_EQ(process.fetch_missing(), 10'000U);
  expect_published(file_system_, transfer_);
}

TEST_F(ReplicaRecoveryTest, RepairDoesNotFollowALinkThatReplacedADirectory) {
  Process(file_system_).receive(transfer_);
  create_directories(file_system_, "/outside");
  replace_file(file_system_, "/outside/build.sh", as_bytes("keep"));
  replace_file(file_system_, "/outside/other", as_bytes("keep"));
  remove_recursively(file_system_, kVersionDirectory / "index");
  file_system_.create_symlink("/outside", kVersionDirectory / "index");
  Process(file_system_).receive(transfer_);
  expect_published(file_system_, transfer_);
  EXPECT_EQ(file_system_.list_directory("/outside").size(), 2U);
  EXPECT_EQ(as_text(*read_file(file_system_, "/outside/build.sh")), "keep");
}

}  // namespace
}  // namespace treecast::replica_test
