#include "sender_fixture.h"
#include "storage/fs/file_operations.h"
#include "storage/stream/spool_reader.h"
#include "storage/stream/stream_sink.h"

namespace treecast::sender_test {
namespace {

class StreamSpoolTest : public testing::Test {
 protected:
  static constexpr uint64_t kSmallSpoolSize = 8000;

  StreamSpoolTest() { start_transfer(); }
  void start_transfer() {
    receiver_.reset();
    if (sender_) sender_->store.record_outcome(TransferOutcome::kCancelled);
    source_ = &sender_.emplace(sender_file_system_, TransferKind::kStream).open_stream();
  }
  void restart_receiver(uint64_t spool_size = 50'000) { receiver_.emplace(file_system_, *sender_, spool_size); }
  /// Sends more content, and releases it.
  void send_content(size_t size) {
    sender_->feed(ByteView(content_).subspan(source_->get_spooled_offset(), size));
    receiver_->replica->release(source_->get_status().produced_end);
    receiver_->fetch_missing();
  }
  void end_stream() {
    source_->finish();
    sender_->run_until_idle();
    receiver_->fetch_missing();
  }
  SpoolReader create_reader(uint64_t offset = 0, std::optional<TransferId> transfer_id = std::nullopt) {
    return {file_system_, "/data", "genome", {offset, transfer_id}};
  }
  /// Reads and checks all available bytes.
  SpoolReadState drain_reader(SpoolReader& reader) {
    while (true) {
      const uint64_t offset = reader.get_offset();
      const SpoolReadResult result = reader.read();
      if (result.state != SpoolReadState::kData) return result.state;
      EXPECT_EQ(as_text(result.data), as_text(content_).substr(offset, reader.get_offset() - offset));
    }
  }
  SpoolFiles get_files() { return {file_system_, get_spool_directory("/data", "genome"), sender_->identity.id}; }
  Path get_segment_path(size_t index) { return get_files().get_segment_path(get_files().list_segments().at(index)); }
  const ReplicaStatus& get_status() const { return receiver_->replica->get_status(); }

  MemoryFileSystem sender_file_system_;
  MemoryFileSystem file_system_;
  Bytes content_ = generate_bytes(30'000, 1);
  std::optional<SenderProcess> sender_;
  StreamSource* source_ = nullptr;
  std::optional<ReceiverProcess> receiver_;
  SpoolReader reader_ = create_reader();
};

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

TEST_F(StreamSpoolTest, ReaderWithholdsDamagedBytesAndHasThemRepaired) {
  restart_receiver();
  send_content(30'000);
  file_system_.corrupt_byte(get_segment_path(1), 300);
  file_system_.remove(get_segment_path(3));
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kDamaged);
  receiver_->store.check_damage_marks();
  receiver_->run_until_idle();
  EXPECT_LE(get_status().durable_content_size, reader_.get_offset());
  end_stream();
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kEnded);
  EXPECT_EQ(reader_.get_offset(), 30'000u);
}

TEST_F(StreamSpoolTest, RestartRefetchesDamagedTruncatedAndMissingSegments) {
  restart_receiver();
  send_content(30'000);
  file_system_.corrupt_byte(get_segment_path(1), 300);
  file_system_.open_file(get_segment_path(5), OpenMode::kWrite)->resize(100);
  for (const size_t index : {3, 0}) file_system_.remove(get_segment_path(index));
  restart_receiver();
  EXPECT_EQ(get_status().durable_content_size, 0u);
  end_stream();
  EXPECT_EQ(get_status().durable_content_size, 30'000u);
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kEnded);
  EXPECT_EQ(reader_.get_offset(), 30'000u);
}

TEST_F(StreamSpoolTest, AllZeroedFramesAreRequestedAtOnceAndNoOthers) {
  restart_receiver();
  send_content(30'000);
  RangeSet expected{{0, source_->get_status().produced_end}};
  for (const size_t index : {0, 1, 3}) {
    const LogPosition begin = get_files().list_segments().at(index);
    const Range segment{begin.log_offset, get_files().find_segment_end(begin)};
    file_system_.open_file(get_segment_path(index), OpenMode::kWrite)->write(0, Bytes(segment.size()));
    expected.erase(segment);
  }
  restart_receiver();
  EXPECT_EQ(receiver_->replica->get_received(), expected);
  end_stream();
  EXPECT_EQ(drain_reader(reader_), SpoolReadState::kEnded);
}

TEST_F(StreamSpoolTest, CrashesAndIoErrorsLoseNoDurableByteAndBlockNoTrim) {
  sender_->feed(content_);
  for (uint64_t seed = 0; seed < 30; ++seed) {
    std::mt19937_64 random(seed);
    receiver_.reset();
    file_system_ = MemoryFileSystem();
    uint64_t durable_size = 0;
    uint64_t read_offset = 0;
    for (int round = 0; read_offset < content_.size(); ++round) {
      ASSERT_LT(round, 200) << seed;
      restart_receiver(kSmallSpoolSize);
      ASSERT_GE(get_status().durable_content_size, durable_size) << seed;
      file_system_.set_fault_injector([&](FileOperation, const Path&) { return random() % 60 == 0; });
      send_content(0);
      file_system_.set_fault_injector({});
      durable_size = get_status().durable_content_size;
      SpoolReader reader = create_reader(read_offset);
      ASSERT_EQ(drain_reader(reader), SpoolReadState::kNoData) << seed;
      read_offset = reader.get_offset();
      if (random() % 2 == 0) file_system_.crash(random());
    }
  }
}

TEST_F(StreamSpoolTest, RestartVerifiesOldReleasedSegmentsWhenTheyAreServed) {
  restart_receiver(36'000);
  send_content(28'000);
  // A smaller capacity gives more segments; the sink is bypassed so that none is trimmed.
  Spool spool(get_files(), sender_->identity.log_begin, Verifier({get_signer().get_public_key()}), 8);
  spool.recover();
  sender_->feed(ByteView(content_).subspan(28'000));
  for (const FrameHeader& header : verify_log(sender_->read_log(), sender_->identity.id)) {
    if (header.log_offset < spool.get_end()) continue;
    spool.raise_release_offset(header.log_offset);
    const Bytes frame = sender_->read({header.log_offset, header.get_log_end()});
    spool.write(get_begin_position(header), std::array{ByteView(frame)});
    spool.sync(get_end_position(header));
  }
  restart_receiver();
  EXPECT_GT(get_status().retained_begin, sender_->identity.log_begin);
  EXPECT_EQ(get_status().durable_content_size, 30'000u);
  drain_reader(reader_);
  EXPECT_EQ(reader_.get_offset(), 30'000u);

  const auto is_served = [&](size_t segment_index) {
    const Offset begin = get_files().list_segments().at(segment_index).log_offset;
    EXPECT_LT(begin, get_status().retained_begin);
    receiver_->replica->prefetch({begin, begin + 400});
    receiver_->run_until_idle();
    return receiver_->replica->get_available().contains_value(begin);
  };
  file_system_.corrupt_byte(get_segment_path(0), 300);
  EXPECT_FALSE(is_served(0));
  EXPECT_TRUE(is_served(1));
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

TEST_F(StreamSpoolTest, FramesAfterAHoleAreServedAtOnceAndReadOnlyAfterIt) {
  restart_receiver();
  sender_->feed(content_);
  const std::vector<FrameHeader> headers = verify_log(sender_->read_log(), sender_->identity.id);
  StreamSink sink(file_system_, "/data", sender_->identity, Verifier({get_signer().get_public_key()}), 20'000);
  sink.open();
  const auto write_frame = [&](const FrameHeader& header) {
    const Bytes frame = sender_->read({header.log_offset, header.get_log_end()});
    return sink.write(header, std::array{ByteView(frame)}, 0).is_written;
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
                  {{kTermSize + 12'345, offset, 500}});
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
               {{generation, first_replaced.log_offset, first_replaced.content_offset}})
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
  join_stream(22'000);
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
