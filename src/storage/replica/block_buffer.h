#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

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
  static constexpr uint64_t kBlockSize = 2 * kMiB;

  BlockBuffer();

  /// `is_sparse` means that most nearby bytes will not be written, so a new block allocates only the pages in use.
  void write(Offset offset, ByteView bytes, bool is_sparse);
  /// The blocks concerned must be allocated.
  void read(Offset offset, MutableByteView output) const;
  /// For a job that reads `range`, whose blocks must be allocated.
  PinnedRange pin_range(Range range) const;
  /// For a job that fills `range`.
  PinnedRange allocate_range(Range range);

  /// Visits the blocks in descending order, and frees those for which `should_evict(range, age)` returns true.
  /// A block's age counts from the first call that visits it. Sparse blocks that begin at or above `sparse_end` are not
  /// visited.
  void evict_blocks(TimePoint now, Offset sparse_end,
                    const std::function<bool(Range range, Duration age)>& should_evict);
  /// Returns the pooled blocks that no allocation has needed since the previous call to the operating system,
  /// or all of them if the buffer is empty.
  void shrink_pool();
  /// Includes pooled blocks.
  uint64_t get_allocated_size() const;

 private:
  class Pool;
  static constexpr uint64_t kPageSize = 8 * kKiB;
  using Page = std::array<uint8_t, kPageSize>;
  /// A sparse block takes its pages from the heap. A mapping of its own would cost page faults, and its removal would
  /// interrupt every thread that is verifying content.
  struct Block {
    std::shared_ptr<MappedMemory> memory;             ///< Null for a sparse block.
    std::map<uint64_t, std::shared_ptr<Page>> pages;  ///< Of a sparse block, by offset / kPageSize.
    TimePoint first_visit_time = kInfiniteFuture;
  };

  /// The memory for the longest prefix of `range` that lies in one block, or one page of a sparse block.
  MutableByteView get_first_piece(Range range) const;
  /// Gives a new or sparse block memory from the pool.
  void make_dense(uint64_t block_index);

  std::shared_ptr<Pool> pool_;
  std::map<uint64_t, Block, std::greater<>> blocks_;  ///< By offset / kBlockSize.
  std::set<uint64_t, std::greater<>> dense_indexes_;  ///< The keys of the blocks that are not sparse.
};

}  // namespace treecast
