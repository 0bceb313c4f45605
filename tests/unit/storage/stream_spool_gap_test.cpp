// A receiver's spool whose frames do not follow each other: live cursors, late joins and forks.

#include "stream_spool_fixture.h"

namespace treecast::sender_test {
namespace {

TEST_F(StreamSpoolTest, FramesAfterAHoleAreServedAtOnceAndReadOnlyAfterIt) {
  restart_receiver();
  sender_->feed(content_);
  const std::vector<FrameHeader> headers = verify_log(sender_->read_log(), sender_->identity.id);
  StreamSink sink(file_system_, "/data", sender_->identity, Verifier({get_signer().get_public_key()}), 20'000);
  sink.open();
  const auto write_frame = [&](const FrameHeader& header) {
    const Bytes frame = sender_->read({header.log_offset, header.get_log_end()});
    const bool is_written = sink.write(header, std::array{ByteView(frame)}, 0).is_written;
    sink.flush();
    return is_written;
  };
  for (const size_t index : {3, 4, 0}) ASSERT_TRUE(write_frame(headers[index]));
  EXPECT_FALSE(write_frame(headers.back())) << "it would take the space of the hole";
  const Range ahead{headers[3].log_offset, headers[5].log_offset};
  Bytes served(ahead.size());
  EXPECT_TRUE(sink.read(ahead.begin, served).empty());
  EXPECT_EQ(served, sender_->read(ahead));
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);
  EXPECT_EQ(reader_.get_offset(), headers[1].content_offset);

  for (const size_t index : {1, 2, 5}) ASSERT_TRUE(write_frame(headers[index]));
  for (size_t index = 0; index < 6; ++index) sink.commit(headers[index], {});
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);
  EXPECT_EQ(reader_.get_offset(), headers[6].content_offset);
}

TEST_F(StreamSpoolTest, WholeSegmentsAfterAHoleAreNotCopied) {
  restart_receiver();
  sender_->feed(content_);
  const Range live{source_->find_frame_begin(9'000), source_->get_status().produced_end};
  receiver_->replica->set_live_cursor(live.begin);
  receiver_->replica->write(live, sender_->read(live));
  receiver_->run_until_idle();
  std::set<uint64_t> ahead_inodes;
  const Path directory = get_files().get_directory();
  for (const std::string& name : file_system_.list_directory(directory)) {
    if (name.starts_with("ahead.")) ahead_inodes.insert(file_system_.get_status(directory / name)->inode);
  }
  receiver_->fetch_missing();

  const std::vector<LogPosition> segments = get_files().list_segments();
  ASSERT_GE(segments.size(), 5u);
  for (size_t index = 0; index < segments.size(); ++index) {
    EXPECT_EQ(ahead_inodes.contains(file_system_.get_status(get_segment_path(index))->inode),
              segments[index].log_offset > live.begin);
  }
  EXPECT_THAT(file_system_.list_directory(directory), testing::Not(testing::Contains(testing::StartsWith("ahead."))));
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);
  EXPECT_EQ(reader_.get_offset(), content_.size());

  // A resumed reader's marks require the same boundaries whenever the frames are written again.
  MemoryFileSystem other_file_system;
  ReceiverProcess(other_file_system, *sender_, 50'000).fetch_missing();
  EXPECT_EQ(SpoolFiles(other_file_system, directory, sender_->identity.id).list_segments(), segments);
}

TEST_F(StreamSpoolTest, RestartDeletesTheFramesAfterAHole) {
  restart_receiver();
  sender_->feed(content_);
  const Range live{source_->find_frame_begin(9'000), source_->get_status().produced_end};
  receiver_->replica->set_live_cursor(live.begin);
  receiver_->replica->write(live, sender_->read(live));
  receiver_->run_until_idle();
  const auto has_ahead_file = testing::Contains(testing::StartsWith("ahead."));
  ASSERT_THAT(file_system_.list_directory(get_files().get_directory()), has_ahead_file);
  restart_receiver();
  EXPECT_THAT(file_system_.list_directory(get_files().get_directory()), testing::Not(has_ahead_file));
}

TEST_F(StreamSpoolTest, LiveCursorStopsAtAFullSpoolWithoutBlockingTheBackFill) {
  restart_receiver(20'000);
  sender_->feed(content_);
  const Range live{source_->find_frame_begin(9'000), source_->get_status().produced_end};
  receiver_->replica->set_live_cursor(live.begin);
  receiver_->replica->write(live, sender_->read(live));
  receiver_->run_until_idle();
  ASSERT_TRUE(get_status().live_range);
  const Offset live_end = get_status().live_range->end;
  EXPECT_TRUE(Range({15'000, 20'001}).contains(live_end)) << live_end;
  EXPECT_EQ(get_status().spool_state, SpoolState::kWritable);
  EXPECT_EQ(get_status().durable_end, 0U);

  receiver_->replica->write({0, live.begin}, sender_->read({0, live.begin}));
  receiver_->run_until_idle();
  EXPECT_FALSE(get_status().live_range);
  EXPECT_GE(get_status().durable_end, live_end);
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);
  EXPECT_EQ(reader_.get_offset(), get_status().durable_content_size);
}

TEST_F(StreamSpoolTest, AbandonedFramesAreAConflictAndTheirDamagedRemainsAreDropped) {
  restart_receiver();
  send_content(500);
  const Offset offset = source_->get_status().produced_end;
  send_content(500);
  StreamSink sink(file_system_, "/data", sender_->identity, Verifier({get_signer().get_public_key()}), 20'000, false,
                  {.take_overs = {{kTermSize + 12'345, offset, 500}}});
  EXPECT_THROW(sink.open(), VersionConflictError);
  file_system_.open_file(get_segment_path(0), OpenMode::kWrite)->resize(offset + 10);
  EXPECT_EQ(sink.open().stored.get_upper_bound(), offset);
  file_system_.crash(1);
  EXPECT_EQ(get_files().load_checkpoint().synced_end.log_offset, offset);
}

class LateJoinTest : public StreamSpoolTest {
 protected:
  LateJoinTest() {
    restart_receiver();
    send_content(15'000);
    sender_->feed(ByteView(content_).subspan(15'000));
    headers_ = verify_log(sender_->read_log(), sender_->identity.id);
  }
  /// Joins at the first frame from `content_offset` on, and returns its content offset.
  uint64_t join_stream(uint64_t content_offset) {
    const FrameHeader& header = *std::ranges::lower_bound(headers_, content_offset, {}, &FrameHeader::content_offset);
    Bytes bytes = sender_->read({header.log_offset, header.get_payload_offset()});
    bytes.back() ^= 1;
    EXPECT_FALSE(receiver_->replica->skip_to_frame(header.log_offset, bytes));
    bytes.back() ^= 1;
    EXPECT_EQ(receiver_->replica->skip_to_frame(header.log_offset, bytes), header.content_offset);
    receiver_->run_until_idle();
    return header.content_offset;
  }

  std::vector<FrameHeader> headers_;
};

TEST_F(LateJoinTest, JoinThatFailedBeforeItsFirstSegmentIsNoDamage) {
  const uint64_t first_offset = join_stream(20'000);
  file_system_.remove(get_files().get_segment_path(get_files().load_checkpoint().retained_begin));

  EXPECT_EQ(SpoolReader(file_system_, "/data", "genome", {.offset = first_offset}).read().state,
            SpoolReadState::kNoData);
}

TEST_F(LateJoinTest, ReaderNamesNoOffsetThatASecondSkipDiscards) {
  join_stream(17'000);
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kNoData);

  const uint64_t first_offset = join_stream(22'000);
  send_content(0);

  const SpoolReadResult result = reader_.read();
  EXPECT_EQ(result.state, SpoolReadState::kTrimmed);
  EXPECT_EQ(result.resume_offset, first_offset);
}

TEST_F(LateJoinTest, UnreadDataSurvivesTheJoinAndAPowerLossAndIsTrimmedOnceRead) {
  const uint64_t first_offset = join_stream(20'000);
  file_system_.crash(1);
  restart_receiver(20'000);
  EXPECT_EQ(get_status().first_offset, first_offset);
  send_content(0);
  receiver_->run_until_idle();
  EXPECT_EQ(get_status().spool_state, SpoolState::kUnread);

  SpoolReader old_reader(file_system_, "/data", "genome", {.start = SpoolStart::kEarliest});
  EXPECT_EQ(drain_reader(old_reader), SpoolReadState::kTrimmed);
  EXPECT_EQ(old_reader.get_offset(), 15'000u);
  EXPECT_EQ(old_reader.read().resume_offset, first_offset);
  end_stream();
  SpoolReader new_reader(file_system_, "/data", "genome", {.start = SpoolStart::kEarliest});
  const size_t size = new_reader.read().data.size();
  EXPECT_EQ(new_reader.get_offset() - size, first_offset);
  EXPECT_EQ(drain_reader(new_reader), SpoolReadState::kEnded);
}

TEST_F(LateJoinTest, JoinPositionOnAnAbandonedBranchIsAVersionConflict) {
  const FrameHeader& header = *std::ranges::find(headers_, join_stream(20'000), &FrameHeader::content_offset);
  receiver_.reset();
  const auto open_after_take_over = [&](uint64_t generation, const FrameHeader& first_replaced) {
    StreamSink(file_system_, "/data", sender_->identity, Verifier({get_signer().get_public_key()}), 50'000, false,
               {.take_overs = {{generation, first_replaced.log_offset, first_replaced.content_offset}}})
        .open();
  };
  EXPECT_NO_THROW(open_after_take_over(header.run_id, headers_.at(2)));
  EXPECT_NO_THROW(open_after_take_over(header.run_id + 1, header));
  EXPECT_THROW(open_after_take_over(header.run_id + 1, headers_.at(2)), VersionConflictError);
  const SpoolReadResult result = create_reader(header.content_offset).read();
  EXPECT_EQ(result.state, SpoolReadState::kAbandoned);
  EXPECT_EQ(result.resume_offset, headers_.at(2).content_offset);
}

TEST_F(LateJoinTest, UnreadDataBeforeOneGapDoesNotKeepReadDataBeforeTheNext) {
  const uint64_t first_offset = join_stream(16'000);
  const FrameHeader& header = *std::ranges::find(headers_, first_offset, &FrameHeader::content_offset);
  const Range frame{header.log_offset, header.get_log_end()};
  receiver_->replica->write(frame, sender_->read(frame));
  receiver_->run_until_idle();
  const FrameHeader& next = *std::ranges::find(headers_, join_stream(22'000), &FrameHeader::content_offset);
  const Range next_frame{next.log_offset, next.get_log_end()};
  receiver_->replica->write(next_frame, sender_->read(next_frame));
  receiver_->run_until_idle();
  SpoolReader reader = create_reader(first_offset);
  EXPECT_EQ(drain_reader(reader), SpoolReadState::kTrimmed);
  restart_receiver(20'000);
  send_content(0);
  EXPECT_FALSE(file_system_.get_status(get_files().get_segment_path(get_begin_position(header))));
  EXPECT_EQ(reader_.read().state, SpoolReadState::kData);
}

TEST_F(LateJoinTest, MemberJoinsWithinItsOwnDataAfterUnrepairableDamage) {
  file_system_.corrupt_byte(get_segment_path(0), 300);
  restart_receiver();
  const uint64_t first_offset = join_stream(8000);
  end_stream();
  EXPECT_EQ(get_status().published_digest, source_->get_status().final_digest);
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kTrimmed);
  SpoolReader reader = create_reader(first_offset);
  EXPECT_EQ(drain_reader(reader), SpoolReadState::kEnded);
}

class ForkedStreamTest : public StreamSpoolTest {
 protected:
  /// Returns one frame of a log that has the sender's transfer id and frame sizes, but other contents.
  Bytes build_forked_frame(int frame_index) {
    LogPosition position{sender_->identity.log_begin};
    Digest checksum{};
    Bytes frame;
    for (int index = 0; index <= frame_index; ++index) {
      frame = FrameBuilder{sender_->identity.id, get_signer()}.build_frames(FrameKind::kContent, generate_bytes(500, 2),
                                                                            position, &checksum);
    }
    return frame;
  }
};

TEST_F(ForkedStreamTest, FirstForkedFrameIsRefusedBeforeAndAfterARestart) {
  restart_receiver();
  send_content(500);
  const Offset begin = source_->get_status().produced_end;
  const Bytes frame = build_forked_frame(1);
  for (int round = 0; round < 2; ++round) {
    receiver_->replica->write({begin, begin + frame.size()}, frame);
    receiver_->run_until_idle();
    EXPECT_EQ(get_status().failure.value().reason, EjectionReason::kVersionConflict);
    drain_reader(reader_);
    EXPECT_EQ(reader_.get_offset(), 500u);
    restart_receiver();
  }
}

TEST_F(ForkedStreamTest, StoredFramesOfTwoBranchesAreNeitherConfirmedNorRead) {
  restart_receiver();
  send_content(1000);
  file_system_.open_file(get_segment_path(0), OpenMode::kWrite)->write(0, build_forked_frame(0));
  restart_receiver();
  EXPECT_EQ(get_status().failure.value().reason, EjectionReason::kVersionConflict);
  EXPECT_EQ(reader_.read().data.size(), 500u);
  EXPECT_EQ(reader_.read().state, SpoolReadState::kDamaged);
}

}  // namespace
}  // namespace treecast::sender_test
