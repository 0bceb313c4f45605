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

}  // namespace
}  // namespace treecast
