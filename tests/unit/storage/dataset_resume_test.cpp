// Resuming from stored headers, and the file digests that follow the trailer.

#include "crypto/sha256.h"
#include "sender_fixture.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/pieces.h"
#include "storage/source/source_history.h"

namespace treecast::sender_test {
namespace {

class DatasetResumeTest : public testing::Test {
 protected:
  DatasetResumeTest() {
    for (const size_t size : {9000, 100, 0, 60'000, 700, 1500, 30'000, 20, 9000}) {
      // The last file repeats the first.
      const Bytes content = generate_bytes(size, size);
      write_file(file_system_, "/source/" + std::to_string(digests_.size()), content);
      digests_.push_back(compute_sha256(content));
    }
  }

  DatasetSource& restart_sender(uint64_t seed = 1) {
    return sender_.emplace(file_system_, TransferKind::kDataset, seed).open_dataset();
  }
  void produce_until(Offset offset) {
    sender_->source->set_read_ahead_end(offset);
    sender_->run_until_idle();
  }
  /// Returns the source of a new sender, whose predecessor has produced the log up to `offset`.
  DatasetSource& resume_at(Offset offset) {
    restart_sender();
    produce_until(offset);
    DatasetSource& source = restart_sender();
    source.set_resume_offset(offset);
    return source;
  }
  void run_until_final_digest() {
    sender_->source->set_read_ahead_end(kMaxOffset);
    while (!sender_->get_status().final_digest) ASSERT_TRUE(sender_->run_step());
  }
  Path get_transfer_path(const std::string& name) const {
    return get_transfer_directory(sender_->store.get_directory(), sender_->identity.id) / name;
  }
  /// Completes the log, and stores the summary of a release whose trailer has the file digests.
  void store_earlier_summary() {
    restart_sender();
    produce_until(kMaxOffset);
    LogSummary summary = load_log_summary(file_system_, sender_->store.get_directory(), sender_->identity.id).value();
    summary.trailer.file_digests = digests_;
    save_log_summary(file_system_, sender_->store.get_directory(), summary);
    file_system_.remove(get_transfer_path("digests"));
  }

  MemoryFileSystem file_system_;
  std::vector<Digest> digests_;
  std::optional<SenderProcess> sender_;
};

TEST_F(DatasetResumeTest, LogAndDigestsAreTheSameForAnyResumeOffset) {
  const MemoryFileSystem initial_file_system = file_system_;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    MemoryFileSystem file_system = initial_file_system;
    std::optional<SenderProcess> sender(std::in_place, file_system, TransferKind::kDataset, seed);
    sender->open_dataset().set_read_ahead_end(seed * 1700);
    sender->run_until_idle();
    MemoryFileSystem reference_file_system = file_system;
    if (seed % 2 == 0) file_system.crash(seed);
    sender.reset();

    SenderProcess resumed(file_system, TransferKind::kDataset, seed);
    DatasetSource& source = resumed.open_dataset();
    source.set_read_ahead_end(seed % 4 * 5000);
    for (uint64_t step = 0; step < seed % 7 * 3; ++step) resumed.run_step();
    source.set_resume_offset(seed * 7919 % 170'000);
    const Bytes log = resumed.read_log();

    reference_file_system.crash(seed);
    SenderProcess reference(reference_file_system, TransferKind::kDataset, seed);
    reference.open_dataset();
    ASSERT_EQ(log, reference.read_log()) << seed;
    ASSERT_EQ(list_file_digests(source), digests_) << seed;
    ASSERT_EQ(source.get_reusable(), reference.source->get_reusable()) << seed;
    ASSERT_EQ(resumed.get_status().content_hashes, reference.get_status().content_hashes) << seed;
  }
}

TEST_F(DatasetResumeTest, MissingBytesAreProducedWhileTheSentOnesAreUnread) {
  DatasetSource& source = resume_at(100'000);
  size_t read_count = 0;
  file_system_.set_fault_injector([&](FileOperation operation, const Path& path) {
    read_count += operation == FileOperation::kRead && path == "/source/3";
    return false;
  });
  source.set_read_ahead_end(110'000);
  while (sender_->get_status().produced_end < 110'000) ASSERT_TRUE(sender_->run_step());
  const size_t early_read_count = read_count;
  produce_until(kMaxOffset);
  EXPECT_LT(2 * early_read_count, read_count);
  EXPECT_TRUE(sender_->get_status().final_digest);
}

TEST_F(DatasetResumeTest, ChangeWithoutNewAttributesInRestoredFramesFailsBeforeTheTrailer) {
  resume_at(100'000);
  file_system_.corrupt_byte("/source/3", 20'000);
  produce_until(kMaxOffset);
  EXPECT_THAT(sender_->get_status().error, Optional(HasSubstr("\"/source/3\" changed")));
  EXPECT_FALSE(sender_->get_status().final_digest);
  restart_sender();
  EXPECT_FALSE(sender_->is_resumed);
}

TEST_F(DatasetResumeTest, DamagedHeaderIsSignedAgain) {
  restart_sender();
  const Bytes log = sender_->read_log();
  const Path path = get_transfer_path("headers");
  for (const uint64_t offset : {0, 30, 10'000, 10'100, 20'222}) {
    file_system_.corrupt_byte(path, offset);
    restart_sender().set_resume_offset(log.size());
    EXPECT_EQ(sender_->read_log(), log) << offset;
  }
}

TEST_F(DatasetResumeTest, TrailerOfAnEarlierReleaseIsReproduced) {
  store_earlier_summary();
  DatasetSource& source = restart_sender();
  EXPECT_EQ(decode<Trailer>(extract_section(sender_->read_log(), FrameKind::kTrailer))->file_digests, digests_);
  EXPECT_EQ(list_file_digests(source), digests_);
}

TEST_F(DatasetResumeTest, DamagedSummaryStartsANewTransfer) {
  store_earlier_summary();
  file_system_.corrupt_byte(get_transfer_path("summary"), 50);
  DatasetSource& source = restart_sender();
  EXPECT_FALSE(sender_->is_resumed);
  produce_until(kMaxOffset);
  EXPECT_EQ(source.get_reusable().count_values(), source.get_manifest().get_content_size());
}

TEST(FileDigestTest, EmptyFileHasItsDigestInAnyOrderOfJobs) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryFileSystem file_system;
    write_file(file_system, "/source/empty", {});
    SenderProcess sender(file_system, TransferKind::kDataset, seed);
    DatasetSource& source = sender.open_dataset();
    sender.run_until_idle();
    ASSERT_FALSE(source.is_hashing_files()) << seed;
    ASSERT_EQ(source.find_file_digest(0), compute_sha256({})) << seed;
  }
}

class SlowDigestTest : public DatasetResumeTest {
 protected:
  /// A file with a known size and time is hashed only after its last chunk has been found to differ.
  SlowDigestTest() {
    write_file(file_system_, "/source/9", content_);
    restart_sender();
    produce_until(kMaxOffset);
    sender_->store.record_outcome(TransferOutcome::kDelivered);
    file_system_.corrupt_byte("/source/9", 0);
    content_[0] ^= 0xff;
    sender_.emplace(file_system_, TransferKind::kDataset);
  }

  Bytes content_ = generate_bytes(1'000'000, 1);
};

TEST_F(SlowDigestTest, FinalDigestDoesNotWaitForTheFileDigests) {
  DatasetSource& source = sender_->open_dataset("v2");
  run_until_final_digest();
  EXPECT_TRUE(source.is_hashing_files());
  EXPECT_EQ(list_file_digests(source), digests_);
  sender_->run_until_idle();
  EXPECT_FALSE(source.is_hashing_files());
  EXPECT_EQ(source.find_file_digest(9), compute_sha256(content_));
}

TEST_F(SlowDigestTest, WriteAfterTheFinalDigestCostsOnlyThatFilesDigest) {
  DatasetSource& source = sender_->open_dataset("v2");
  run_until_final_digest();
  const int64_t time_ns = file_system_.get_status("/source/9")->modification_time_ns;
  file_system_.open_file("/source/9", OpenMode::kWrite)->write(999'000, generate_bytes(100, 2));
  file_system_.set_modification_time("/source/9", time_ns);
  sender_->run_until_idle();
  EXPECT_FALSE(source.is_hashing_files());
  EXPECT_FALSE(sender_->get_status().error);
  EXPECT_THAT(source.get_digest_error(), Optional(HasSubstr("\"/source/9\" changed")));
  EXPECT_EQ(list_file_digests(source), digests_);
}

TEST_F(SlowDigestTest, WithoutFileDigestsNothingFollowsTheTrailer) {
  sender_->omits_file_digests = true;
  DatasetSource& source = sender_->open_dataset("v2");
  run_until_final_digest();
  EXPECT_FALSE(sender_->run_step());
  EXPECT_FALSE(source.is_hashing_files());
  EXPECT_THAT(list_file_digests(source), testing::IsEmpty());
}

TEST_F(DatasetResumeTest, PayloadsShareTheMemoryOfTheSourceAndOutliveIt) {
  DatasetSource& source = restart_sender();
  const Bytes log = sender_->read_log();
  source.set_cache_begin(50'000);
  std::vector<Payload> payloads;
  for (Offset offset = 0; offset < log.size(); offset += 3000) {
    const Range range = Range{offset, offset + 3000}.intersect({0, log.size()});
    while (!source.prefetch(range)) ASSERT_TRUE(sender_->run_step());
    payloads.push_back(source.share_payload(range));
    EXPECT_EQ(source.share_payload(range).pieces.front().bytes.data(), payloads.back().pieces.front().bytes.data());
  }
  sender_.reset();
  Bytes shared_log;
  for (const Payload& payload : payloads) append_pieces(list_pieces(payload), shared_log);
  EXPECT_EQ(shared_log, log);
}

}  // namespace
}  // namespace treecast::sender_test
