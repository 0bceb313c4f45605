#include "base/buffer_pool.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

constexpr size_t kBufferSize = 300 * kKiB;

class BufferPoolTest : public testing::Test {
 protected:
  void SetUp() override { trim_until_empty(); }
  static void trim_until_empty() {
    for (TimePoint next; (next = trim_buffer_pool(now_)) != kInfiniteFuture;) now_ = next;
  }

  static inline TimePoint now_;  ///< The pool outlives each test.
};

TEST_F(BufferPoolTest, RecyclesMemoryUntilThePoolIsIdle) {
  allocate_buffer(kBufferSize).bytes[0] = 1;
  trim_buffer_pool(now_ += 1s);
  EXPECT_EQ(allocate_buffer(kBufferSize - 1).bytes[0], 1);
  trim_until_empty();
  EXPECT_EQ(allocate_buffer(kBufferSize).bytes[0], 0) << "the buffer is no new mapping";
}

TEST_F(BufferPoolTest, BusyPoolFreesOnlyTheBuffersThatItDidNotNeed) {
  std::vector<Buffer> buffers(3);
  for (Buffer& buffer : buffers) (buffer = allocate_buffer(kBufferSize)).bytes[0] = 1;
  buffers.clear();
  for (int second = 0; second < 30; ++second) {
    EXPECT_EQ(allocate_buffer(kBufferSize).bytes[0], 1);
    trim_buffer_pool(now_ += 1s);
  }
  const Buffer kept = allocate_buffer(kBufferSize);
  EXPECT_EQ(kept.bytes[0], 1);
  EXPECT_EQ(allocate_buffer(kBufferSize).bytes[0], 0);
}

TEST_F(BufferPoolTest, AlignsLargeBuffers) {
  EXPECT_EQ(reinterpret_cast<uintptr_t>(allocate_buffer(kMinPooledBufferSize).bytes.data()) % (4 * kKiB), 0U);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(allocate_buffer(kHugePageSize + 1).bytes.data()) % kHugePageSize, 0U);
}

}  // namespace
}  // namespace treecast
