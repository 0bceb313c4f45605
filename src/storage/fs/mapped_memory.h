#pragma once

#include <sys/mman.h>

#include <new>

#include "base/buffer_pool.h"

namespace treecast {

/// Page-aligned memory that becomes resident when it is touched and, unlike heap memory, always returns to the
/// operating system when it is destroyed.
class MappedMemory {
 public:
  /// Huge pages cost fewer page faults and TLB misses, but become resident as a whole. The kernel may deny them.
  explicit MappedMemory(size_t size, bool prefers_huge_pages = false) {
    const size_t padding_size = prefers_huge_pages ? kHugePageSize : 0;
    void* address = mmap(nullptr, size + padding_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) throw std::bad_alloc();
    bytes_ = mapping_ = {static_cast<uint8_t*>(address), size + padding_size};
    if (prefers_huge_pages) bytes_ = mapping_.subspan(-reinterpret_cast<uintptr_t>(address) % kHugePageSize, size);
    madvise(bytes_.data(), size, prefers_huge_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    // open(2) forbids direct I/O from private memory during a fork(), which an application may call at any time.
    madvise(mapping_.data(), mapping_.size(), MADV_DONTFORK);
  }
  MappedMemory(const MappedMemory&) = delete;
  MappedMemory& operator=(const MappedMemory&) = delete;
  ~MappedMemory() { munmap(mapping_.data(), mapping_.size()); }

  MutableByteView get_bytes() const { return bytes_; }

 private:
  MutableByteView mapping_;
  MutableByteView bytes_;
};

}  // namespace treecast
