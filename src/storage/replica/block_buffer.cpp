#include "storage/replica/block_buffer.h"

#include <cstring>
#include <mutex>
#include <utility>

#include "base/non_temporal_copy.h"

namespace treecast {

/// Thread-safe, because a worker thread may drop the last reference to a block.
class BlockBuffer::Pool : public std::enable_shared_from_this<Pool> {
 public:
  std::shared_ptr<MappedMemory> acquire_block() {
    const std::lock_guard lock(mutex_);
    // No huge pages: the event loop takes the page faults, and in a virtual machine a huge one can take 15 ms.
    if (free_blocks_.empty()) free_blocks_.push_back(std::make_unique<MappedMemory>(kBlockSize));
    MappedMemory* const block = free_blocks_.back().release();
    free_blocks_.pop_back();
    unused_count_ = std::min(unused_count_, free_blocks_.size());
    return {block, [pool = shared_from_this()](MappedMemory* released) { pool->recycle_block(released); }};
  }

  void free_unused_blocks(bool is_idle) {
    const std::lock_guard lock(mutex_);
    if (is_idle) unused_count_ = free_blocks_.size();
    free_blocks_.erase(free_blocks_.begin(), free_blocks_.begin() + unused_count_);
    unused_count_ = free_blocks_.size();
  }

  size_t get_block_count() const {
    const std::lock_guard lock(mutex_);
    return free_blocks_.size();
  }

 private:
  void recycle_block(MappedMemory* block) {
    const std::lock_guard lock(mutex_);
    free_blocks_.emplace_back(block);
  }

  mutable std::mutex mutex_;
  std::vector<std::unique_ptr<MappedMemory>> free_blocks_;
  size_t unused_count_ = 0;  ///< The minimum size of free_blocks_ since free_unused_blocks().
};

BlockBuffer::BlockBuffer() : pool_(std::make_shared<Pool>()) {}

void BlockBuffer::write(Offset offset, ByteView bytes, bool is_sparse) {
  for (size_t copied_size = 0; copied_size < bytes.size();) {
    const Offset begin = offset + copied_size;
    Block& block = blocks_[begin / kBlockSize];
    if (!block.memory && (block.pages.empty() ? is_sparse : block.pages.size() * kPageSize < kBlockSize / 2)) {
      std::shared_ptr<Page>& page = block.pages[begin / kPageSize];
      if (!page) page = std::make_shared<Page>();
    } else if (!block.memory) {
      make_dense(begin / kBlockSize);
    }
    const MutableByteView piece = get_first_piece({begin, offset + bytes.size()});
    copy_non_temporal(bytes.subspan(copied_size, piece.size()), piece.data());
    copied_size += piece.size();
  }
}

void BlockBuffer::read(Offset offset, MutableByteView output) const {
  while (!output.empty()) {
    const ByteView piece = get_first_piece({offset, offset + output.size()});
    std::memcpy(output.data(), piece.data(), piece.size());
    offset += piece.size();
    output = output.subspan(piece.size());
  }
}

PinnedRange BlockBuffer::pin_range(Range range) const {
  PinnedRange pinned;
  for (; !range.empty(); range.begin += pinned.pieces.back().size()) {
    pinned.pieces.push_back(get_first_piece(range));
    const Block& block = blocks_.at(range.begin / kBlockSize);
    pinned.owners.push_back(block.memory ? std::shared_ptr<void>(block.memory)
                                         : block.pages.at(range.begin / kPageSize));
  }
  return pinned;
}

PinnedRange BlockBuffer::allocate_range(Range range) {
  for (uint64_t index = range.begin / kBlockSize; index * kBlockSize < range.end; ++index) make_dense(index);
  return pin_range(range);
}

void BlockBuffer::evict_blocks(TimePoint now, Offset sparse_end,
                               const std::function<bool(Range, Duration)>& should_evict) {
  const auto visit_block = [&](auto entry) {
    const Range range{entry->first * kBlockSize, (entry->first + 1) * kBlockSize};
    TimePoint& first_visit_time = entry->second.first_visit_time;
    first_visit_time = std::min(first_visit_time, now);
    if (!should_evict(range, now - first_visit_time)) return;
    dense_indexes_.erase(entry->first);
    blocks_.erase(entry);
  };
  for (auto index = dense_indexes_.begin(); index != dense_indexes_.end() && *index * kBlockSize >= sparse_end;) {
    visit_block(blocks_.find(*index++));
  }
  if (sparse_end == 0) return;
  for (auto entry = blocks_.lower_bound((sparse_end - 1) / kBlockSize); entry != blocks_.end();) visit_block(entry++);
}

void BlockBuffer::shrink_pool() { pool_->free_unused_blocks(blocks_.empty()); }

uint64_t BlockBuffer::get_allocated_size() const { return (blocks_.size() + pool_->get_block_count()) * kBlockSize; }

void BlockBuffer::make_dense(uint64_t block_index) {
  Block& block = blocks_[block_index];
  if (block.memory) return;
  block.memory = pool_->acquire_block();
  dense_indexes_.insert(block_index);
  for (const auto& [index, page] : std::exchange(block.pages, {})) {
    std::memcpy(&block.memory->get_bytes()[index * kPageSize % kBlockSize], page->data(), kPageSize);
  }
}

MutableByteView BlockBuffer::get_first_piece(Range range) const {
  const Block& block = blocks_.at(range.begin / kBlockSize);
  const MutableByteView rest =
      block.memory ? block.memory->get_bytes().subspan(range.begin % kBlockSize)
                   : MutableByteView(*block.pages.at(range.begin / kPageSize)).subspan(range.begin % kPageSize);
  return rest.first(std::min<uint64_t>(rest.size(), range.size()));
}

}  // namespace treecast
