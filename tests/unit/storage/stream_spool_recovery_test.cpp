// A receiver's spool after damage, crashes and restarts.

#include "stream_spool_fixture.h"

namespace treecast::sender_test {
namespace {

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

  // A neighbour that has found no other copy needs the damaged frame to skip it.
  receiver_.reset();
  StreamSink sink(file_system_, "/data", sender_->identity, Verifier({get_signer().get_public_key()}), 50'000, false,
                  {});
  sink.open();
  Bytes bytes(400);
  EXPECT_FALSE(sink.read(sender_->identity.log_begin, bytes).empty());
  EXPECT_TRUE(sink.read(sender_->identity.log_begin, bytes).empty());
}

}  // namespace
}  // namespace treecast::sender_test
