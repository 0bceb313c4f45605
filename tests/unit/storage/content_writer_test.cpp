#include "storage/dataset/content_writer.h"

#include <future>

#include "replica_fixture.h"
#include "storage/common/ordered_executor.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/io_error.h"
#include "storage/fs/posix_file_system.h"

namespace treecast::replica_test {
namespace {

/// A tree with the entries of a dataset, and its writer.
struct WrittenTree {
  WrittenTree(FileSystem& file_system, const Path& root, const Dataset& source)
      : dataset(source),
        snapshot({file_system, root, std::make_shared<Manifest>(source.manifest)}),
        sync_group(file_system.create_sync_group(root)) {
    snapshot.get_tree().create_entries();
  }
  void write_range(Range range, const RangeSet& changed = {{0, kMaxOffset}}) {
    writer.write(range.begin, std::array{ByteView(dataset.content).subspan(range.begin, range.size())}, changed);
  }
  Bytes read_range(Range range) const {
    Bytes bytes(range.size());
    snapshot.get_tree().read(range.begin, bytes, OpenMode::kReadUncached);
    return bytes;
  }
  bool has_content(Range range) const {
    return std::ranges::equal(read_range(range), ByteView(dataset.content).subspan(range.begin, range.size()));
  }

  const Dataset& dataset;
  TreeSnapshot snapshot;
  std::unique_ptr<SyncGroup> sync_group;
  ContentWriter writer{snapshot, *sync_group};
};

class ContentWriterTest : public testing::Test {
 protected:
  void SetUp() override {
    file_system_.set_fault_injector([this](FileOperation operation, const Path&) {
      write_count_ += operation == FileOperation::kWrite ? 1 : 0;
      return operation == FileOperation::kWrite && fails_writes_;
    });
  }

  const Dataset dataset_ = Dataset().add_file("large", generate_bytes(kMiB, 1));
  MemoryFileSystem file_system_;
  WrittenTree tree_{file_system_, "/", dataset_};
  size_t write_count_ = 0;
  bool fails_writes_ = false;
};

TEST_F(ContentWriterTest, AdjacentWritesInAnyOrderNeedNoWriteOfAPartialPage) {
  for (const Range range : {Range{300'001, 600'001}, {0, 300'001}, {600'001, 200 * 4 * kKiB}}) tree_.write_range(range);
  tree_.writer.flush({0, kMiB});
  EXPECT_EQ(write_count_, 3U);
  EXPECT_TRUE(tree_.has_content({0, 200 * 4 * kKiB}));
}

TEST_F(ContentWriterTest, ExtendsAChangeToItsPage) {
  tree_.write_range({100, 100'000}, {{9000, 9001}});
  tree_.writer.flush({0, kMiB});
  EXPECT_EQ(write_count_, 1U);
  EXPECT_TRUE(tree_.has_content({8 * kKiB, 12 * kKiB}));
  EXPECT_EQ(tree_.read_range({0, 8 * kKiB}), Bytes(8 * kKiB));
  EXPECT_EQ(tree_.read_range({12 * kKiB, 16 * kKiB}), Bytes(4 * kKiB));
}

TEST_F(ContentWriterTest, FlushFailsIfTheWriteThatTookItsPartialPageFailed) {
  tree_.write_range({0, 300'001});
  fails_writes_ = true;
  EXPECT_THROW(tree_.write_range({300'001, 600'001}), IoError);
  fails_writes_ = false;
  EXPECT_THROW(tree_.writer.flush({0, 300'001}), IoError);
}

TEST(ConcurrentContentWriterTest, EachFlushedRangeIsOnTheDisk) {
  Dataset dataset;
  dataset.add_file("a", generate_bytes(12 * kMiB + 5, 1)).add_file("b", generate_bytes(200'000, 2));
  dataset.add_file("c", generate_bytes(kMiB, 3)).add_file("d", generate_bytes(6 * kMiB + 1, 4));
  std::fill_n(&dataset.content[2 * kMiB + 17], 3 * kMiB, 0);
  std::vector<Range> ranges;
  std::mt19937 random(1);
  for (Range rest{0, dataset.content.size()}; !rest.empty(); rest.begin = ranges.back().end)
    ranges.push_back(rest.intersect({0, rest.begin + 1 + random() % (random() % 2 == 0 ? 3000 : 400'000)}));
  FileSystem& file_system = get_posix_file_system();
  const Path root = Path(testing::TempDir()) / ("treecast-content-writer-" + std::to_string(getpid()));
  create_directories(file_system, root);
  WrittenTree tree(file_system, root, dataset);

  std::atomic<size_t> next_index = 0;
  std::mutex flush_mutex;
  const auto write_ranges = [&] {
    for (size_t index = 0; (index = next_index++) < ranges.size();) {
      tree.write_range(ranges[index]);
      const std::lock_guard lock(flush_mutex);
      tree.writer.flush(ranges[index]);
      EXPECT_TRUE(tree.has_content(ranges[index])) << "range " << index;
    }
  };
  std::vector<std::future<void>> workers(8);
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, write_ranges);
  for (std::future<void>& worker : workers) EXPECT_NO_THROW(worker.get());

  EXPECT_TRUE(tree.has_content({0, dataset.content.size()}));
  EXPECT_FALSE(tree.writer.has_unwatched_write());
  for (size_t index = 0; index < dataset.manifest.entries.size(); ++index)
    EXPECT_NO_THROW(tree.snapshot.require_unchanged_entry(index));
  remove_recursively(file_system, root);
}

TEST(OrderedExecutorTest, CompletesInTheOrderOfSubmission) {
  ShuffledExecutors executors(1);
  OrderedExecutor executor(executors.get_executors().pool);
  std::vector<int> started;
  std::vector<int> completed;
  for (int index = 0; index < 30; ++index)
    executor.submit([&, index] { started.push_back(index); }, [&, index] { completed.push_back(index); });
  while (executors.run_step()) continue;
  EXPECT_FALSE(std::ranges::is_sorted(started));
  EXPECT_TRUE(std::ranges::is_sorted(completed));
  EXPECT_EQ(completed.size(), 30U);
}

}  // namespace
}  // namespace treecast::replica_test
