#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/time.h"
#include "storage/fs/mapped_memory.h"
#include "storage/fs/pieces.h"

namespace treecast {

/// The memory that holds a range of the log. It stays valid, on any thread, whatever happens to the buffer.
struct PinnedRange {
  std::vector<MutableByteView> pieces;
  std::vector<std::shared_ptr<void>> owners;

  Pieces get_pieces() const { return {pieces.begin(), pieces.end()}; }
};

/// Sparse memory addressed by log offset, in blocks that are allocated on first use and recycled through a pool.
/// It does not record which bytes are valid.
class BlockBuffer {
 public:
  static constexpr uint64_t kBlockSize = 512 * kKiB;

  BlockBuffer();

  /// `is_sparse` means that most nearby bytes will not be written, so a new block allocates only the pages in use.
  void write(Offset offset, ByteView bytes, bool is_sparse);
  /// The bytes must be allocated.
  void read(Offset offset, MutableByteView output) const;
  /// For a job that reads `range`. Unallocated bytes are undefined.
  PinnedRange pin_range(Range range) const;
  /// For a job that fills `range`.
  PinnedRange allocate_range(Range range);
  /// True if the first and the last byte of `range` are in blocks that are not sparse.
  bool is_allocated(Range range) const;
  /// The memory of all blocks, without the pool's free ones.
  uint64_t get_size() const { return size_; }

  /// Appends the blocks that overlap `range` to the eviction queue, unless they are in it.
  void enqueue_blocks(Range range, TimePoint now);
  /// The memory of the queued blocks.
  uint64_t get_queued_size() const { return queued_size_; }
  struct QueuedBlock {
    Range range;
    TimePoint time;
    uint64_t size = 0;
  };
  /// Null if the queue is empty.
  const QueuedBlock* find_oldest_block() const { return queue_.empty() ? nullptr : &queue_.front(); }
  void dequeue_block(bool should_free);

  /// Returns the pool's free blocks that were not needed for a while to the kernel, or all if the buffer is idle.
  /// Returns true if memory remains.
  bool shrink_pool(TimePoint now);

 private:
  class Pool;
  static constexpr uint64_t kPageSize = 4 * kKiB;
  using Page = std::array<uint8_t, kPageSize>;
  /// A sparse block takes its pages from the heap. A mapping of its own would cost page faults, and its removal would
  /// interrupt every thread that is verifying content.
  struct Block {
    std::shared_ptr<MappedMemory> memory;             ///< Null for a sparse block.
    std::map<uint64_t, std::shared_ptr<Page>> pages;  ///< Of a sparse block, by offset / kPageSize.
    bool is_queued = false;

    uint64_t get_size() const { return memory ? kBlockSize : pages.size() * kPageSize; }
    /// The memory for the longest prefix of `range` that lies in this block, or in one page of a sparse block.
    MutableByteView get_first_piece(Range range) const;
  };

  /// Gives a new or sparse block memory from the pool.
  void make_dense(Block& block);

  std::shared_ptr<Pool> pool_;
  std::map<uint64_t, Block> blocks_;  ///< By offset / kBlockSize.
  std::deque<QueuedBlock> queue_;
  uint64_t size_ = 0;
  uint64_t queued_size_ = 0;
  bool is_used_ = false;  ///< A block was taken from the pool since shrink_pool().
  TimePoint shrink_time_ = kInfinitePast;
};

}  // namespace treecast
