#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "sender_fixture.h"
#include "storage/fs/posix_file.h"
#include "storage/fs/posix_file_system.h"
#include "storage/stream/segment_cursor.h"
#include "storage/stream/spool.h"

namespace treecast::sender_test {
namespace {

class SpoolCacheTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(mkdtemp(directory_.data())); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::string directory_ = testing::TempDir() + "treecast-spool-XXXXXX";
};

uint64_t count_cached_bytes(const Path& path) {
  PosixFile file(path, O_RDONLY);
  const size_t size = file.get_status().size;
  void* const memory = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get_descriptor(), 0);
  Bytes page_flags(size / getpagesize());
  EXPECT_EQ(mincore(memory, size, page_flags.data()), 0);
  munmap(memory, size);
  return std::count(page_flags.begin(), page_flags.end(), 1) * getpagesize();
}

TEST_F(SpoolCacheTest, OnlyTheNewestSyncedBytesStayCached) {
  const Bytes block = generate_bytes(kMiB, 1);
  const Path probe_path = Path(directory_) / "probe";
  PosixFile probe(probe_path, O_RDWR | O_CREAT);
  probe.write(0, block);
  probe.sync();
  posix_fadvise(probe.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  if (count_cached_bytes(probe_path) > 0) GTEST_SKIP() << "the file system of " << directory_ << " evicts no pages";

  const SpoolFiles files(get_posix_file_system(), directory_, 1);
  Spool spool(files, 1, Verifier({get_signer().get_public_key()}), /*capacity=*/80 * kMiB);
  for (uint64_t offset = 0; offset < 60 * kMiB; offset += kMiB) {
    spool.write({1 + offset, offset}, std::array{ByteView(block)});
  }
  spool.sync({1 + 60 * kMiB, 60 * kMiB});
  spool.evict_cache();
  uint64_t cached_size = 0;
  for (const LogPosition segment : spool.get_segments())
    cached_size += count_cached_bytes(files.get_segment_path(segment));
  EXPECT_LE(cached_size, 34 * kMiB);
  EXPECT_GT(count_cached_bytes(files.get_segment_path(spool.get_segments().back())), 0u);
}

TEST_F(SpoolCacheTest, OnlyAReaderInTheLastTwoSegmentsIsLive) {
  const Bytes block = generate_bytes(kKiB, 1);
  const SpoolFiles files(get_posix_file_system(), directory_, 1);
  Spool spool(files, 1, Verifier({get_signer().get_public_key()}), /*capacity=*/8 * kKiB);
  const auto append_segment = [&] {
    const uint64_t offset = spool.get_segments().size() * kKiB;
    spool.write({1 + offset, offset}, std::array{ByteView(block)}, Spool::WriteMode::kUncached);
  };
  append_segment();
  const std::optional<SegmentCursor> reader = SegmentCursor::open(files, {1, 0}, {1, 0});
  EXPECT_FALSE(spool.has_live_reader());
  ASSERT_TRUE(reader->lock_segment());
  EXPECT_TRUE(spool.has_live_reader());
  append_segment();
  EXPECT_TRUE(spool.has_live_reader());
  append_segment();
  EXPECT_FALSE(spool.has_live_reader());
}

}  // namespace
}  // namespace treecast::sender_test
