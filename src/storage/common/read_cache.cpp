#include "storage/common/read_cache.h"

#include "base/check.h"
#include "storage/fs/pieces.h"

namespace treecast {
namespace {

constexpr size_t kMaxPendingLoadCount = 64;
constexpr uint64_t kReadAheadBlockCount = 4;
/// The requests of different stripes are a few blocks apart, so their density is measured over this many.
constexpr uint64_t kHistoryBlockCount = 8;

}  // namespace

ReadCache::ReadCache(Executor& executor, uint64_t capacity, Loader loader, ErrorHandler error_handler)
    : executor_(executor),
      capacity_(capacity),
      loader_(std::make_shared<Loader>(std::move(loader))),
      error_handler_(std::move(error_handler)) {}

bool ReadCache::prefetch(Range range) {
  bool is_cached = true;
  while (!range.empty()) {
    const auto next = index_.upper_bound(range.begin);
    const Offset next_begin = next == index_.end() ? range.end : (*next->second)->range.begin;
    if (next_begin > range.begin) {
      start_load(range.intersect({0, next_begin}));
      is_cached = false;
      range.begin = next_begin;
    } else {
      entries_.splice(entries_.end(), entries_, next->second);
      is_cached = is_cached && entries_.back()->is_loaded;
      range.begin = next->first;
    }
  }
  return is_cached;
}

bool ReadCache::prefetch_blocks(Range range, uint64_t block_size, const std::function<Range(Range)>& find_loadable) {
  const uint64_t history_size = kHistoryBlockCount * block_size;
  const Range history{range.begin - std::min(range.begin, history_size), range.begin};
  if (requested_.insert(range) > 0 && requested_.count_values(history) > history_size / 3) {
    const Offset end = range.end + kReadAheadBlockCount * block_size;
    for (Offset begin = range.begin - range.begin % block_size; begin < end; begin += block_size)
      prefetch(find_loadable({begin, begin + block_size}));
  }
  return prefetch(range);
}

void ReadCache::read(Offset offset, MutableByteView output) const {
  copy_pieces(list_pieces(share_range({offset, offset + output.size()})), output);
}

Payload ReadCache::share_range(Range range) const {
  Payload payload;
  for (auto next = index_.upper_bound(range.begin); !range.empty(); ++next) {
    TREECAST_CHECK(next != index_.end());
    const Entry& entry = **next->second;
    TREECAST_CHECK(entry.is_loaded && entry.range.contains(range.begin));
    const Range part = range.intersect(entry.range);
    payload.append(entry.load->buffer.share({part.begin - entry.range.begin, part.end - entry.range.begin}));
    range.begin = part.end;
  }
  return payload;
}

void ReadCache::clear() {
  entries_.clear();
  index_.clear();
  requested_.clear();
  size_ = 0;
  pending_load_count_ = 0;
}

void ReadCache::start_load(Range range) {
  if (pending_load_count_ >= kMaxPendingLoadCount) return;
  while (!entries_.empty() && size_ + range.size() > capacity_) {
    if (!entries_.front()->is_loaded) return;
    erase_entry(entries_.front()->range);
  }
  const auto entry = std::make_shared<Entry>(Entry{.range = range, .load = std::make_shared<Load>()});
  index_[range.end] = entries_.insert(entries_.end(), entry);
  size_ += range.size();
  ++pending_load_count_;
  executor_.submit(
      [loader = loader_, load = entry->load, range] {
        try {
          load->buffer = allocate_buffer(range.size());
          (*loader)(range.begin, load->buffer.bytes);
        } catch (const std::exception& error) {
          load->error = error.what();
        }
      },
      [this, weak_entry = std::weak_ptr(entry)] {
        if (const std::shared_ptr<Entry> live_entry = weak_entry.lock()) finish_load(*live_entry);
      });
}

void ReadCache::finish_load(Entry& entry) {
  --pending_load_count_;
  entry.is_loaded = true;
  if (!entry.load->error) return;
  erase_entry(entry.range);
  error_handler_(entry.range, *entry.load->error);
}

void ReadCache::erase_entry(Range range) {
  entries_.erase(index_.extract(range.end).mapped());
  requested_.erase(range);
  size_ -= range.size();
}

}  // namespace treecast
