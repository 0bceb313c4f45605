// Reading and trimming a receiver's spool.

#include "stream_spool_fixture.h"

namespace treecast::sender_test {
namespace {

TEST_F(StreamSpoolTest, ReaderSeesTheBeginningTheDataAndTheEnd) {
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNotBegun);
  EXPECT_FALSE(file_system_.get_status("/data"));
  restart_receiver();
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);
  send_content(1);
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);
  EXPECT_EQ(reader_.get_offset(), 1u);
  send_content(19'999);
  end_stream();
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kEnded);
  EXPECT_EQ(get_status().published_digest, source_->get_status().final_digest);
  for (const uint64_t offset : {0, 1, 777, 15'001, 20'000}) {
    SpoolReader reader = create_reader(offset);
    EXPECT_EQ(drain_reader(reader), SpoolReadState::kEnded);
    EXPECT_EQ(reader.get_offset(), 20'000u);
  }
  EXPECT_THROW(create_reader(20'001).read(), Error);
}

TEST_F(StreamSpoolTest, EmptyStreamEnds) {
  restart_receiver();
  end_stream();
  EXPECT_EQ(reader_.read().state, SpoolReadState::kEnded);
}

TEST_F(StreamSpoolTest, UnreadDataFillsTheSpoolUntilItIsRead) {
  restart_receiver(kSmallSpoolSize);
  send_content(100);
  SpoolReader late_reader = create_reader(5000);
  drain_reader(late_reader);
  send_content(9900);
  drain_reader(late_reader);
  receiver_->run_until_idle();
  EXPECT_EQ(get_status().spool_state, SpoolState::kUnread);

  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);
  receiver_->run_until_idle();
  EXPECT_EQ(get_status().spool_state, SpoolState::kWritable);
  EXPECT_EQ(get_status().durable_content_size, 10'000u);
}

TEST_F(StreamSpoolTest, ResumedReaderMarksSkippedSegmentsAsRead) {
  restart_receiver(kSmallSpoolSize);
  send_content(30'000);
  ASSERT_EQ(get_status().spool_state, SpoolState::kUnread);
  SpoolReader reader(file_system_, "/data", "genome", {.offset = 25'000, .marks_skipped_as_read = true});
  for (int round = 0; round < 10; ++round) {
    drain_reader(reader);
    receiver_->run_until_idle();
  }
  EXPECT_EQ(reader.get_offset(), 30'000u);
}

TEST_F(StreamSpoolTest, UnreleasedDataIsNotTrimmed) {
  restart_receiver(kSmallSpoolSize);
  sender_->feed(ByteView(content_).first(10'000));
  receiver_->fetch_missing();
  receiver_->run_until_idle();
  EXPECT_EQ(get_status().spool_state, SpoolState::kUnreleased) << "reading would not make room";
  drain_reader(reader_);
  receiver_->run_until_idle();
  EXPECT_EQ(get_status().spool_state, SpoolState::kUnreleased);
  EXPECT_LT(get_status().durable_content_size, kSmallSpoolSize);
  EXPECT_EQ(create_reader().read().state, SpoolReadState::kData);
}

TEST_F(StreamSpoolTest, ClosedReaderDelaysNobodyAndGetsAnErrorInsteadOfAGap) {
  restart_receiver(kSmallSpoolSize);
  send_content(3000);
  drain_reader(reader_);
  send_content(3000);
  EXPECT_EQ(create_reader().read().state, SpoolReadState::kData);  // Nothing is trimmed while there is room.
  for (int round = 0; round < 8; ++round) {
    drain_reader(reader_);
    send_content(3000);
    EXPECT_LE(get_files().list_segments().size(), 8u);
  }
  EXPECT_EQ(create_reader(500).read().state, SpoolReadState::kTrimmed);
  file_system_.crash(1);
  restart_receiver(kSmallSpoolSize);
  EXPECT_EQ(get_status().durable_content_size, 30'000u);
  EXPECT_EQ(create_reader().read().state, SpoolReadState::kTrimmed);
}

TEST_F(StreamSpoolTest, SlowReaderKeepsItsDataUntilItIsClosed) {
  restart_receiver(kSmallSpoolSize);
  send_content(30'000);
  std::optional<SpoolReader> slow_reader = create_reader();
  const auto run_fast_reader = [&] {
    drain_reader(reader_);
    receiver_->run_until_idle();
  };
  while (slow_reader->get_offset() < 10'000) {
    ASSERT_EQ(slow_reader->read().state, SpoolReadState::kData);
    run_fast_reader();
  }
  EXPECT_GT(reader_.get_offset(), 12'000u);
  EXPECT_LT(reader_.get_offset(), 10'000 + kSmallSpoolSize);

  slow_reader.reset();
  for (int round = 0; round < 10; ++round) run_fast_reader();
  EXPECT_EQ(reader_.get_offset(), 30'000u);
  EXPECT_EQ(create_reader(10'000).read().state, SpoolReadState::kTrimmed);
}

TEST_F(StreamSpoolTest, DirectoryAtAMarkPathHasNoEffect) {
  restart_receiver();
  send_content(1000);
  create_directories(file_system_, get_files().get_damage_mark_path() / "entry");
  restart_receiver();
  receiver_->store.check_damage_marks();
  end_stream();
  EXPECT_EQ(get_status().published_digest, source_->get_status().final_digest);
}

TEST_F(StreamSpoolTest, EjectionIsReportedAfterTheStoredDataAndEndsWithReadmission) {
  restart_receiver();
  send_content(1000);
  const auto save_notice = [&](uint64_t sequence_number, std::optional<EjectionReason> reason) {
    receiver_->replica->save_notice(
        Signed<Notice>::create({sender_->identity.id, "node", sequence_number, reason}, get_signer()));
    receiver_->run_until_idle();
  };
  save_notice(1, EjectionReason::kUnreachable);
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kEjected);
  EXPECT_EQ(reader_.get_offset(), 1000u);
  EXPECT_EQ(reader_.read().ejection_reason, EjectionReason::kUnreachable);
  save_notice(2, std::nullopt);
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);
}

TEST_F(StreamSpoolTest, ReplacedTransferKeepsItsUnreadDataUntilItIsRead) {
  restart_receiver(kSmallSpoolSize);
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);
  send_content(3000);
  const SpoolFiles old_files = get_files();
  Bytes other_content = generate_bytes(content_.size(), 2);

  content_.swap(other_content);
  start_transfer();
  restart_receiver(kSmallSpoolSize);
  SpoolReader new_reader = create_reader();
  const auto cycle_spool = [&] {
    for (int round = 0; round < 10; ++round) {
      send_content(1000);
      drain_reader(new_reader);
    }
    EXPECT_EQ(new_reader.get_offset(), source_->get_spooled_offset());
  };
  cycle_spool();

  content_.swap(other_content);
  EXPECT_EQ(create_reader(0, old_files.get_transfer_id()).read().state, SpoolReadState::kData);
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kReplaced);
  EXPECT_EQ(reader_.get_offset(), 3000u);
  content_.swap(other_content);
  cycle_spool();
  EXPECT_TRUE(old_files.list_segments().empty());
}

TEST_F(StreamSpoolTest, OffsetOfAReusedNameRequiresATransferId) {
  restart_receiver();
  send_content(1000);
  start_transfer();
  restart_receiver();
  send_content(2000);
  for (const uint64_t offset : {400, 1000, 1001}) {
    EXPECT_THAT([&] { create_reader(offset).read(); }, ThrowsMessage<UsageError>(HasSubstr("--transfer")));
    EXPECT_EQ(create_reader(offset, sender_->identity.id).read().state, SpoolReadState::kData);
  }
  EXPECT_EQ(create_reader().read().state, SpoolReadState::kData);
}

TEST_F(StreamSpoolTest, OffsetsPass32Bits) {
  restart_receiver();
  send_content(0);
  LogPosition position{(uint64_t{1} << 32) - 50, (uint64_t{1} << 32) - 100};
  SpoolReader reader = create_reader(position.content_offset);
  get_files().save_checkpoint({position, position, position.log_offset});
  restart_receiver();
  const Offset begin = position.log_offset;
  const Bytes frame =
      FrameBuilder{sender_->identity.id, get_signer()}.build_frames(FrameKind::kContent, content_, position);
  receiver_->replica->write({begin, position.log_offset}, frame);
  receiver_->run_until_idle();
  EXPECT_EQ(get_status().durable_content_size, position.content_offset);
  EXPECT_EQ(as_text(reader.read().data), as_text(content_));
}

}  // namespace
}  // namespace treecast::sender_test
