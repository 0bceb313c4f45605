#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>
#include <set>
#include <thread>

#include <random>
#include "replica_fixture.h"
#include "storage/dataset/dataset_sink.h"

#include "storage/fs/file_operations.h"
#include "storage/fs/mapped_memory.h"
#include "storage/fs/posix_file.h"
#include "storage/fs/posix_file_system.h"
#include "storage/stream/spool.h"

namespace treecast::replica_test {
namespace {

/// The contract that both implementations share. The parameter selects the POSIX one.
class FileSystemTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    std::string name = testing::TempDir() + "treecast-XXXXXX";
    ASSERT_TRUE(!GetParam() || mkdtemp(name.data()));
    root_ = name;
    create_directories(file_system_, root_);
  }
  void TearDown() override { remove_recursively(file_system_, root_); }

  MemoryFileSystem memory_;
  FileSystem& file_system_ = GetParam() ? get_posix_file_system() : memory_;
  Path root_;
};

INSTANTIATE_TEST_SUITE_P(, FileSystemTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Posix" : "Memory"; });

TEST_P(FileSystemTest, ReadsManyFilesAtOnce) {
  std::vector<Bytes> contents;
  std::vector<Bytes> outputs(300);
  std::vector<FileRead> reads;
  for (size_t index = 0; index < outputs.size(); ++index) {
    contents.push_back(generate_bytes(index == 7 ? 3 * kMiB : index * 211 + 1, index));
    const Path path = root_ / std::to_string(index);
    if (index != 5) file_system_.open_file(path, OpenMode::kWrite)->write(0, contents.back());
    const size_t offset = index * 37;
    outputs[index].resize(contents.back().size() - offset + (index == 9 ? 10 : 0));
    contents.back().erase(contents.back().begin(), contents.back().begin() + offset);
    reads.push_back({path, offset, outputs[index]});
  }
  contents[5].clear();
  file_system_.read_files(reads, OpenMode::kReadUncached);
  for (size_t index = 0; index < outputs.size(); ++index) {
    outputs[index].resize(reads[index].read_size);
    EXPECT_TRUE(outputs[index] == contents[index]) << index;
  }
  EXPECT_EQ(file_system_.count_directory_entries(root_), outputs.size() - 1);
}

TEST_P(FileSystemTest, ConcurrentActionsReachTheirOwnDirectories) {
  constexpr size_t kFileCount = 2500;
  const auto get_path = [&](const char* tree, size_t index) {
    return root_ / tree / std::to_string(index / 7 % 5) / std::to_string(index);
  };
  for (size_t index = 0; index < kFileCount; ++index) {
    create_directories(file_system_, get_path("source", index).parent_path());
    if (index / 7 % 5 != 0) create_directories(file_system_, get_path("target", index).parent_path());
    file_system_.open_file(get_path("source", index), OpenMode::kWrite)->resize(index);
  }
  file_system_.run_concurrently(kFileCount, [&](size_t index) {
    const bool has_directory = index / 7 % 5 != 0;
    EXPECT_TRUE(!has_directory ||
                file_system_.try_create_hard_link(get_path("source", index), get_path("target", index)));
    EXPECT_EQ(file_system_.get_status(get_path("target", index)).has_value(), has_directory);
    EXPECT_EQ(file_system_.open_file(get_path("source", index), OpenMode::kRead)->get_status().size, index);
  });
}

TEST_P(FileSystemTest, UncachedWritesNeedNoAlignment) {
  const Bytes bytes = generate_bytes(3 * kMiB + 17, 1);
  const Pieces pieces{ByteView(bytes).first(1'000'001), ByteView(bytes).subspan(1'000'001)};
  const std::unique_ptr<File> file = file_system_.open_file(root_ / "file", OpenMode::kWrite);
  file->allocate(bytes.size());
  for (const Range range : {Range{300'001, 2 * kMiB}, {0, 5}, {2 * kMiB, bytes.size()}, {5, 300'001}}) {
    file->write_uncached(range.begin, slice_pieces(pieces, range), MappedMemory(kMiB, true).get_bytes());
  }
  EXPECT_TRUE(read_file(file_system_, root_ / "file") == bytes);
}

TEST_P(FileSystemTest, RunsOfZerosReplaceExactlyTheirBytes) {
  std::mt19937 random(1);
  const MappedMemory aligned_buffer(kMiB);
  const std::unique_ptr<File> file = file_system_.open_file(root_ / "file", OpenMode::kWrite);
  Bytes expected;
  for (size_t index = 0; index < 60; ++index) {
    Bytes bytes;
    for (int run_index = 0; run_index < 3; ++run_index)
      bytes.resize(bytes.size() + 1 + random() % 100'000, random() % 2);
    const size_t offset = random() % (expected.size() + 1);
    const size_t split = random() % bytes.size();
    file->write_uncached(offset, Pieces{ByteView(bytes).first(split), ByteView(bytes).subspan(split)},
                         aligned_buffer.get_bytes());
    expected.resize(std::max(expected.size(), offset + bytes.size()));
    std::ranges::copy(bytes, &expected[offset]);
    ASSERT_TRUE(read_file(file_system_, root_ / "file") == expected) << index;
  }
}

TEST_P(FileSystemTest, RefusesToWriteThroughALink) {
  file_system_.create_symlink("target", root_ / "link");
  EXPECT_THROW(file_system_.open_file(root_ / "link", OpenMode::kWrite), Error);
  EXPECT_FALSE(file_system_.get_status(root_ / "target"));
}

TEST_P(FileSystemTest, SharedLocksExcludeOnlyAnExclusiveLock) {
  const auto open_file = [&] { return file_system_.open_file(root_ / "lock", OpenMode::kWrite); };
  for (const auto try_lock : {&File::try_lock, &File::try_lock_record}) {
    std::unique_ptr<File> lock = open_file();
    EXPECT_TRUE(std::invoke(try_lock, lock, LockMode::kShared));
    EXPECT_TRUE(std::invoke(try_lock, open_file(), LockMode::kShared));
    EXPECT_FALSE(std::invoke(try_lock, open_file(), LockMode::kExclusive));
    EXPECT_EQ(open_file()->has_record_lock(), try_lock == &File::try_lock_record);
    lock.reset();
    EXPECT_TRUE(std::invoke(try_lock, open_file(), LockMode::kExclusive));
  }
}

TEST_P(FileSystemTest, UncachedReadsAcceptAnyOffsetAndSize) {
  Bytes contents(2 * kMiB + 777);
  std::generate(contents.begin(), contents.end(), std::mt19937(1));
  file_system_.open_file(root_ / "file", OpenMode::kWrite)->write(0, contents);
  const std::unique_ptr<File> file = file_system_.open_file(root_ / "file", OpenMode::kReadUncached);
  for (const Range range : {Range{0, 3 * kMiB}, {1, 2}, {4095, kMiB + 9000}, {2 * kMiB + 800, 3 * kMiB}}) {
    Bytes output(range.size());
    output.resize(file->read(range.begin, output));
    ASSERT_EQ(output.size(), range.intersect({0, contents.size()}).size());
    EXPECT_TRUE(output.empty() || std::equal(output.begin(), output.end(), &contents[range.begin]));
  }
}

TEST_P(FileSystemTest, KeepsTimesBeforeTheEpoch) {
  file_system_.set_modification_time(root_, -1'500'000'000);
  EXPECT_EQ(file_system_.get_status(root_)->modification_time_ns, -1'500'000'000);
}

TEST_P(FileSystemTest, PublishesRepublishesAndRemovesVersions) {
  Dataset many_files;
  for (int index = 100; index < 200; ++index) many_files.add_file(std::to_string(index), generate_bytes(index, index));
  for (const Transfer& transfer : {Transfer(build_sample_dataset(), 1, "v1"), Transfer(build_sample_dataset(), 2, "v1"),
                                   Transfer(many_files, 3, "v3"), Transfer(Dataset(), 4, "v4")}) {
    Process(file_system_, 1, root_).receive(transfer, transfer.content_ranges);
    expect_published(file_system_, transfer, root_);
  }
  EXPECT_EQ(Catalog(file_system_, root_).list_versions("genome").size(), 2U);
  EXPECT_TRUE(file_system_.list_directory(root_ / "datasets/genome/trash").empty());
}

TEST_P(FileSystemTest, RepairsReadOnlyEntries) {
  const Transfer transfer(build_sample_dataset());
  Process(file_system_, 1, root_).receive(transfer);
  const Path version = root_ / "datasets/genome/versions/v1";
  replace_file(file_system_, version / "genome.fa", Bytes(10'000));
  file_system_.set_mode(version / "genome.fa", 0444);
  file_system_.set_mode(version / "index", 0755);
  file_system_.remove(version / "index/build.sh");
  file_system_.set_mode(version / "index", 0555);
  EXPECT_EQ(Process(file_system_, 1, root_).receive(transfer), 11'700U);
  expect_published(file_system_, transfer, root_);
}

class PosixFileTest : public FileSystemTest {};
INSTANTIATE_TEST_SUITE_P(, PosixFileTest, testing::Values(true));

TEST_P(PosixFileTest, ConcurrentRunRethrowsTheErrorOfAnyIndex) {
  for (const size_t failing_index : {0, 5'000, 9'999}) {
    const auto check_index = [&](size_t index) {
      file_system_.get_status(root_);
      if (index == failing_index) throw Error("injected");
    };
    EXPECT_THROW(file_system_.run_concurrently(10'000, check_index), Error);
  }
}

TEST_P(PosixFileTest, JournalCoversConcurrentLinksAlsoOfRepeatedInodes) {
  constexpr size_t kFileCount = 3'500;
  std::vector<Path> paths;
  std::vector<int64_t> change_times_ns;
  for (size_t index = 0; index < 2 * kFileCount; ++index) {
    paths.push_back(root_ / std::to_string(index % kFileCount));
    change_times_ns.push_back(file_system_.open_file(paths.back(), OpenMode::kWrite)->get_status().change_time_ns);
  }
  LinkJournal(file_system_, root_ / "links").change_links(paths, [&](size_t index) {
    EXPECT_TRUE(file_system_.try_create_hard_link(paths[index], root_ / ("link" + std::to_string(index))));
  });
  LinkJournal journal(file_system_, root_ / "links");
  for (size_t index = 0; index < kFileCount; ++index) {
    const FileStatus status = file_system_.get_status(paths[index]).value();
    ASSERT_EQ(status.link_count, 3U) << index;
    ASSERT_TRUE(journal.is_unchanged_since(change_times_ns[index], status)) << index;
  }
}

TEST_P(PosixFileTest, OpenWaitsForTheRecallOfALease) {
  replace_file(file_system_, root_ / "file", {});
  const PosixFile holder(root_ / "file", O_RDONLY);
  const int descriptor = holder.get_descriptor();
  ASSERT_EQ(fcntl(descriptor, F_SETSIG, SIGURG), 0);  // Ignored by default, unlike SIGIO.
  if (fcntl(descriptor, F_SETLEASE, F_RDLCK) != 0) GTEST_SKIP() << "the file system has no leases";
  const std::jthread releaser([&](const std::stop_token& token) {
    while (fcntl(descriptor, F_GETLEASE) == F_RDLCK && !token.stop_requested()) std::this_thread::yield();
    fcntl(descriptor, F_SETLEASE, F_UNLCK);
  });
  EXPECT_NO_THROW(file_system_.open_file(root_ / "file", OpenMode::kWrite));
}

TEST_P(PosixFileTest, ConcurrentBufferedReadsDoNotHideOrUndoDirectWrites) {
  constexpr size_t kWriteSize = 300'001;
  const Bytes bytes = generate_bytes(40 * kWriteSize, 1);
  const MappedMemory aligned_buffer(kMiB, true);
  PosixFile file(root_ / "file", O_RDWR | O_CREAT);
  file.allocate(bytes.size());
  std::atomic<size_t> offset = 0;
  {
    const std::jthread reader([&](const std::stop_token& token) {
      for (Bytes buffer(2 * kWriteSize); !token.stop_requested();) file.read(offset, buffer);
    });
    for (; offset < bytes.size(); offset += kWriteSize) {
      file.write_uncached(offset, Pieces{ByteView(bytes).subspan(offset, kWriteSize)}, aligned_buffer.get_bytes());
    }
  }
  EXPECT_TRUE(read_file(file_system_, root_ / "file") == bytes);
  file.sync();
  file_system_.evict_cached_files(root_);
  EXPECT_TRUE(read_file(file_system_, root_ / "file") == bytes);
}

bool is_first_page_cached(const PosixFile& file) {
  void* address = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file.get_descriptor(), 0);
  unsigned char residency = 0;
  EXPECT_EQ(mincore(address, 1, &residency), 0);
  munmap(address, 1);
  return (residency & 1) != 0;
}

bool can_evict_pages(const Path& directory) {
  PosixFile file(directory / "probe", O_RDWR | O_CREAT);
  file.write(0, Bytes(100));
  file.sync();
  posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  return !is_first_page_cached(file);
}

TEST_P(PosixFileTest, SpoolIsRecoveredFromTheDiskRatherThanThePageCache) {
  if (!can_evict_pages(root_)) GTEST_SKIP() << "the file system cannot evict pages";
  constexpr Offset kRosterEnd = 100;
  const SpoolFiles files(file_system_, root_, 1);
  PosixFile segment(files.get_segment_path({kRosterEnd, 0}), O_RDWR | O_CREAT);
  segment.write(0, Bytes(8 * kMiB));
  files.save_checkpoint({.synced_end = {kRosterEnd + 8 * kMiB, 1}});
  Spool(files, kRosterEnd, Verifier(std::vector<PublicKey>{}), kMiB).recover();
  EXPECT_EQ(segment.get_status().size, 8 * kMiB);
  EXPECT_FALSE(is_first_page_cached(segment));
}

TEST_P(PosixFileTest, ResumedTransferIsVerifiedFromTheDiskRatherThanThePageCache) {
  const Transfer transfer(build_sample_dataset());
  const TransferIdentity identity = transfer.sign_announcement().value.transfer;
  const auto open_sink = [&] {
    DatasetSink(file_system_, root_, identity, Verifier(std::vector<PublicKey>{}), 2).open();
  };
  open_sink();
  PosixFile file(VersionPublisher(file_system_, root_, identity).get_staging_directory() / "file", O_RDWR | O_CREAT);
  if (!can_evict_pages(root_)) GTEST_SKIP() << "the file system cannot evict pages";
  file.write(0, Bytes(100));
  open_sink();
  EXPECT_FALSE(is_first_page_cached(file));
}

TEST(MappedMemoryTest, IsNotInheritedByAChildProcess) {
  const MappedMemory memory(kMiB);
  // Looks for the contents, because a sanitizer's runtime may map something else at the address in the child.
  constexpr uint64_t kMarker = 0x1122334455667788;
  std::memcpy(memory.get_bytes().data(), &kMarker, sizeof kMarker);
  const auto is_mapped = [&] {
    uint64_t value = 0;
    const iovec local{&value, sizeof value};
    const iovec remote{memory.get_bytes().data(), sizeof value};
    return process_vm_readv(getpid(), &local, 1, &remote, 1, 0) > 0 && value == kMarker;
  };
  const pid_t child = fork();
  if (child == 0) _exit(is_mapped() ? 1 : 0);
  int wait_status = 0;
  ASSERT_EQ(waitpid(child, &wait_status, 0), child);
  EXPECT_EQ(wait_status, 0);
  EXPECT_TRUE(is_mapped());
}

TEST(RecordTest, DetectsDamageOfAnyByte) {
  MemoryFileSystem original;
  save_record(original, "/record", Range{3, 500});
  EXPECT_EQ(load_record<Range>(original, "/record"), (Range{3, 500}));
  EXPECT_FALSE(load_record<Range>(original, "/missing"));
  for (uint64_t offset = 0; offset < original.get_status("/record")->size; ++offset) {
    MemoryFileSystem disk = original;
    disk.corrupt_byte("/record", offset);
    EXPECT_FALSE(load_record<Range>(disk, "/record"));
  }
}

TEST(MemoryFileSystemTest, EntryAndContentsNeedSeparateSyncs) {
  MemoryFileSystem disk;
  const std::unique_ptr<File> file = disk.open_file("/file", OpenMode::kWrite);
  file->write(0, Bytes{1});
  file->sync();
  EXPECT_FALSE(disk.copy_durable_state().get_status("/file"));
  file->write(1, Bytes{2});
  disk.sync_directory("/");
  EXPECT_EQ(disk.copy_durable_state().get_status("/file")->size, 1U);
}

TEST(MemoryFileSystemTest, CrashKeepsDropsOrTearsAnUnsyncedWrite) {
  MemoryFileSystem original;
  replace_file(original, "/file", as_bytes("aa"));
  original.open_file("/file", OpenMode::kWrite)->write(0, as_bytes("bb"));
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    MemoryFileSystem disk = original;
    disk.crash(seed);
    outcomes.emplace(as_text(*read_file(disk, "/file")));
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"aa", "ab", "ba", "bb"}));
}

TEST(MemoryFileSystemTest, CreateDirectoriesRepeatsAFailedSync) {
  MemoryFileSystem disk;
  disk.set_fault_injector([](FileOperation operation, const Path&) { return operation == FileOperation::kSync; });
  EXPECT_THROW(create_directories(disk, "/a/b"), Error);
  disk.set_fault_injector(nullptr);
  create_directories(disk, "/a/b");
  EXPECT_TRUE(disk.copy_durable_state().get_status("/a/b"));
}

TEST(MemoryFileSystemTest, RetryingAFailedSyncSavesNothing) {
  MemoryFileSystem disk;
  replace_file(disk, "/file", Bytes{1});
  const std::unique_ptr<File> file = disk.open_file("/file", OpenMode::kWrite);
  file->write(0, Bytes{2});
  disk.set_fault_injector([](FileOperation operation, const Path&) { return operation == FileOperation::kSync; });
  EXPECT_THROW(file->sync(), Error);
  disk.set_fault_injector(nullptr);
  file->sync();
  EXPECT_EQ(read_file(disk, "/file"), Bytes{2});
  disk.crash(1);
  EXPECT_EQ(read_file(disk, "/file"), Bytes{1});
}

}  // namespace
}  // namespace treecast::replica_test
