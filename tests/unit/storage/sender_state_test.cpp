#include "protocol/generation.h"
#include "sender_fixture.h"
#include "storage/fs/file_operations.h"

namespace treecast::sender_test {
namespace {

class SenderStoreTest : public testing::Test {
 protected:
  SenderStoreTest() {
    write_source(1);
    restart_sender().open_dataset();
    first_id_ = sender_->identity.id;
  }
  /// Every seed gives the same size and modification time.
  void write_source(uint64_t seed) {
    write_file(file_system_, "/source/file", generate_bytes(5000, seed));
    file_system_.set_modification_time("/source/file", 1000);
    file_system_.sync_paths(std::array{Path("/source/file")});
  }
  SenderProcess& restart_sender() {
    sender_.reset();
    file_system_ = file_system_.copy_durable_state();
    return sender_.emplace(file_system_, TransferKind::kDataset);
  }
  void deliver_transfer() {
    sender_->read_log();
    sender_->store.record_outcome(TransferOutcome::kDelivered);
  }
  void eject_member(MemberIndex member) {
    sender_->journal->append({first_id_, std::to_string(member), ++sequence_number_, EjectionReason::kUnreachable});
  }

  MemoryFileSystem file_system_;
  std::optional<SenderProcess> sender_;
  TransferId first_id_ = 0;
  uint64_t sequence_number_ = 0;
};

TEST_F(SenderStoreTest, LockIsPerKindAndName) {
  try {
    const SenderStore store(file_system_, "/state", TransferKind::kDataset, "genome");
    ADD_FAILURE() << "a second SenderStore has taken the lock";
  } catch (const Error& error) {
    EXPECT_TRUE(std::string_view(error.what()).starts_with("another sender of")) << error.what();
    EXPECT_EQ(dynamic_cast<const UsageError*>(&error), nullptr);
  }
  EXPECT_NO_THROW(SenderStore(file_system_, "/state", TransferKind::kStream, "genome"));
  EXPECT_NO_THROW(SenderStore(file_system_, "/state", TransferKind::kDataset, "other"));
}

TEST_F(SenderStoreTest, InvalidLabelsAreRefused) {
  EXPECT_THROW(SenderStore(file_system_, "/state", TransferKind::kDataset, "../x"), UsageError);
  EXPECT_THROW(restart_sender().open_dataset("../x"), UsageError);
}

TEST_F(SenderStoreTest, GenerationIsDurableAndRespectsTheFloor) {
  EXPECT_EQ(sender_->store.advance_generation(0), 1u);
  EXPECT_EQ(restart_sender().store.advance_generation(100), 100u);
  EXPECT_EQ(restart_sender().store.advance_generation(0), 101u);
  EXPECT_EQ(restart_sender().store.advance_generation(50), 50 + kGenerationPeriod);
}

TEST_F(SenderStoreTest, InterruptedSendResumesWithItsLabelAndEjections) {
  for (MemberIndex member = 0; member < 3; ++member) eject_member(member);
  EXPECT_TRUE(sender_->journal->get_durable_notices().empty());
  sender_->run_until_idle();
  restart_sender().open_dataset(std::nullopt);
  EXPECT_EQ(sender_->identity.id, first_id_);
  EXPECT_EQ(sender_->identity.version, "v1");
  EXPECT_EQ(sender_->journal->get_durable_notices().size(), 3u);
}

TEST_F(SenderStoreTest, FailedJournalSyncAddsNoDurableNoticeAndLosesNone) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    eject_member(0);
    sender_->run_until_idle();
    const size_t durable_count = sender_->journal->get_durable_notices().size();
    file_system_.set_fault_injector(
        [](FileOperation operation, const Path&) { return operation == FileOperation::kSync; });
    eject_member(1);
    sender_->run_until_idle();
    EXPECT_TRUE(sender_->journal->get_error());
    EXPECT_EQ(sender_->journal->get_durable_notices().size(), durable_count);
    file_system_.set_fault_injector({});
    file_system_.crash(seed);
    restart_sender().open_dataset();
    EXPECT_GE(sender_->journal->get_durable_notices().size(), durable_count);
  }
}

TEST_F(SenderStoreTest, ChangedSourceGetsTheDefaultLabel) {
  sender_->source->set_read_ahead_end(1000);
  sender_->run_until_idle();
  write_source(2);
  sender_.emplace(file_system_, TransferKind::kDataset);
  sender_->open_dataset(std::nullopt);
  EXPECT_NE(sender_->identity.id, first_id_);
  EXPECT_EQ(sender_->identity.version, "today");
}

TEST_F(SenderStoreTest, ChangedSourceStartsANewTransferUnderAnUnboundLabel) {
  sender_->source->set_read_ahead_end(1000);
  sender_->run_until_idle();
  const std::string label = sender_->identity.version;
  write_source(2);
  restart_sender().open_dataset();
  EXPECT_NE(sender_->identity.id, first_id_);
  EXPECT_EQ(sender_->identity.version, label);
}

TEST_F(SenderStoreTest, DefaultLabelIsNeverUsedTwice) {
  for (const char* expected_label : {"today", "today.2", "today.3"}) {
    deliver_transfer();
    restart_sender().open_dataset(std::nullopt);
    EXPECT_EQ(sender_->identity.version, expected_label);
  }
}

TEST_F(SenderStoreTest, KeepsEightDeliveredTransfersBesideTheCurrentOne) {
  for (int count = 0; count < 10; ++count) {
    deliver_transfer();
    restart_sender().open_dataset(std::nullopt);
  }
  EXPECT_EQ(file_system_.list_directory("/state/datasets/genome/transfers").size(), 9u);
}

TEST_F(SenderStoreTest, RepeatedDeliveryOfEqualContentKeepsTheTransferAndReadmits) {
  eject_member(0);
  deliver_transfer();
  write_source(1);
  for (int repetition = 0; repetition < 2; ++repetition) {
    restart_sender().open_dataset();
    sender_->read_log();
    EXPECT_EQ(sender_->identity.id, first_id_);
    EXPECT_TRUE(sender_->get_status().final_digest);
    ASSERT_EQ(sender_->journal->get_durable_notices().size(), 2u);
    EXPECT_EQ(sender_->journal->get_durable_notices()[1].sequence_number, 2u);
    EXPECT_FALSE(sender_->journal->get_durable_notices()[1].reason);
  }
}

TEST_F(SenderStoreTest, DeliveredLabelNeverNamesOtherContent) {
  deliver_transfer();
  write_source(2);
  for (const char* next_label : {"v2", "v3"}) {  // First as the current transfer's label, then as an older one.
    restart_sender().open_dataset("v1");
    sender_->read_log();
    EXPECT_THAT(sender_->get_status().error, Optional(HasSubstr("changed")));
    EXPECT_FALSE(sender_->get_status().final_digest);
    restart_sender().open_dataset(next_label);
    deliver_transfer();
  }
  write_file(file_system_, "/source/added", {});
  EXPECT_THROW(restart_sender().open_dataset("v1"), UsageError);
}

TEST_F(SenderStoreTest, CancelledTransferIsNotResumed) {
  sender_->store.record_outcome(TransferOutcome::kCancelled);
  restart_sender().open_dataset();
  EXPECT_NE(sender_->identity.id, first_id_);
}

TEST_F(SenderStoreTest, ListsReportsInOrderOfGeneration) {
  sender_->store.save_report(10, "second");
  sender_->store.save_report(9, "first");
  const std::vector<SenderStateSummary> summaries = list_sender_states(file_system_, "/state");
  ASSERT_EQ(summaries.size(), 1u);
  EXPECT_EQ(summaries[0].record.identity, sender_->identity);
  ASSERT_EQ(summaries[0].report_paths.size(), 2u);
  EXPECT_EQ(as_text(read_file(file_system_, summaries[0].report_paths[0]).value()), "first");
}

}  // namespace
}  // namespace treecast::sender_test
