#include "sender_fixture.h"
#include "storage/log/trailer.h"
#include "storage/stream/spool_files.h"

namespace treecast::sender_test {
namespace {

class StreamSourceTest : public testing::Test {
 protected:
  SenderProcess& restart_sender(uint64_t seed = 1) {
    return sender_.emplace(file_system_, TransferKind::kStream, seed);
  }
  std::vector<Path> list_files(const std::string& name_part) {
    std::vector<Path> paths = file_system_.list_files_recursively("/state");
    std::erase_if(paths, [&](const Path& path) { return path.string().find(name_part) == std::string::npos; });
    return paths;
  }
  void spool_input(size_t size) {
    restart_sender().open_stream();
    ASSERT_EQ(sender_->feed(input_.first(size)), size);
  }

  MemoryFileSystem file_system_;
  const Bytes content_ = generate_bytes(30'000, 1);
  const ByteView input_ = content_;
  std::optional<SenderProcess> sender_;
};

TEST_F(StreamSourceTest, FirstLineIsCommittedAtOnceAndLaterOnesAreGrouped) {
  StreamSource& source = restart_sender().open_stream();
  const auto append_line = [&](Duration time) {
    source.append(as_bytes("line\n"));
    source.poll(TimePoint(time));
    while (sender_->executors.run_step()) continue;
  };
  append_line(0ms);
  EXPECT_EQ(source.get_spooled_offset(), 5u);
  for (Duration time = 100us; time <= 100ms; time += 100us) append_line(time);
  EXPECT_EQ(source.get_spooled_offset(), 5005u);
  EXPECT_EQ(verify_log(sender_->read_log(), sender_->identity.id).size(), 11u);
}

TEST_F(StreamSourceTest, SmallCommitWaitsLongerWhileMuchIsUnreleased) {
  spool_input(10'000);
  StreamSource& source = restart_sender().open_stream(10'000);
  const auto append_line = [&](Duration time) {
    source.append(as_bytes("line\n"));
    source.poll(TimePoint(time));
    while (sender_->executors.run_step()) source.poll(TimePoint(time));
    return source.get_spooled_offset();
  };
  EXPECT_EQ(append_line(0ms), 10'005u);
  EXPECT_EQ(append_line(39ms), 10'005u);
  EXPECT_EQ(append_line(40ms), 10'015u);
  source.release(source.get_status().produced_end);
  EXPECT_EQ(append_line(50ms), 10'020u);
}

TEST_F(StreamSourceTest, FullBufferBlocksUntilReleaseAndTheSpoolStaysBounded) {
  StreamSource& source = restart_sender().open_stream(std::nullopt, 4000);
  size_t offset = sender_->feed(input_);
  while (offset < input_.size()) {
    ASSERT_EQ(source.get_status().buffer_usage, 1);
    ASSERT_LE(list_files("segment").size(), 9u);
    ASSERT_EQ(source.get_content_offset(source.get_status().produced_end), offset);
    source.release(source.get_status().produced_end - 1000);
    offset += sender_->feed(input_.subspan(offset));
  }
  const Range unreleased{source.get_status().release_offset, source.get_status().produced_end};
  EXPECT_LE(unreleased.size(), 4000 + compute_header_size(1, true));
  const Bytes expected = sender_->read(unreleased);

  file_system_.crash(1);
  restart_sender().open_stream(0, 4000);
  EXPECT_EQ(sender_->get_status().release_offset, unreleased.begin);
  EXPECT_EQ(sender_->read(unreleased), expected);
  EXPECT_FALSE(sender_->source->get_available().contains_value(0));
}

TEST_F(StreamSourceTest, ResumesAfterAPowerLossAnywhereInTheFirstSegments) {
  restart_sender().open_stream(std::nullopt, 4000);
  std::vector<MemoryFileSystem> disks;
  file_system_.set_fault_injector([&](FileOperation, const Path&) {
    for (int index = 0; index < 16; ++index) disks.emplace_back(file_system_).crash(disks.size());
    return false;
  });
  for (const size_t offset : {0, 1000}) ASSERT_EQ(sender_->feed(input_.subspan(offset, 1000)), 1000u);
  file_system_.set_fault_injector({});
  for (MemoryFileSystem& disk : disks) {
    SenderProcess sender(disk, TransferKind::kStream, 1);
    ASSERT_NO_THROW(sender.open_stream(0, 4000));
  }
}

TEST_F(StreamSourceTest, ClaimMatchesOnlyAFrameEndWithItsRunId) {
  spool_input(1000);
  restart_sender().open_stream(1000);
  ASSERT_EQ(sender_->feed(input_.subspan(1000, 1000)), 1000u);
  const std::vector<FrameHeader> frames = verify_log(sender_->read_log(), sender_->identity.id);
  const FrameHeader& first = frames.at(1);
  const FrameHeader& second = frames.back();  // Of the second run.
  SenderSource& source = *sender_->source;
  EXPECT_EQ(source.match_branch(0, 0), BranchMatch::kSame);
  EXPECT_EQ(source.match_branch(first.get_log_end(), first.run_id), BranchMatch::kSame);
  EXPECT_EQ(source.match_branch(second.get_log_end(), second.run_id), BranchMatch::kSame);
  EXPECT_EQ(source.match_branch(second.get_log_end(), first.run_id), BranchMatch::kForked);
  EXPECT_EQ(source.match_branch(second.get_log_end() - 1, second.run_id), BranchMatch::kForked);
  EXPECT_EQ(source.match_branch(first.get_log_end(), 0), BranchMatch::kUnknown);

  ReceiverProcess receiver(file_system_, *sender_);
  receiver.fetch_missing();
  EXPECT_EQ(receiver.replica->get_status().durable_run_id, second.run_id);
  source.release(first.get_log_end());
  EXPECT_EQ(source.match_branch(first.get_log_end(), 0), BranchMatch::kSame);
}

TEST_F(StreamSourceTest, ClaimOfTrimmedFramesMatchesUpToATakeOver) {
  spool_input(1000);
  const Offset imported_end = sender_->get_status().produced_end;
  const TransferId id = sender_->identity.id;
  const SpoolFiles files(file_system_,
                         get_transfer_directory(list_sender_states(file_system_, "/state").at(0).directory, id), id);
  SpoolCheckpoint checkpoint = files.load_checkpoint();
  checkpoint.take_overs = {{kTermSize, imported_end, 1000}};
  files.save_checkpoint(checkpoint);
  restart_sender().open_stream(1000);
  ASSERT_EQ(sender_->feed(input_.subspan(1000, 1000)), 1000u);
  EXPECT_EQ(sender_->source->match_branch(imported_end, 0), BranchMatch::kSame);
  EXPECT_EQ(sender_->source->match_branch(sender_->get_status().produced_end, 0), BranchMatch::kUnknown);
}

TEST_F(StreamSourceTest, ResumeNeedsAnOffsetWithoutAGap) {
  spool_input(1000);
  EXPECT_EQ(read_spooled_offset(file_system_, list_sender_states(file_system_, "/state").at(0)), 1000u);
  EXPECT_THAT([&] { restart_sender().open_stream(); }, ThrowsMessage<UsageError>(HasSubstr("--input-offset")));
  EXPECT_THAT([&] { restart_sender().open_stream(1001); }, ThrowsMessage<UsageError>(HasSubstr("gap")));
  EXPECT_EQ(restart_sender().open_stream(1000).get_spooled_offset(), 1000u);
}

TEST_F(StreamSourceTest, InputThatEndsInsideTheOverlapDoesNotEndTheStream) {
  spool_input(1000);
  restart_sender().open_stream(999).finish();
  sender_->run_until_idle();
  EXPECT_THAT(sender_->get_status().error, Optional(HasSubstr("ends at offset 999")));
  EXPECT_FALSE(sender_->get_status().final_digest);
}

TEST_F(StreamSourceTest, EndedStreamResumesUntilItIsDelivered) {
  spool_input(1000);
  restart_sender().open_stream(1000).finish();
  const Bytes log = sender_->read_log();
  const Digest digest = sender_->get_status().final_digest.value();

  EXPECT_EQ(restart_sender().open_stream(0).append(input_), 1000u);
  EXPECT_THAT(sender_->get_status().error, Optional(HasSubstr("continues beyond offset 1000")));
  restart_sender().open_stream(1000).finish();
  EXPECT_EQ(sender_->read_log(), log);
  EXPECT_EQ(sender_->get_status().final_digest, digest);

  sender_->store.record_outcome(TransferOutcome::kDelivered);
  EXPECT_THROW(restart_sender().open_stream(1000), UsageError);
  EXPECT_EQ(restart_sender().open_stream().get_spooled_offset(), 0u);
  EXPECT_FALSE(sender_->is_resumed);
}

TEST_F(StreamSourceTest, DamageInTheLastSyncedFrameIsNotTakenForATornTail) {
  spool_input(1000);
  file_system_.corrupt_byte(list_files("segment").back(), 1200);
  EXPECT_THAT([&] { restart_sender().open_stream(0); }, ThrowsMessage<Error>(HasSubstr("damaged at offset 500")));
}

TEST_F(StreamSourceTest, DamageBeforeAPowerLossIsNotTakenForATornTail) {
  spool_input(1000);
  sender_.reset();
  file_system_ = file_system_.copy_durable_state();
  file_system_.corrupt_byte(list_files("segment").back(), 1200);
  EXPECT_THAT([&] { restart_sender().open_stream(0); }, ThrowsMessage<Error>(HasSubstr("damaged at offset 500")));
}

TEST_F(StreamSourceTest, LostCheckpointDoesNotRestartTheLogUnderTheSameTransfer) {
  spool_input(30'000);
  sender_->source->release(kMaxOffset);
  sender_->run_until_idle();
  for (const char* name_part : {".checkpoint", ".synced"}) file_system_.remove(list_files(name_part).at(0));
  EXPECT_THAT([&] { restart_sender().open_stream(0); }, ThrowsMessage<Error>(HasSubstr("damaged")));
}

class SeededStreamSourceTest : public StreamSourceTest, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, SeededStreamSourceTest, testing::Range<uint64_t>(0, 60));

TEST_P(SeededStreamSourceTest, CrashesAndIoErrorsNeverChangeProducedBytes) {
  std::mt19937_64 random(GetParam());
  sender_.reset();
  file_system_ = MemoryFileSystem();
  Bytes sent;
  uint64_t spooled_offset = 0;
  for (bool has_ended = false; !has_ended;) {
    size_t offset = random() % (spooled_offset + 1);
    StreamSource& source = restart_sender(random()).open_stream(offset, 50'000);
    ASSERT_GE(source.get_status().produced_end, sent.size());
    ASSERT_EQ(sender_->read({0, sent.size()}), sent);
    file_system_.set_fault_injector([&](FileOperation, const Path&) { return random() % 30 == 0; });
    for (uint64_t step_count = random() % 100; step_count > 0; --step_count) {
      offset += source.append(input_.subspan(offset, std::min<size_t>(random() % 1000, input_.size() - offset)));
      if (offset == input_.size()) source.finish();
      sender_->run_step();
    }
    file_system_.set_fault_injector({});
    const Bytes produced = sender_->read({sent.size(), source.get_status().produced_end});
    sent.insert(sent.end(), produced.begin(), produced.end());
    spooled_offset = source.get_spooled_offset();
    has_ended = source.get_status().final_digest.has_value();
    if (random() % 2 == 0) file_system_.crash(random());
  }
  ASSERT_EQ(verify_log(sent, sender_->identity.id).back().kind, FrameKind::kTrailer);
  ASSERT_EQ(extract_section(sent, FrameKind::kContent), content_);
}

TEST_F(StreamSourceTest, ChecksumCoversTheContentsAcrossTrimsAndRestarts) {
  spool_input(30'000);
  Digest expected{};
  for (const FrameHeader& header : verify_log(sender_->read_log(), sender_->identity.id)) {
    expected = extend_checksum(expected, header);
  }
  sender_->source->release(kMaxOffset);
  sender_->run_until_idle();
  restart_sender().open_stream(30'000).finish();
  sender_->run_until_idle();
  EXPECT_EQ(sender_->get_status().final_digest, expected);
}

TEST_F(StreamSourceTest, DifferentOverlapFailsEvenIfItIsReleasedDuringTheResume) {
  spool_input(29'000);
  Bytes other_input = content_;
  other_input[14'321] ^= 1;
  StreamSource& source = restart_sender().open_stream(7);
  source.release(kMaxOffset);
  sender_->run_until_idle();
  sender_->feed(ByteView(other_input).subspan(7));
  EXPECT_THAT(sender_->get_status().error, Optional(HasSubstr("differs from the spooled stream at offset 14321")));
  EXPECT_EQ(source.get_spooled_offset(), 29'000u);

  for (int round = 0; round < 2; ++round) {  // The second overlap begins in trimmed segments.
    restart_sender().open_stream(0);
    EXPECT_EQ(sender_->feed(input_), input_.size());
    EXPECT_EQ(sender_->get_status().error, std::nullopt);
    EXPECT_EQ(list_files("segment").size(), 1u);
  }
}

}  // namespace
}  // namespace treecast::sender_test
