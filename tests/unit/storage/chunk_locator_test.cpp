#include "storage/log/chunk_locator.h"

#include "crypto/sha256.h"
#include "sender_fixture.h"

namespace treecast::sender_test {
namespace {

constexpr uint32_t kChunkSize = 100;
constexpr uint64_t kFrameChunkCount = 64;

/// A frame of a content in which each chunk is determined by its index.
FrameHeader build_header(uint64_t first_chunk_index) {
  FrameHeader header{.log_offset = first_chunk_index * kChunkSize, .content_offset = first_chunk_index * kChunkSize};
  for (uint64_t index = first_chunk_index; index < first_chunk_index + kFrameChunkCount; ++index) {
    header.chunks.push_back({kChunkSize, compute_sha256(as_bytes(std::to_string(index)))});
  }
  return header;
}

class ChunkLocatorTest : public testing::TestWithParam<size_t> {
 protected:
  std::shared_ptr<File> add_log(Range chunk_indexes) {
    std::shared_ptr<File> file = file_system_.open_file(std::to_string(chunk_indexes.begin), OpenMode::kWrite);
    const size_t log_index = locator_.add_log(file);
    for (uint64_t index = chunk_indexes.begin; index < chunk_indexes.end; index += kFrameChunkCount) {
      const uint64_t file_offset = file->get_status().size;
      file->write(file_offset, sign_frame_header(build_header(index), 1, get_signer()));
      locator_.add_frame(log_index, file_offset, build_header(index));
    }
    return file;
  }

  MemoryFileSystem file_system_;
  ChunkLocator locator_{GetParam()};
};

TEST_P(ChunkLocatorTest, FindsShiftedFramesInSeveralSimilarLogs) {
  for (const uint64_t shift : {0, 3, 10, 21}) add_log({shift, shift + 6400});
  add_log({10'000, 11'000});
  for (const uint64_t first_index : {0, 1, 37, 3000, 6336, 10'500}) {
    const auto locations = locator_.locate_chunks(build_header(first_index));
    for (uint64_t index = 0; index < kFrameChunkCount; ++index) {
      ASSERT_EQ(locations.at(index),
                (ChunkLocation{first_index < 10'000 ? 0U : 4U, (first_index + index) * kChunkSize}));
    }
  }
  EXPECT_THAT(locator_.locate_chunks(build_header(8000)), testing::Each(std::nullopt));
}

TEST_P(ChunkLocatorTest, UnreadableOrTruncatedHeadersHoldNoChunks) {
  const std::shared_ptr<File> file = add_log({0, 6400});
  file_system_.set_fault_injector([](FileOperation, const Path&) { return true; });
  EXPECT_THAT(locator_.locate_chunks(build_header(0)), testing::Each(std::nullopt));
  file_system_.set_fault_injector({});
  file->resize(100);
  EXPECT_THAT(locator_.locate_chunks(build_header(0)), testing::Each(std::nullopt));
}

INSTANTIATE_TEST_SUITE_P(SlotCounts, ChunkLocatorTest, testing::Values(512, 65'536));

}  // namespace
}  // namespace treecast::sender_test
