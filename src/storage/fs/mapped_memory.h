#pragma once

#include <sys/mman.h>

#include <new>

#include "base/bytes.h"

namespace treecast {

/// Page-aligned memory that becomes resident when it is touched and, unlike heap memory, always returns to the
/// operating system when it is destroyed.
class MappedMemory {
 public:
  explicit MappedMemory(size_t size) {
    void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) throw std::bad_alloc();
    bytes_ = {static_cast<uint8_t*>(address), size};
  }
  MappedMemory(const MappedMemory&) = delete;
  MappedMemory& operator=(const MappedMemory&) = delete;
  ~MappedMemory() { munmap(bytes_.data(), bytes_.size()); }

  MutableByteView get_bytes() const { return bytes_; }

 private:
  MutableByteView bytes_;
};

}  // namespace treecast
