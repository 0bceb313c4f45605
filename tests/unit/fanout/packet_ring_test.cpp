#include "fanout/packet_ring.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>

#include "treecast/error.h"

namespace treecast {
namespace {

constexpr uint64_t kCapacity = 4 * kMiB;
constexpr size_t kBatchSize = 60'000;

uint64_t read_resident_shared_size() {
  std::ifstream status("/proc/self/status");
  uint64_t size_kib = 0;
  for (std::string word; status >> word;) {
    if (word == "RssShmem:") status >> size_kib;
  }
  return size_kib * kKiB;
}

class PacketRingTest : public testing::Test {
 protected:
  void copy_batches(uint64_t total_size) {
    for (size_t index = 0; index < total_size / kBatchSize; ++index) {
      const Bytes batch(kBatchSize, static_cast<uint8_t>(index));
      ASSERT_TRUE(reader_->read_bytes(writer_->append_bytes(batch), output_));
      ASSERT_EQ(output_, batch);
    }
  }

  std::unique_ptr<PacketRing> writer_ = PacketRing::create_ring(kCapacity);
  std::unique_ptr<PacketRing> reader_ = PacketRing::open_ring(dup(writer_->get_descriptor()));
  Bytes output_ = Bytes(kBatchSize);
};

TEST_F(PacketRingTest, ReaderReleasesTheMappedPages) {
  copy_batches(3 * kCapacity);
  const uint64_t resident_size = read_resident_shared_size();
  reader_->release_pages();
  EXPECT_LT(read_resident_shared_size(), resident_size - kCapacity / 2);
  copy_batches(3 * kCapacity);
}

TEST_F(PacketRingTest, RefusesOverwrittenBytesAndThoseBeyondTheEnd) {
  copy_batches(2 * kCapacity + kMiB);
  EXPECT_FALSE(reader_->read_bytes(0, output_));
  EXPECT_FALSE(reader_->read_bytes(2 * kCapacity - 1, output_));
}

TEST(PacketRing, RefusesMemoryThatCanShrink) {
  const int descriptor = memfd_create("unsealed", MFD_CLOEXEC);
  ASSERT_EQ(ftruncate(descriptor, kMiB), 0);
  EXPECT_THROW(PacketRing::open_ring(descriptor), Error);
}

}  // namespace
}  // namespace treecast
