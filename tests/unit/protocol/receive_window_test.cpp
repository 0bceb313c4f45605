#include "protocol/receiver/receive_window.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

struct StubReplica final : Replica {
  const ReplicaStatus& get_status() const override { return status; }
  const RangeSet& get_stored() const override { return received; }
  const RangeSet& get_received() const override { return received; }
  const RangeSet& get_available() const override { return received; }
  bool prefetch(Range) override { return false; }
  void read(Offset, MutableByteView) override {}
  void set_cache_begin(Offset) override {}
  void release(Offset) override {}
  uint64_t write(Range, ByteView) override { return 0; }
  void skip(Range) override {}
  void save_announcement(const Signed<Announcement>&) override {}
  void save_notice(const Signed<Notice>&) override {}

  ReplicaStatus status;
  RangeSet received;
};

struct ReceiveWindowTest : testing::Test {
  bool is_acceptable(Offset offset) const { return !window.find_acceptable(Range::from_value(offset)).empty(); }

  StubReplica replica;
  ReuseMap reuse_map;
  ReceiveWindow window{replica, reuse_map, 1000};
};

TEST_F(ReceiveWindowTest, SizeFollowsRateAndRoundTrip) {
  EXPECT_EQ(window.get_size(), 96'000);
  window.resize(Rate::from_mbit(80), 1ms);
  EXPECT_EQ(window.get_size(), 25'000'000);
  window.resize(Rate::from_mbit(1000), 80ms);
  EXPECT_EQ(window.get_size(), 84 * kMiB);
  window.resize(Rate::from_mbit(550), 2s);
  EXPECT_EQ(window.get_buffer_capacity(), 112 * kMiB);
  window.resize(Rate::from_mbit(10'000), 40ms);
  EXPECT_GT(window.get_size(), Rate::from_mbit(10'000).get_byte_count(6 * 40ms));
  window.resize(kUnlimitedRate, 1s);
  EXPECT_EQ(window.get_size(), 1024 * kMiB);
}

TEST_F(ReceiveWindowTest, RequestedBytesStayAcceptableThroughAStall) {
  window.resize(Rate::from_mbit(80), 1ms);
  const Offset requested_end = window.get_live_window().end;
  for (int step = 0; step < 20; ++step) window.resize({}, 1ms);
  EXPECT_TRUE(is_acceptable(requested_end - 1));
}

TEST_F(ReceiveWindowTest, AcceptsBytesAtBothCursorsAndNoneBetween) {
  replica.status.consumed_end = 1000;
  EXPECT_TRUE(window.get_backfill_window().empty());
  replica.status.live_range = Range{1'000'000, 2'000'000};
  EXPECT_EQ(window.get_backfill_window(), (Range{1000, 97'000}));
  EXPECT_EQ(window.get_live_window(), (Range{2'000'000, 2'096'000}));
  EXPECT_TRUE(is_acceptable(50'000));
  EXPECT_FALSE(is_acceptable(500'000));
  EXPECT_TRUE(is_acceptable(2'050'000));
  EXPECT_FALSE(is_acceptable(2'500'000));
  replica.status.consumed_end = 990'000;
  EXPECT_EQ(window.get_backfill_window().end, 1'000'000);
}

TEST_F(ReceiveWindowTest, FramesThatAreStoredBeyondAGapTakeNoWindow) {
  replica.received = {{1000, 501'000}, {9'000'000, 10'000'000}};
  EXPECT_EQ(window.get_live_window(), (Range{0, 596'000}));
}

TEST_F(ReceiveWindowTest, SkippedBytesTakeNoWindow) {
  reuse_map.append_range({1000, 8'000'000'000});
  EXPECT_EQ(window.get_live_window().end, 8'000'095'000);
}

TEST_F(ReceiveWindowTest, AcceptsButDoesNotRequestBytesBehindALostSkip) {
  reuse_map.advance_announced_end(8'000'000);
  EXPECT_EQ(window.get_live_window().end, 96'000);
  EXPECT_TRUE(is_acceptable(8'050'000));
  EXPECT_FALSE(is_acceptable(8'500'000));
}

}  // namespace
}  // namespace treecast
