#include "replica_fixture.h"
#include "storage/fs/file_operations.h"

namespace treecast::replica_test {
namespace {

using ReplicaReceptionTest = ReplicaFixture;

TEST_F(ReplicaReceptionTest, PublishesDurablyAndSwitchesCurrent) {
  Process process(file_system_);
  EXPECT_EQ(process.receive(transfer_), transfer_.log.size());

  const ReplicaStatus& status = process.get_status();
  EXPECT_EQ(status.published_digest, transfer_.checksum);
  EXPECT_EQ(status.durable_end, transfer_.log.size());
  EXPECT_EQ(status.consumed_end, transfer_.log.size());
  EXPECT_EQ(status.durable_content_size, transfer_.dataset.content.size());
  EXPECT_FALSE(status.has_base);
  MemoryFileSystem durable = file_system_.copy_durable_state();
  expect_published(durable, transfer_);
  EXPECT_EQ(read_file(durable, "/data/datasets/genome/current/index/link"), generate_bytes(10'000, 1));
}

TEST_F(ReplicaReceptionTest, PublishesWithoutWaitingForATimer) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.deliver(transfer_.get_range());
  process.run_jobs();
  EXPECT_TRUE(process.get_status().published_digest);
}

TEST_F(ReplicaReceptionTest, PublishesDatasetsWithoutContent) {
  for (const Transfer& transfer : {Transfer(Dataset()), Transfer(Dataset().add_file("empty", {}), 2, "v2")}) {
    Process(file_system_).receive(transfer);
    MemoryFileSystem durable = file_system_.copy_durable_state();
    expect_published(durable, transfer);
  }
}

TEST_F(ReplicaReceptionTest, HandlesFramesOfSeveralPieces) {
  const Transfer transfer(Dataset().add_file("large", generate_bytes(3'500'000, 1)), 1, "v1", 250'000);
  Process(file_system_).receive(transfer);
  expect_published(file_system_, transfer);
  EXPECT_EQ(Process(file_system_).receive(transfer), 0U);
}

TEST_F(ReplicaReceptionTest, GateStaysClosedWhileOneByteIsMissing) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.deliver({0, 5'000});
  process.deliver({5'001, transfer_.log.size()});
  process.run_until_idle();
  EXPECT_FALSE(is_gate_open());
  EXPECT_GT(process.get_status().durable_end, 3'500U);
  EXPECT_LE(process.get_status().durable_end, 5'000U);
  EXPECT_EQ(process.fetch_missing(), 1U);
  EXPECT_TRUE(is_gate_open());
}

TEST_F(ReplicaReceptionTest, StoresTheFramesBehindALostHeaderButClaimsOnlyThePrefix) {
  const Transfer transfer(Dataset().add_file("large", generate_bytes(3'000'000, 1)), 1, "v1", 100'000);
  Process process(file_system_);
  process.open_transfer(transfer);
  process.get_replica().set_buffer_capacity(8 * kMiB);
  const Offset lost_offset = transfer.get_frame_begin(1);
  process.deliver({0, lost_offset});
  process.deliver({lost_offset + 1, transfer.log.size()});
  while (process.run_step() && process.get_status().is_awaiting_local_job) continue;
  EXPECT_GT(process.get_status().backlog_size, 2'500'000U);
  process.run_until_idle();
  const RangeSet expected{{0, lost_offset}, {transfer.get_frame_begin(2), transfer.content_ranges.get_upper_bound()}};
  EXPECT_EQ(process.get_replica().get_stored(), expected);
  EXPECT_EQ(process.get_status().durable_end, lost_offset);
  EXPECT_LT(process.get_status().backlog_size, 1'000U);
  EXPECT_EQ(process.fetch_missing(), 1U);
  expect_published(file_system_, transfer);
}

TEST_F(ReplicaReceptionTest, FullBufferRefusesBytesExceptAtThePrefix) {
  const Transfer transfer(Dataset().add_file("large", generate_bytes(14 * kMiB, 1)), 1, "v1", 100'000);
  Process process(file_system_);
  process.open_transfer(transfer);
  process.get_replica().set_buffer_capacity(2);
  for (const Offset offset : {9 * kMiB, 11 * kMiB, 13 * kMiB, kMiB}) process.deliver(Range::from_value(offset));
  EXPECT_EQ(process.get_replica().get_received(),
            (RangeSet{Range::from_value(kMiB), Range::from_value(9 * kMiB), Range::from_value(11 * kMiB)}));
  process.fetch_missing();
  expect_published(file_system_, transfer);
}

TEST_F(ReplicaReceptionTest, RefetchesAfterCorruptionOfAnyByte) {
  const Transfer transfer(Dataset().add_file("small", generate_bytes(20, 1)));
  for (Offset offset = 0; offset < transfer.log.size(); ++offset) {
    SCOPED_TRACE(offset);
    MemoryFileSystem file_system;
    Process process(file_system, offset);
    process.open_transfer(transfer);
    process.get_replica().write({offset, offset + 1}, Bytes{static_cast<uint8_t>(~transfer.log[offset])});
    process.fetch_missing();
    ASSERT_EQ(process.get_status().corrupt_frame_count, 1U);
    expect_published(file_system, transfer);
  }
}

TEST_F(ReplicaReceptionTest, RejectsFramesOfAnotherTransfer) {
  const Transfer other(build_sample_dataset(), 2);
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.get_replica().write(other.get_range(), other.log);
  process.run_until_idle();
  EXPECT_EQ(process.get_status().durable_end, 0U);
  EXPECT_FALSE(process.get_replica().get_available().contains_value(0));
}

TEST_F(ReplicaReceptionTest, RefusesAManifestWhoseLinkLeavesTheDataset) {
  const Transfer transfer(Dataset().add_symlink("link", "../../outside"));
  Process process(file_system_);
  process.receive(transfer);
  EXPECT_TRUE(process.get_status().failure);
  EXPECT_TRUE(file_system_.list_directory(kFrameFile.parent_path() / "staging").empty());
}

TEST_F(ReplicaReceptionTest, ServesAnyRangeFromDiskAfterEviction) {
  Process process(file_system_);
  process.receive(transfer_);
  for (int second = 0; second < 3; ++second) process.run_until_idle();
  EXPECT_EQ(process.get_store().poll(TimePoint(1h)), kInfiniteFuture) << "an idle replica still holds memory";
  EXPECT_FALSE(process.get_replica().prefetch({0, 1}));
  for (Offset offset = 0; offset < transfer_.log.size(); offset += 701) {
    const Range range = transfer_.get_range().intersect({offset, offset + 1'500});
    ASSERT_EQ(process.read(range), Bytes(transfer_.log.begin() + range.begin, transfer_.log.begin() + range.end));
  }
}

TEST_F(ReplicaReceptionTest, ServesARangeThatIsPartlyInRam) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  const Offset frame_end = transfer_.content_ranges.get_ranges().front().end;
  process.deliver({0, frame_end});
  process.run_until_idle();
  process.deliver({frame_end, frame_end + 100});
  EXPECT_FALSE(process.get_replica().prefetch({0, frame_end + 100}));
  EXPECT_EQ(process.read({0, frame_end + 100}), Bytes(transfer_.log.begin(), transfer_.log.begin() + frame_end + 100));
}

TEST_F(ReplicaReceptionTest, DoesNotPublishWhileCancelled) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.get_replica().save_announcement(transfer_.sign_announcement(TransferPhase::kCancelled));
  process.fetch_missing();
  EXPECT_FALSE(is_gate_open());
  process.get_replica().save_announcement(transfer_.sign_announcement());
  process.run_jobs();
  EXPECT_TRUE(is_gate_open());
}

TEST_F(ReplicaReceptionTest, CancelledRollbackDoesNotSwitchTheCurrentVersion) {
  Process process(file_system_);
  process.receive(transfer_);
  const Transfer next(build_sample_dataset(2), 2, "v2");
  process.receive(next);
  process.open_transfer(transfer_);
  process.get_replica().save_announcement(transfer_.sign_announcement(TransferPhase::kCancelled));
  process.run_until_idle();
  EXPECT_EQ(process.get_status().durable_end, transfer_.log.size());
  EXPECT_TRUE(catalog_.find_version("genome", "v2").value().is_current);
}

TEST_F(ReplicaReceptionTest, KeepsTheNoticeUntilTheTransferChanges) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.get_replica().save_notice(Signed<Notice>::create({.transfer_id = 1, .sequence_number = 5}, Signer({})));
  process.open_transfer(transfer_);
  MemoryFileSystem durable = file_system_.copy_durable_state();
  EXPECT_EQ(Process(durable).get_store().load_transfers().at(0).notice.value().value.sequence_number, 5U);

  const Transfer next(build_sample_dataset(2), 2, "v2");
  process.open_transfer(next);
  const std::vector<StoredTransfer> transfers = process.get_store().load_transfers();
  ASSERT_EQ(transfers.size(), 1U);
  EXPECT_EQ(transfers[0].announcement.value.transfer, next.identity);
  EXPECT_FALSE(transfers[0].notice);
}

TEST_F(ReplicaReceptionTest, FullDiskFailsBeforeContentAndKeepsThePublishedVersion) {
  Process process(file_system_);
  process.receive(transfer_);
  file_system_.set_capacity(22'000);
  const Transfer next(build_sample_dataset(2), 2, "v2");
  process.receive(next);
  ASSERT_TRUE(process.get_status().failure);
  EXPECT_EQ(process.get_status().failure->reason, EjectionReason::kStorageError);
  EXPECT_EQ(process.get_status().failure->detail,
            "cannot reserve 11701 bytes in /data/datasets/genome: No space left on device");
  expect_published(file_system_, transfer_);
}

TEST_F(ReplicaReceptionTest, DeletesAnAbandonedTransferToMakeRoom) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.deliver({0, transfer_.log.size() - 1});
  process.run_until_idle();
  file_system_.set_capacity(22'000);
  const Transfer next(build_sample_dataset(2), 2, "v2");
  process.receive(next);
  expect_published(file_system_, next);
}

TEST_F(ReplicaReceptionTest, FinishedJobStartsNoJobForAFewDeferredBytes) {
  const Transfer large(Dataset().add_file("large", generate_bytes(42 * kMiB, 1)), 1, "v1", 60 * kKiB);
  Process process(file_system_);
  process.open_transfer(large);
  const auto deliver_frames = [&](size_t begin_index, size_t end_index) {
    process.deliver({large.get_frame_begin(begin_index), large.get_frame_begin(end_index)});
  };
  process.deliver({0, large.get_frame_begin(1)});
  for (size_t index = 1; index < 140; ++index) {  // The first 32 MiB are never deferred.
    deliver_frames(index, index + 1);
    process.run_jobs();
  }
  process.run_until_idle();

  deliver_frames(140, 153);  // A full batch.
  ASSERT_TRUE(process.run_step());
  deliver_frames(153, 155);
  process.run_jobs();
  EXPECT_EQ(process.get_status().consumed_end, large.get_frame_begin(153));
  process.run_until_idle();
  EXPECT_EQ(process.get_status().consumed_end, large.get_frame_begin(155));
}

TEST_F(ReplicaReceptionTest, PredecessorOnAFullDiskKeepsTheLogOfTheCancelledTransfer) {
  Process process(file_system_);
  process.receive(transfer_);
  const Transfer next(build_sample_dataset(2), 2, "v2");
  process.open_transfer(next);
  process.deliver({0, next.log.size() - 1});
  process.get_replica().save_announcement(next.sign_announcement(TransferPhase::kCancelled));
  process.run_until_idle();

  for (const Path& path : file_system_.list_files_recursively(kVersionDirectory)) file_system_.remove(path);
  file_system_.set_capacity(22'000);
  ASSERT_TRUE(process.get_status().predecessor);
  std::unique_ptr<Replica> predecessor = process.get_store().open_standby(*process.get_status().predecessor);
  process.run_until_idle();
  predecessor.reset();

  file_system_.set_capacity(kMiB);
  process.get_replica().save_announcement(next.sign_announcement());
  EXPECT_EQ(process.fetch_missing(), 1);
  expect_published(file_system_, next);
}

}  // namespace
}  // namespace treecast::replica_test
