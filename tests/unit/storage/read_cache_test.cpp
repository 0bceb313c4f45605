#include "storage/common/read_cache.h"

#include <numeric>

#include "replica_fixture.h"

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

}  // namespace
}  // namespace treecast::replica_test
