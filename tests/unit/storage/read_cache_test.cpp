#include "storage/common/read_cache.h"

#include <numeric>

#include "replica_fixture.h"
#include "storage/source/source_cache.h"

namespace treecast::replica_test {
namespace {

class ReadCacheTest : public testing::Test {
 protected:
  void load(Offset offset, MutableByteView output) {
    if (offset >= 200) throw Error("unreadable");
    loaded_size_ += output.size();
    std::iota(output.begin(), output.end(), offset);
  }
  void run_jobs() {
    while (executors_.run_step()) continue;
  }

  ShuffledExecutors executors_{1};
  uint64_t loaded_size_ = 0;
  std::vector<Range> failed_ranges_;
  std::unique_ptr<ReadCache> cache_ = std::make_unique<ReadCache>(
      executors_.get_executors().read, 30, [this](Offset offset, MutableByteView output) { load(offset, output); },
      [this](Range range, const std::string&) { failed_ranges_.push_back(range); });
};

TEST_F(ReadCacheTest, LoadsEachMissingByteOnce) {
  EXPECT_FALSE(cache_->prefetch({10, 12}));
  EXPECT_FALSE(cache_->prefetch({9, 14}));
  run_jobs();
  ASSERT_TRUE(cache_->prefetch({9, 13}));
  Bytes bytes(4);
  cache_->read(9, bytes);
  EXPECT_EQ(bytes, (Bytes{9, 10, 11, 12}));
  EXPECT_EQ(loaded_size_, 5U);
}

TEST_F(ReadCacheTest, EvictsTheLeastRecentlyUsedRange) {
  for (const Offset offset : {0, 20, 40, 0, 60}) {
    cache_->prefetch({offset, offset + 10});
    run_jobs();
  }
  EXPECT_TRUE(cache_->prefetch({0, 10}));
  EXPECT_FALSE(cache_->prefetch({20, 30}));
}

TEST_F(ReadCacheTest, ReportsErrorsOnlyWhileItExists) {
  cache_->prefetch({200, 210});
  run_jobs();
  EXPECT_FALSE(cache_->prefetch({200, 210}));
  cache_.reset();
  run_jobs();
  EXPECT_EQ(failed_ranges_, (std::vector<Range>{{200, 210}}));
}

TEST_F(ReadCacheTest, SourceLoadsRunsForOneStripeAndBlocksForAll) {
  constexpr uint64_t kRunSize = 60;
  constexpr uint64_t kLogSize = 4'000 * kRunSize;
  for (const uint64_t stride : {8 * kRunSize, kRunSize}) {
    uint64_t load_count = loaded_size_ = 0;
    const auto count_load = [&](Offset, MutableByteView output) {
      ++load_count;
      loaded_size_ += output.size();
    };
    SourceCache cache(executors_.get_executors().read, 1'000, 96, count_load, nullptr);
    cache.get_available().insert({0, kLogSize});
    for (Offset offset = 0; offset < kLogSize; offset += stride) {
      while (!cache.prefetch({offset, offset + kRunSize})) run_jobs();
    }
    EXPECT_EQ(loaded_size_, kLogSize / stride * kRunSize);
    EXPECT_LE(load_count, 500U);
  }
}

}  // namespace
}  // namespace treecast::replica_test
