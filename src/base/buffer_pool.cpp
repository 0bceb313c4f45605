#include "base/buffer_pool.h"

#include <sys/mman.h>

#include <atomic>
#include <bit>
#include <map>
#include <mutex>
#include <new>
#include <utility>

namespace treecast {
namespace {

constexpr Duration kIdleCheckInterval = 500ms;
/// Longer than the gaps between the backlogs of a busy host, each of which would otherwise fault its pages in again.
constexpr Duration kShrinkInterval = 10s;
/// With more free memory than this, a new mapping replaces free buffers of other sizes.
constexpr size_t kMaxUnusableSize = 64 * kMiB;

/// Eight sizes for each power of two.
size_t round_up_to_size_class(size_t size) {
  const size_t step = std::max(std::bit_floor(size) / 8, size >= kHugePageSize ? kHugePageSize : 0);
  return size + -size % step;
}

/// Unlike heap memory, a mapping always returns to the kernel when it is freed.
struct Unmapper {
  size_t size = 0;
  void operator()(uint8_t* address) const { munmap(address, size); }
};
using Mapping = std::unique_ptr<uint8_t, Unmapper>;

// Small buffers get no huge pages: the event loop takes their page faults, and in a virtual machine a huge one can
// take 15 ms.
Mapping map_memory(size_t size) {
  const size_t padding_size = size >= kHugePageSize ? kHugePageSize : 0;
  void* const address = mmap(nullptr, size + padding_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  auto* begin = static_cast<uint8_t*>(address);
  if (padding_size > 0) {
    const size_t skipped_size = -reinterpret_cast<uintptr_t>(address) % kHugePageSize;
    if (skipped_size > 0) munmap(begin, skipped_size);
    begin += skipped_size;
    munmap(begin + size, padding_size - skipped_size);
  }
  madvise(begin, size, padding_size > 0 ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  // One call costs less than a fault for each page. Linux before 5.14 rejects it, and takes the faults.
  if (padding_size == 0) madvise(begin, size, MADV_POPULATE_WRITE);
  return {begin, Unmapper{size}};
}

class BufferPool {
 public:
  /// `size` is that of a size class. Returns the buffer that was released last, which is most likely in a CPU cache.
  Mapping acquire_mapping(size_t size) {
    std::vector<Mapping> replaced;
    {
      const std::lock_guard lock(mutex_);
      is_used_ = true;
      if (FreeList& list = free_lists_[size]; !list.mappings.empty()) return take_mapping(list);
      const size_t max_free_size = std::max(kMaxUnusableSize, Range{size, free_size_}.size());
      for (auto& [list_size, list] : free_lists_) {
        while (free_size_ > max_free_size && !list.mappings.empty()) replaced.push_back(take_mapping(list));
      }
    }
    return map_memory(size);
  }

  void release_mapping(Mapping mapping) {
    const size_t size = mapping.get_deleter().size;
    const std::lock_guard lock(mutex_);
    free_lists_[size].mappings.push_back(std::move(mapping));
    free_size_ += size;
  }

  TimePoint trim(TimePoint now) {
    if (free_size_ == 0) return kInfiniteFuture;
    std::vector<Mapping> unused;
    const std::lock_guard lock(mutex_);
    if (now < check_time_) return check_time_;
    check_time_ = now + kIdleCheckInterval;
    const bool is_idle = !std::exchange(is_used_, false);
    if (!is_idle && now < shrink_time_) return check_time_;
    shrink_time_ = now + kShrinkInterval;
    for (auto& [size, list] : free_lists_) {
      for (size_t count = is_idle ? list.mappings.size() : list.unused_count; count > 0; --count)
        unused.push_back(take_mapping(list));
      list.unused_count = list.mappings.size();
    }
    return free_size_ == 0 ? kInfiniteFuture : check_time_;
  }

 private:
  struct FreeList {
    std::vector<Mapping> mappings;
    size_t unused_count = 0;  ///< The minimum size of `mappings` since the last shrink.
  };

  Mapping take_mapping(FreeList& list) {
    Mapping mapping = std::move(list.mappings.back());
    list.mappings.pop_back();
    list.unused_count = std::min(list.unused_count, list.mappings.size());
    free_size_ -= mapping.get_deleter().size;
    return mapping;
  }

  std::mutex mutex_;
  std::map<size_t, FreeList> free_lists_;  ///< By size class.
  std::atomic<size_t> free_size_ = 0;
  bool is_used_ = false;  ///< Since the last idle check.
  TimePoint check_time_ = kInfinitePast;
  TimePoint shrink_time_ = kInfinitePast;
};

/// Never destroyed, because static objects and running threads may release buffers during exit().
BufferPool& get_buffer_pool() {
  static BufferPool& pool = *new BufferPool;
  return pool;
}

struct PooledMapping {
  explicit PooledMapping(size_t size) : mapping(get_buffer_pool().acquire_mapping(size)) {}
  PooledMapping(const PooledMapping&) = delete;
  PooledMapping& operator=(const PooledMapping&) = delete;
  ~PooledMapping() { get_buffer_pool().release_mapping(std::move(mapping)); }

  Mapping mapping;
};

}  // namespace

Buffer allocate_buffer(size_t size) {
  if (size < kMinPooledBufferSize) {
    std::shared_ptr<uint8_t[]> memory = std::make_shared_for_overwrite<uint8_t[]>(size);
    const MutableByteView bytes(memory.get(), size);
    return {std::move(memory), bytes};
  }
  auto pooled = std::make_shared<PooledMapping>(round_up_to_size_class(size));
  const MutableByteView bytes(pooled->mapping.get(), size);
  return {std::move(pooled), bytes};
}

TimePoint trim_buffer_pool(TimePoint now) { return get_buffer_pool().trim(now); }

}  // namespace treecast
