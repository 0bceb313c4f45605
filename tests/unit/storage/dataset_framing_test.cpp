#include "crypto/sha256.h"
#include "sender_fixture.h"
#include "storage/source/chunker.h"

namespace treecast::sender_test {
namespace {

using FrameShapes = std::vector<std::vector<size_t>>;

class DatasetFramingTest : public testing::Test {
 protected:
  void add_file(const Bytes& content) {
    write_file(file_system_, "/source/" + std::to_string(100 + files_.size()), content);
    files_.push_back(content);
  }

  /// Delivers the files as a new version, checks their digests, and returns the number of reads of the source.
  size_t deliver_version(uint64_t seed = 1) {
    size_t read_count = 0;
    file_system_.set_fault_injector([&](FileOperation, const Path& path) {
      read_count += path.parent_path() == "/source";
      return false;
    });
    DatasetSource& source = sender_.emplace(file_system_, TransferKind::kDataset, seed).open_dataset(std::nullopt);
    source.set_read_ahead_end(kMaxOffset);
    sender_->run_until_idle();
    file_system_.set_fault_injector({});
    std::vector<Digest> expected_digests;
    for (const Bytes& file : files_) expected_digests.push_back(compute_sha256(file));
    EXPECT_EQ(list_file_digests(source), expected_digests) << seed;
    sender_->store.record_outcome(TransferOutcome::kDelivered);
    return read_count;
  }

  /// The chunk sizes of each frame, as docs/log-format.md defines them. They determine a dataset's checksum.
  FrameShapes cut_serially() const {
    FrameShapes frames(1);
    size_t payload_size = 0;
    for (ByteView rest : files_) {
      for (size_t size = 0; !rest.empty(); rest = rest.subspan(size)) {
        size = find_chunk_size(rest, 128);
        if (size == 0) size = rest.size();
        payload_size = payload_size + size > 1024 ? size : payload_size + size;
        if (payload_size == size && !frames.back().empty()) frames.emplace_back();
        frames.back().push_back(size);
      }
    }
    return frames;
  }

  MemoryFileSystem file_system_;
  std::vector<Bytes> files_;
  std::optional<SenderProcess> sender_;
};

TEST_F(DatasetFramingTest, ParallelBlocksGiveTheFramesOfSerialChunking) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Bytes content = generate_bytes(std::array{4096, 4097, 1, 30'000, 0, 8191, 700, 12'345}[seed % 8], seed);
    if (seed % 3 == 0) std::fill(content.begin() + content.size() / 5, content.end(), 0);
    add_file(content);
    deliver_version(seed);
    FrameShapes frames;
    for (const FrameHeader& header : verify_log(sender_->read_log(), sender_->identity.id)) {
      if (header.kind != FrameKind::kContent) continue;
      frames.emplace_back();
      for (const Chunk& chunk : header.chunks) frames.back().push_back(chunk.size);
    }
    ASSERT_EQ(frames, cut_serially()) << seed;
  }
}

TEST_F(DatasetFramingTest, FileDigestIsReusedOnlyIfAllChunksAreUnchanged) {
  add_file(generate_bytes(200'000, 1));
  deliver_version();
  const size_t unchanged_read_count = deliver_version();
  for (const size_t offset : {0, 100'000, 199'999}) {
    file_system_.corrupt_byte("/source/100", offset);
    files_[0][offset] ^= 0xff;
    EXPECT_GT(deliver_version(), unchanged_read_count);
  }
}

TEST_F(DatasetFramingTest, CopiesAreReusableWithoutABase) {
  for (int index = 0; index < 5; ++index) add_file(generate_bytes(20'000, 1));
  deliver_version();
  deliver_version();
  EXPECT_EQ(sender_->source->get_reusable().count_values(), 100'000u);
  sender_->source->set_has_base(false);
  EXPECT_EQ(sender_->source->get_reusable().count_values(), 80'000u);
}

}  // namespace
}  // namespace treecast::sender_test
