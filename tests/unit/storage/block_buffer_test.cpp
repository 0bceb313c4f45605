#include "storage/replica/block_buffer.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace treecast {
namespace {

TEST(BlockBuffer, GrowingWindowFaultsInOnlyTheWrittenPages) {
  BlockBuffer buffer;
  std::vector<unsigned char> page_flags(BlockBuffer::kBlockSize / getpagesize());
  for (Offset offset = 0; offset < 8 * BlockBuffer::kBlockSize; offset += BlockBuffer::kBlockSize) {
    buffer.write(offset, Bytes(1000, 1), /*is_sparse=*/false);
    uint8_t* const block = buffer.pin_range({offset, offset + 1}).pieces.front().data();
    ASSERT_EQ(mincore(block, BlockBuffer::kBlockSize, page_flags.data()), 0);
    EXPECT_EQ(std::ranges::count_if(page_flags, [](unsigned char flags) { return (flags & 1) != 0; }), 1)
        << "block at offset " << offset;
  }
}

TEST(BlockBuffer, ReusesFreedBlocksUntilItIsIdle) {
  BlockBuffer buffer;
  buffer.write(0, Bytes(1000, 1), /*is_sparse=*/false);
  const auto free_blocks = [&] {
    buffer.enqueue_blocks({0, kMaxOffset}, TimePoint{});
    while (buffer.find_oldest_block()) buffer.dequeue_block(/*should_free=*/true);
  };
  free_blocks();
  EXPECT_EQ(buffer.get_size(), 0U);
  EXPECT_TRUE(buffer.shrink_pool(TimePoint{}));
  EXPECT_EQ(buffer.allocate_range({8 * kMiB, 8 * kMiB + 1}).pieces.front()[0], 1) << "the block is a new mapping";
  free_blocks();
  EXPECT_TRUE(buffer.shrink_pool(TimePoint{}));
  EXPECT_FALSE(buffer.shrink_pool(TimePoint{}));
}

}  // namespace
}  // namespace treecast
