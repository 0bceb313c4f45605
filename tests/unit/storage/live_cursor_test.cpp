#include "replica_fixture.h"

namespace treecast::replica_test {
namespace {

class LiveCursorTest : public ReplicaFixture {
 protected:
  Range get_frames(size_t first, size_t end) const {
    return {transfer_.get_frame_begin(first), transfer_.get_frame_begin(end)};
  }
};

TEST_F(LiveCursorTest, IsRefusedBeforeTheManifestAndAtOrBelowConsumedEnd) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.get_replica().set_live_cursor(transfer_.get_frame_begin(4));
  EXPECT_FALSE(process.get_status().live_range);
  process.deliver({0, transfer_.get_frame_begin(4)});
  process.run_until_idle();
  for (const Offset offset : {transfer_.get_frame_begin(4), Offset{0}, kMaxOffset}) {
    process.get_replica().set_live_cursor(offset);
    EXPECT_FALSE(process.get_status().live_range);
  }
}

TEST_F(LiveCursorTest, StoresAndServesFramesBeyondAGapButClaimsOnlyThePrefix) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  const Range live = get_frames(4, 9);
  process.receive_live_range(live);
  process.run_until_idle();
  EXPECT_EQ(process.get_status().live_range, live);
  EXPECT_EQ(process.get_status().consumed_end, transfer_.get_frame_begin(1));
  EXPECT_EQ(process.get_status().durable_end, transfer_.get_frame_begin(1));
  EXPECT_EQ(process.read(live), Bytes(&transfer_.log[live.begin], &transfer_.log[live.end]));

  size_t content_read_count = 0;
  file_system_.set_fault_injector([&](FileOperation operation, const Path& path) {
    content_read_count += operation == FileOperation::kRead && path.filename() == "genome.fa";
    return false;
  });
  process.deliver(get_frames(1, 4));
  process.run_until_idle();
  EXPECT_FALSE(process.get_status().live_range);
  EXPECT_EQ(process.get_status().consumed_end, live.end);
  EXPECT_EQ(process.get_status().durable_end, live.end);
  EXPECT_EQ(content_read_count, 2U);  // ContentWriter's, around its one write. The merge reads nothing.
  EXPECT_EQ(process.fetch_missing(), transfer_.log.size() - live.end);
  expect_published(file_system_, transfer_);
}

TEST_F(LiveCursorTest, MovingOrClosingDropsOnlyIncompleteFrames) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.receive_live_range({transfer_.get_frame_begin(3), transfer_.get_frame_begin(6) - 10});
  process.deliver(get_frames(6, 10));
  process.run_until_idle();
  EXPECT_EQ(process.get_status().live_range, get_frames(3, 5));

  process.receive_live_range({transfer_.get_frame_begin(8), transfer_.get_frame_begin(10) + 400});
  EXPECT_EQ(process.get_status().live_range, get_frames(8, 10));
  process.get_replica().set_live_cursor(std::nullopt);
  EXPECT_FALSE(process.get_status().live_range);
  const RangeSet expected{{0, transfer_.get_frame_begin(1)}, get_frames(3, 5), get_frames(6, 10)};
  EXPECT_EQ(process.get_replica().get_received(), expected);
  EXPECT_EQ(process.get_replica().get_available(), expected);
  EXPECT_EQ(process.fetch_missing(), transfer_.log.size() - expected.count_values());
  expect_published(file_system_, transfer_);
}

TEST_F(LiveCursorTest, TakesOverFramesThatWaitBehindALostPacket) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.deliver({0, transfer_.get_frame_begin(3) - 10});
  process.deliver(get_frames(3, 9));
  process.receive_live_range(get_frames(6, 9));
  EXPECT_EQ(process.get_status().live_range, get_frames(6, 9));
  EXPECT_EQ(process.fetch_missing(), 10 + transfer_.log.size() - transfer_.get_frame_begin(9));
  expect_published(file_system_, transfer_);
}

TEST_F(LiveCursorTest, FalseOffsetClosesTheCursorAndCountsNoCorruption) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.receive_live_range({transfer_.get_frame_begin(4) + 7, transfer_.get_frame_begin(9)});
  EXPECT_FALSE(process.get_status().live_range);
  process.fetch_missing();
  EXPECT_EQ(process.get_status().corrupt_frame_count, 0U);
  expect_published(file_system_, transfer_);
}

TEST_F(LiveCursorTest, FramesBeyondGapsSurviveAPowerLossAndAreReverifiedBeforeTheGapsClose) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.receive_live_range(get_frames(3, 5));
  process.receive_live_range(get_frames(7, 10));
  const RangeSet stored = process.get_replica().get_received();

  MemoryFileSystem disk = file_system_.copy_durable_state();
  Process restarted(disk);
  restarted.open_transfer(transfer_);
  restarted.run_until_idle();
  EXPECT_EQ(restarted.get_replica().get_available(), stored);
  EXPECT_EQ(restarted.fetch_missing(), transfer_.log.size() - stored.count_values());
  expect_published(disk, transfer_);
}

TEST_F(LiveCursorTest, HeaderThatIsDamagedBeforeItsCommitIsFetchedAgain) {
  Process process(file_system_);
  process.open_transfer(transfer_);
  process.receive_live_range(get_frames(4, 9));
  const Offset offset = transfer_.get_frame_begin(6);
  file_system_.corrupt_byte(kFrameFile, offset - transfer_.content_ranges.count_values({0, offset}) + 40);
  process.deliver(get_frames(1, 4));
  process.run_until_idle();
  EXPECT_EQ(process.get_status().durable_end, offset);
  EXPECT_EQ(process.fetch_missing(), transfer_.log.size() - transfer_.get_frame_begin(9) + compute_header_size(4));
  expect_published(file_system_, transfer_);
}

TEST_F(LiveCursorTest, RandomCursorsSkipsAndCorruptionEndInACorrectCopy) {
  Process(file_system_).receive(transfer_);
  const Transfer next(build_sample_dataset()
                          .add_file("x", generate_bytes(10'000, 1))
                          .add_file("y", generate_bytes(5'000, 3))
                          .add_file("z", generate_bytes(5'000, 3)),
                      2, "v2");
  const size_t frame_count = next.content_ranges.get_ranges().size();
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    MemoryFileSystem disk = file_system_;
    std::optional<Process> process;
    for (int step = 0; step < 200; ++step) {
      if (step == 0 || random() % 80 == 0) {
        process.reset();
        if (random() % 2 == 0) disk.crash(seed);
        process.emplace(disk, seed).open_transfer(next);
        process->deliver({0, next.get_frame_begin(1)});
      }
      Replica& replica = process->get_replica();
      const Offset offset = random() % next.log.size();
      const Range range = next.get_range().intersect({offset, offset + 1 + random() % 3'000});
      const uint64_t action = random() % 20;
      if (action < 3) replica.set_live_cursor(next.get_frame_begin(1 + random() % frame_count));
      if (action == 3) replica.set_live_cursor(random() % 2 == 0 ? std::optional(offset) : std::nullopt);
      if (action == 4) replica.write({offset, offset + 1}, Bytes{static_cast<uint8_t>(~next.log[offset])});
      if (action > 4 && action < 9) replica.skip(range);
      if (action > 13) process->deliver(range);
      for (uint64_t count = random() % 8; count > 0; --count) process->run_step();
    }
    process->fetch_missing();
    expect_published(disk, next);
  }
}

}  // namespace
}  // namespace treecast::replica_test
