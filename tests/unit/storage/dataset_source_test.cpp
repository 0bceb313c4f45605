#include <rapidcheck.h>

#include "crypto/sha256.h"
#include "sender_fixture.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "storage/log/trailer.h"
#include "storage/source/source_scanner.h"

namespace treecast::sender_test {
namespace {

class DatasetSourceTest : public testing::Test {
 protected:
  DatasetSourceTest() { write_file(file_system_, "/source/large", content_); }
  void restart_sender() { sender_.emplace(file_system_, TransferKind::kDataset); }
  void produce_until(Offset offset) {
    sender_->source->set_read_ahead_end(offset);
    sender_->run_until_idle();
  }
  void expect_changed_source_error() {
    EXPECT_THAT(sender_->get_status().error, Optional(HasSubstr("\"/source/large\" changed")));
  }

  MemoryFileSystem file_system_;
  Bytes content_ = generate_bytes(40'000, 1);
  std::optional<SenderProcess> sender_{std::in_place, file_system_, TransferKind::kDataset};
};

TEST(DatasetLogTest, HoldsAnyFilesAndIsTheSameWhenReadAgain) {
  EXPECT_TRUE(rc::check([](uint64_t seed) {
    const auto sizes = *rc::gen::resize(8, rc::gen::container<std::vector<size_t>>(rc::gen::element<size_t>(
                                               0, 1, 63, 64, 65, 511, 512, 513, 1023, 1024, 1025, 5000)));
    MemoryFileSystem file_system;
    create_directories(file_system, "/source/empty");
    Bytes content;
    std::vector<Digest> digests;
    for (const size_t size : sizes) {
      const Bytes bytes = generate_bytes(size, seed + digests.size());
      write_file(file_system, "/source/f" + std::to_string(digests.size()), bytes);
      content.insert(content.end(), bytes.begin(), bytes.end());
      digests.push_back(compute_sha256(bytes));
    }
    SenderProcess sender(file_system, TransferKind::kDataset, seed);
    DatasetSource& source = sender.open_dataset();
    const Bytes log = sender.read_log();

    Digest checksum{};
    for (const FrameHeader& header : verify_log(log, sender.identity.id)) {
      checksum = extend_checksum(checksum, header);
      RC_ASSERT(source.get_content_offset(header.get_payload_offset()) == header.content_offset);
      RC_ASSERT(source.get_content_offset(header.get_log_end()) == header.get_content_end());
    }
    RC_ASSERT(extract_section(log, FrameKind::kContent) == content);
    RC_ASSERT(decode_manifest(extract_section(log, FrameKind::kManifest)) == source.get_manifest());
    RC_ASSERT(decode<Trailer>(extract_section(log, FrameKind::kTrailer)) == Trailer{checksum});
    RC_ASSERT(sender.get_status().final_digest == checksum);
    RC_ASSERT(list_file_digests(source) == digests);
    source.set_cache_begin(seed % (log.size() + 1000));
    RC_ASSERT(sender.read_log() == log);
  }));
}

TEST_F(DatasetSourceTest, SmallFilesShareAFrameButNoChunk) {
  for (int index = 0; index < 1100; ++index) write_file(file_system_, "/small/" + std::to_string(index), Bytes{7});
  sender_->open_dataset("v1", "/small");
  std::vector<size_t> chunk_counts;
  for (const FrameHeader& header : verify_log(sender_->read_log(), sender_->identity.id)) {
    if (header.kind == FrameKind::kContent) chunk_counts.push_back(header.chunks.size());
  }
  EXPECT_THAT(chunk_counts, testing::ElementsAre(1024, 76));
}

TEST_F(DatasetSourceTest, ProducesOnlyUpToTheReadAheadEnd) {
  sender_->open_dataset();
  produce_until(10'000);
  EXPECT_GE(sender_->get_status().produced_end, 10'000u);
  EXPECT_LT(sender_->get_status().produced_end, 17'000u);  // One more block of 4,096 bytes, with headers.
}

TEST_F(DatasetSourceTest, SingleFileKeepsTheNameOfTheLinkToIt) {
  file_system_.create_symlink("source/large", "/latest.bin");
  const Manifest& manifest = sender_->open_dataset("v1", "/latest.bin").get_manifest();
  ASSERT_EQ(manifest.entries.size(), 1u);
  EXPECT_EQ(manifest.entries[0].path, "latest.bin");
  EXPECT_EQ(extract_section(sender_->read_log(), FrameKind::kContent), content_);
}

TEST_F(DatasetSourceTest, InvalidSourcesAreRefusedByName) {
  file_system_.create_symlink("../state", "/source/link");
  EXPECT_THAT([&] { sender_->open_dataset(); }, ThrowsMessage<UsageError>(HasSubstr("/source/link")));
  EXPECT_THAT([&] { sender_->open_dataset("v1", "/absent"); }, ThrowsMessage<UsageError>(HasSubstr("/absent")));
  EXPECT_THAT([] { scan_source(get_posix_file_system(), "/dev/null"); },
              ThrowsMessage<UsageError>(HasSubstr("\"/dev/null\": it is a device")));
  EXPECT_FALSE(sender_->store.get_transfer());
}

TEST_F(DatasetSourceTest, WriteDuringTheSendFailsIt) {
  sender_->open_dataset();
  produce_until(5000);
  write_file(file_system_, "/source/large", generate_bytes(content_.size(), 2));
  produce_until(kMaxOffset);
  expect_changed_source_error();
  EXPECT_FALSE(sender_->get_status().final_digest);
}

TEST_F(DatasetSourceTest, RemovalOfAFileThatWasAlreadyReadFailsTheSend) {
  write_file(file_system_, "/source/later", content_);
  sender_->open_dataset();
  produce_until(70'000);
  file_system_.remove("/source/large");
  produce_until(kMaxOffset);
  expect_changed_source_error();
}

TEST_F(DatasetSourceTest, ChangeWithoutNewAttributesFailsARepeatedRead) {
  sender_->open_dataset();
  sender_->read_log();
  file_system_.corrupt_byte("/source/large", 20'000);
  sender_->source->set_cache_begin(kMaxOffset);
  sender_->read_log();
  expect_changed_source_error();
}

TEST_F(DatasetSourceTest, ChangeWithoutNewAttributesFailsAResumeBeforeAContradictingFrame) {
  sender_->open_dataset();
  produce_until(30'000);
  file_system_.corrupt_byte("/source/large", 10'000);
  restart_sender();
  sender_->open_dataset();
  produce_until(kMaxOffset);
  expect_changed_source_error();
  EXPECT_LE(sender_->source->get_content_offset(sender_->get_status().produced_end), 10'000u);

  restart_sender();
  sender_->open_dataset();
  EXPECT_FALSE(sender_->is_resumed);
}

TEST_F(DatasetSourceTest, ResumeAfterAPowerLossReproducesTheLog) {
  sender_.reset();
  for (uint64_t seed = 0; seed < 30; ++seed) {
    MemoryFileSystem file_system = file_system_;
    std::optional<SenderProcess> sender(std::in_place, file_system, TransferKind::kDataset, seed);
    sender->open_dataset().set_read_ahead_end(kMaxOffset);
    for (uint64_t step = 0; step < seed * 10; ++step) sender->run_step();
    const Bytes sent = sender->read({0, sender->get_status().produced_end});
    file_system.crash(seed);
    sender.emplace(file_system, TransferKind::kDataset).open_dataset();
    Bytes log = sender->read_log();
    ASSERT_TRUE(sender->get_status().final_digest) << seed;
    log.resize(sent.size());
    ASSERT_EQ(log, sent) << seed;
  }
}

/// Evicting a file from its page cache drops the writes whose sync has failed.
class EvictingFileSystem final : public MemoryFileSystem {
 public:
  void evict_cached_files(const Path& path) override {
    sync_paths(std::array{path, path.parent_path()});
    MemoryFileSystem disk = copy_durable_state();
    write_file(*this, path, read_file(disk, path).value());
  }
};

TEST(DatasetLogTest, ResumeWritesHeadersAgainAfterTheirSyncFailed) {
  EvictingFileSystem file_system;
  write_file(file_system, "/source/large", generate_bytes(40'000, 1));
  const auto produce_log = [&] {
    SenderProcess sender(file_system, TransferKind::kDataset);
    sender.open_dataset().set_read_ahead_end(kMaxOffset);
    sender.run_until_idle();
    return sender.get_status();
  };
  Path header_path;
  file_system.set_fault_injector([&](FileOperation operation, const Path& path) {
    if (path.filename() == "headers") header_path = path;
    return operation == FileOperation::kSync && path == header_path;
  });
  ASSERT_TRUE(produce_log().error);
  const Bytes expected = read_file(file_system, header_path).value();

  file_system.set_fault_injector({});
  ASSERT_TRUE(produce_log().final_digest);
  MemoryFileSystem disk = file_system.copy_durable_state();
  EXPECT_EQ(read_file(disk, header_path), expected);
}

TEST_F(DatasetSourceTest, ChecksumIsIndependentOfTheTransfer) {
  sender_->open_dataset();
  produce_until(kMaxOffset);
  const Digest checksum = sender_->get_status().final_digest.value();
  restart_sender();
  sender_->open_dataset("v2");
  produce_until(kMaxOffset);
  EXPECT_EQ(sender_->get_status().final_digest, checksum);
  EXPECT_EQ(sender_->source->get_reusable().count_values(), content_.size());  // From the abandoned transfer.
}

TEST_F(DatasetSourceTest, ReceiverReusesARenamedFileWithAnInsertionAnOverwriteAndAnAppend) {
  sender_->open_dataset();
  produce_until(kMaxOffset);
  EXPECT_TRUE(sender_->source->get_reusable().empty());
  ReceiverProcess(file_system_, *sender_).fetch_missing();
  sender_->store.record_outcome(TransferOutcome::kDelivered);

  content_.insert(content_.begin() + 3000, {1, 2, 3});
  content_[20'000] ^= 1;
  content_.push_back(4);
  file_system_.remove("/source/large");
  write_file(file_system_, "/source/directory/renamed", content_);
  restart_sender();
  sender_->open_dataset("v2");
  produce_until(kMaxOffset);
  ReceiverProcess receiver(file_system_, *sender_);
  const uint64_t fetched_size = receiver.fetch_missing();

  EXPECT_GT(sender_->get_status().produced_end - fetched_size, 38'000u);
  EXPECT_EQ(receiver.replica->get_status().published_digest, sender_->get_status().final_digest);
  EXPECT_EQ(read_file(file_system_, "/data/datasets/genome/current/directory/renamed"), content_);
}

}  // namespace
}  // namespace treecast::sender_test
