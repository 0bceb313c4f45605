#include "fanout/packet_ring.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/non_temporal_copy.h"
#include "crypto/random.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kHeaderSize = 4 * kKiB;

}  // namespace

std::unique_ptr<PacketRing> PacketRing::create_ring(uint64_t capacity) {
  std::unique_ptr<PacketRing> ring(new PacketRing(memfd_create("treecast-fanout", MFD_CLOEXEC | MFD_ALLOW_SEALING)));
  ring->capacity_ = capacity;
  check_system_call(ftruncate(ring->get_descriptor(), kHeaderSize + capacity), "cannot size shared memory");
  ring->map_memory(kHeaderSize + capacity, PROT_READ | PROT_WRITE);
  ring->header_->id = generate_random<uint64_t>() | 1;
  // No receiver can then crash the daemon or, from Linux 5.1 on, damage the packets of the others.
  fcntl(ring->get_descriptor(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW);
  fcntl(ring->get_descriptor(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE);
  return ring;
}

std::unique_ptr<PacketRing> PacketRing::open_ring(int descriptor) {
  std::unique_ptr<PacketRing> ring(new PacketRing(descriptor));
  // An access beyond the end of a truncated file would raise SIGBUS.
  const int seals = fcntl(descriptor, F_GET_SEALS);
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0) throw Error("the shared memory lacks F_SEAL_SHRINK");
  const off_t size = lseek(descriptor, 0, SEEK_END);
  if (size <= static_cast<off_t>(kHeaderSize)) throw Error("the shared memory is too small");
  ring->capacity_ = size - kHeaderSize;
  ring->map_memory(size, PROT_READ);
  return ring;
}

PacketRing::~PacketRing() {
  if (header_) munmap(header_, mapped_size_);
}

void PacketRing::map_memory(size_t size, int protection) {
  void* const address = mmap(nullptr, size, protection, MAP_SHARED, get_descriptor(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot map shared memory");
  header_ = static_cast<Header*>(address);
  mapped_size_ = size;
}

uint64_t PacketRing::append_bytes(ByteView bytes) {
  TREECAST_CHECK(bytes.size() <= capacity_);
  uint64_t position = header_->end_position;
  if (position % capacity_ + bytes.size() > capacity_) position += capacity_ - position % capacity_;
  header_->end_position = position + bytes.size();
  copy_non_temporal(bytes, get_address(position));
  return position;
}

// A copy from the mapping costs half as much as pread(), but only once its pages are mapped, and they then count in the
// resident size. A transfer that is smaller than the ring would gain nothing.
bool PacketRing::read_bytes(uint64_t position, MutableByteView output) {
  const uint64_t offset = position % capacity_;
  if (get_age(position) > capacity_ || output.size() > capacity_ - offset) return false;
  read_size_ += output.size();
  if (read_size_ > capacity_) {
    std::copy_n(get_address(position), output.size(), output.data());
  } else if (pread(get_descriptor(), output.data(), output.size(), kHeaderSize + offset) != std::ssize(output)) {
    return false;
  }
  return get_age(position) <= capacity_;
}

void PacketRing::release_pages() {
  if (std::exchange(read_size_, 0) > capacity_) madvise(header_, mapped_size_, MADV_DONTNEED);
}

uint8_t* PacketRing::get_address(uint64_t position) const {
  return reinterpret_cast<uint8_t*>(header_) + kHeaderSize + position % capacity_;
}

}  // namespace treecast
