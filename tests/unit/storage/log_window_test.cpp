#include "storage/replica/log_window.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

TEST(LogWindow, RestoresOnlyUnreadableBytesThatItStillHolds) {
  LogWindow window;
  window.adopt_piece(0, {nullptr, Bytes(100)});
  window.mark_verified({0, 70});
  window.mark_unreadable({0, 200});
  EXPECT_TRUE(window.get_available().empty());

  window.mark_trimmed({0, 20});
  window.discard({70, 100});
  window.restore_unreadable();
  EXPECT_EQ(window.get_available(), RangeSet{(Range{20, 70})});
}

TEST(LogWindow, KeepsAPieceByReferenceUnlessMostOfItIsADuplicate) {
  LogWindow window;
  const Buffer first = allocate_buffer(1000);
  const Buffer second = allocate_buffer(1000);
  std::ranges::fill(second.bytes, 2);
  EXPECT_EQ(window.adopt_piece(0, first.share({0, 400})), 400U);
  EXPECT_EQ(window.adopt_piece(400, first.share({400, 1000})), 600U);
  EXPECT_EQ(window.adopt_piece(10, second.share()), 10U);

  const Payload payload = window.share_range({100, 1010});
  ASSERT_EQ(payload.pieces.size(), 2U);
  EXPECT_EQ(payload.pieces[0].bytes.data(), &first.bytes[100]);
  EXPECT_TRUE(std::ranges::equal(payload.pieces[1].bytes, Bytes(10, 2)));
  EXPECT_EQ(second.owner.use_count(), 1);
}

TEST(LogWindow, DroppingARangeKeepsTheRestOfItsPiece) {
  LogWindow window;
  const Buffer buffer = allocate_buffer(1000);
  window.adopt_piece(0, buffer.share());
  window.drop({300, 500});
  EXPECT_EQ(window.share_range({0, 300}).pieces.at(0).bytes.data(), buffer.bytes.data());
  EXPECT_EQ(window.share_range({500, 1000}).pieces.at(0).bytes.data(), &buffer.bytes[500]);
  window.drop({0, 1000});
  EXPECT_FALSE(window.has_resident_bytes());
  EXPECT_EQ(buffer.owner.use_count(), 1);
}

TEST(LogWindow, CacheTakesAQuarterOfALargeCapacity) {
  const SharedBytes piece = allocate_buffer(kMiB).share();
  for (const auto& [capacity, expected_size] :
       {std::pair{112 * kMiB, 56 * kMiB}, {200 * kMiB, 56 * kMiB}, {800 * kMiB, 200 * kMiB}}) {
    LogWindow window;
    window.set_capacity(capacity);
    for (Offset offset = 0; offset < capacity; offset += kMiB) {
      window.adopt_piece(offset, piece);
      window.mark_verified({offset, offset + kMiB});
      window.evict_cache({});
    }
    EXPECT_EQ(capacity - window.get_absent().count_values(), expected_size);
  }
}

TEST(LogWindow, AcceptsScatteredRangesUpToItsCapacity) {
  LogWindow window;
  window.set_capacity(kMiB);
  const Bytes bytes(4 * kKiB);
  // Frames that are taken but not yet written count as stored, so the protocol's window does not include them.
  window.adopt_piece(0, {nullptr, Bytes(kMiB)});
  window.mark_taken({0, kMiB});
  uint64_t accepted_size = 0;
  for (Offset offset = 16 * kMiB; offset < 1024 * kMiB; offset += kMiB)
    accepted_size += window.adopt_piece(offset, {nullptr, bytes});
  EXPECT_EQ(accepted_size, kMiB);
}

}  // namespace
}  // namespace treecast
