#include "storage/replica/block_buffer.h"

#include <cstring>
#include <mutex>
#include <utility>

#include "base/non_temporal_copy.h"

namespace treecast {
namespace {

/// Longer than the gaps between the backlogs of a busy host, each of which would otherwise fault its pages in again.
constexpr Duration kShrinkInterval = 10s;

}  // namespace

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

  void free_unused_blocks() {
    const std::lock_guard lock(mutex_);
    free_blocks_.erase(free_blocks_.begin(), free_blocks_.begin() + unused_count_);
    unused_count_ = free_blocks_.size();
  }

 private:
  void recycle_block(MappedMemory* block) {
    const std::lock_guard lock(mutex_);
    free_blocks_.emplace_back(block);
  }

  std::mutex mutex_;
  std::vector<std::unique_ptr<MappedMemory>> free_blocks_;
  size_t unused_count_ = 0;  ///< The minimum size of free_blocks_ since free_unused_blocks().
};

MutableByteView BlockBuffer::Block::get_first_piece(Range range) const {
  const MutableByteView rest =
      memory ? memory->get_bytes().subspan(range.begin % kBlockSize)
             : MutableByteView(*pages.at(range.begin / kPageSize)).subspan(range.begin % kPageSize);
  return rest.first(std::min<uint64_t>(rest.size(), range.size()));
}

BlockBuffer::BlockBuffer() : pool_(std::make_shared<Pool>()) {}

void BlockBuffer::write(Offset offset, ByteView bytes, bool is_sparse) {
  while (!bytes.empty()) {
    Block& block = blocks_[offset / kBlockSize];
    if (block.memory || (block.pages.empty() ? !is_sparse : block.get_size() >= kBlockSize / 4)) {
      make_dense(block);
    } else if (std::shared_ptr<Page>& page = block.pages[offset / kPageSize]; !page) {
      page = std::make_shared<Page>();
      size_ += kPageSize;
    }
    const MutableByteView piece = block.get_first_piece({offset, offset + bytes.size()});
    copy_non_temporal(bytes.first(piece.size()), piece.data());
    offset += piece.size();
    bytes = bytes.subspan(piece.size());
  }
}

void BlockBuffer::read(Offset offset, MutableByteView output) const {
  while (!output.empty()) {
    const ByteView piece = blocks_.at(offset / kBlockSize).get_first_piece({offset, offset + output.size()});
    std::memcpy(output.data(), piece.data(), piece.size());
    offset += piece.size();
    output = output.subspan(piece.size());
  }
}

PinnedRange BlockBuffer::pin_range(Range range) const {
  static Page placeholder;
  PinnedRange pinned;
  for (; !range.empty(); range.begin += pinned.pieces.back().size()) {
    const auto entry = blocks_.find(range.begin / kBlockSize);
    const uint64_t page_index = range.begin / kPageSize;
    if (entry == blocks_.end() || (!entry->second.memory && !entry->second.pages.contains(page_index))) {
      pinned.pieces.emplace_back(placeholder.data(), std::min(range.size(), kPageSize - range.begin % kPageSize));
      continue;
    }
    const Block& block = entry->second;
    pinned.pieces.push_back(block.get_first_piece(range));
    pinned.owners.push_back(block.memory ? std::shared_ptr<void>(block.memory) : block.pages.at(page_index));
  }
  return pinned;
}

PinnedRange BlockBuffer::allocate_range(Range range) {
  for (uint64_t index = range.begin / kBlockSize; index * kBlockSize < range.end; ++index) make_dense(blocks_[index]);
  return pin_range(range);
}

bool BlockBuffer::is_allocated(Range range) const {
  return std::ranges::all_of(std::array{range.begin, range.end - 1}, [&](Offset offset) {
    const auto entry = blocks_.find(offset / kBlockSize);
    return entry != blocks_.end() && entry->second.memory;
  });
}

void BlockBuffer::enqueue_blocks(Range range, TimePoint now) {
  for (auto entry = blocks_.lower_bound(range.begin / kBlockSize);
       entry != blocks_.end() && entry->first * kBlockSize < range.end; ++entry) {
    auto& [index, block] = *entry;
    if (std::exchange(block.is_queued, true)) continue;
    queue_.push_back({{index * kBlockSize, (index + 1) * kBlockSize}, now, block.get_size()});
    queued_size_ += block.get_size();
  }
}

void BlockBuffer::dequeue_block(bool should_free) {
  const auto entry = blocks_.find(queue_.front().range.begin / kBlockSize);
  queued_size_ -= queue_.front().size;
  queue_.pop_front();
  entry->second.is_queued = false;
  if (!should_free) return;
  size_ -= entry->second.get_size();
  blocks_.erase(entry);
}

bool BlockBuffer::shrink_pool(TimePoint now) {
  if (!std::exchange(is_used_, false) && blocks_.empty()) {
    pool_ = std::make_shared<Pool>();
    return false;
  }
  if (now >= shrink_time_) {
    shrink_time_ = now + kShrinkInterval;
    pool_->free_unused_blocks();
  }
  return true;
}

void BlockBuffer::make_dense(Block& block) {
  if (block.memory) return;
  size_ += kBlockSize - block.get_size();
  is_used_ = true;
  block.memory = pool_->acquire_block();
  for (const auto& [index, page] : std::exchange(block.pages, {})) {
    std::memcpy(&block.memory->get_bytes()[index * kPageSize % kBlockSize], page->data(), kPageSize);
  }
}

}  // namespace treecast
