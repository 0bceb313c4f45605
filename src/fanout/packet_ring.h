#pragma once

// Shared memory through which a daemon hands a batch of group packets to all receivers on its machine. The daemon
// writes the batch once, and sends each receiver a datagram with its position. It never waits for a receiver: one that
// is too slow finds its batch overwritten.

#include <atomic>
#include <memory>

#include "base/bytes.h"
#include "net/descriptor.h"

namespace treecast {

/// A memory file: a header page, and then `capacity` bytes. A position counts all bytes since the ring's creation.
class PacketRing {
 public:
  /// As much as a receiver's socket buffer would hold.
  static constexpr uint64_t kDefaultCapacity = 64 * kMiB;

  /// Creates a ring to write to. Throws Error.
  static std::unique_ptr<PacketRing> create_ring(uint64_t capacity);
  /// Opens another process's ring to read from, and owns `descriptor`. Throws Error.
  static std::unique_ptr<PacketRing> open_ring(int descriptor);
  ~PacketRing();

  /// Returns the position of the copy. `bytes` must fit the capacity.
  uint64_t append_bytes(ByteView bytes);
  /// Returns false if the bytes at `position` have been overwritten. A copy may also be torn without that being
  /// noticed, which makes a packet fail its authentication.
  [[nodiscard]] bool read_bytes(uint64_t position, MutableByteView output);
  /// Removes the ring from this process's resident size, until it has read `capacity` further bytes.
  void release_pages();
  /// True if less than a quarter of the ring has been written since `position`.
  bool is_recent(uint64_t position) const { return get_age(position) < capacity_ / 4; }

  /// Random, and not 0.
  uint64_t get_id() const { return header_->id; }
  int get_descriptor() const { return descriptor_.get(); }

 private:
  struct Header {
    uint64_t id;
    std::atomic<uint64_t> end_position;  ///< Includes the bytes that are being written.
  };

  explicit PacketRing(int descriptor) : descriptor_(descriptor, "cannot create shared memory") {}
  void map_memory(size_t size, int protection);
  uint8_t* get_address(uint64_t position) const;
  uint64_t get_age(uint64_t position) const { return header_->end_position - position; }

  Descriptor descriptor_;
  uint64_t capacity_ = 0;
  Header* header_ = nullptr;  ///< The start of the mapping.
  size_t mapped_size_ = 0;
  uint64_t read_size_ = 0;  ///< Since release_pages().
};

}  // namespace treecast
