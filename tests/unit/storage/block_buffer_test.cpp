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

TEST(BlockBuffer, EvictionVisitsOnlyDenseBlocksAboveSparseEnd) {
  BlockBuffer buffer;
  for (uint64_t index = 0; index < 6; ++index) {
    buffer.write(index * BlockBuffer::kBlockSize, Bytes(1000, 1), /*is_sparse=*/index != 0 && index != 4);
  }
  const auto evict_blocks = [&](Offset sparse_end) {
    std::vector<uint64_t> indexes;
    buffer.evict_blocks(TimePoint{}, sparse_end, [&](Range block, Duration) {
      indexes.push_back(block.begin / BlockBuffer::kBlockSize);
      return true;
    });
    return indexes;
  };
  EXPECT_EQ(evict_blocks(BlockBuffer::kBlockSize + 1), (std::vector<uint64_t>{4, 1, 0}));
  EXPECT_TRUE(evict_blocks(0).empty());
  EXPECT_EQ(evict_blocks(kMaxOffset), (std::vector<uint64_t>{5, 3, 2}));
}

}  // namespace
}  // namespace treecast
