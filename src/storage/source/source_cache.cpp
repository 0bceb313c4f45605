#include "storage/source/source_cache.h"

#include <utility>

namespace treecast {
namespace {

// Sizes in units of max_payload_size, which is 1 MiB in production.
constexpr uint64_t kLatestCapacity = 96;
constexpr uint64_t kReadCacheCapacity = 32;

/// Holds many runs even if frames are smaller than a run.
constexpr uint64_t kMinReadCacheCapacity = 4 * kMiB;

}  // namespace

void copy_overlap(Offset input_offset, ByteView input, Offset output_offset, MutableByteView output) {
  const Range overlap =
      Range{input_offset, input_offset + input.size()}.intersect({output_offset, output_offset + output.size()});
  if (overlap.empty()) return;
  std::copy_n(&input[overlap.begin - input_offset], overlap.size(), &output[overlap.begin - output_offset]);
}

SourceCache::SourceCache(Executor& read_executor, uint32_t max_payload_size, ReadCache::Loader loader,
                         ReadCache::ErrorHandler error_handler)
    : max_payload_size_(max_payload_size),
      read_cache_(read_executor, std::max(kReadCacheCapacity * max_payload_size_, kMinReadCacheCapacity),
                  std::move(loader), std::move(error_handler)) {}

void SourceCache::append(Offset offset, Bytes bytes) {
  // The capacity limit counts log bytes, so a small frame must not occupy a larger buffer.
  if (bytes.size() < bytes.capacity() / 4 * 3) bytes.shrink_to_fit();
  const auto buffer = std::make_shared<const Bytes>(std::move(bytes));
  append(offset, *buffer, buffer);
}

void SourceCache::append(Offset offset, ByteView bytes, std::shared_ptr<const void> buffer) {
  const Offset end = offset + bytes.size();
  available_.insert({offset, end});
  latest_buffers_.push_back({offset, bytes, std::move(buffer)});
  latest_size_ += latest_ranges_.insert({offset, end});
  while (latest_size_ - latest_buffers_.front().bytes.size() >= kLatestCapacity * max_payload_size_) {
    set_cache_begin(latest_buffers_.front().get_end());
  }
}

bool SourceCache::prefetch(Range range) {
  const Range old_part = get_old_part(range);
  if (old_part.empty()) return true;
  return read_cache_.prefetch_blocks(
      old_part, max_payload_size_, [this](Range block) { return available_.find_first_overlap(get_old_part(block)); });
}

void SourceCache::read(Offset offset, MutableByteView output) const {
  const Range old_part = get_old_part({offset, offset + output.size()});
  if (!old_part.empty()) read_cache_.read(offset, output.first(old_part.size()));
  auto buffer = std::partition_point(latest_buffers_.begin(), latest_buffers_.end(),
                                     [&](const Buffer& candidate) { return candidate.get_end() <= offset; });
  for (; buffer != latest_buffers_.end() && buffer->offset < offset + output.size(); ++buffer) {
    copy_overlap(buffer->offset, buffer->bytes, offset, output);
  }
}

void SourceCache::set_cache_begin(Offset offset) {
  while (!latest_buffers_.empty() && latest_buffers_.front().get_end() <= offset) {
    latest_size_ -= latest_buffers_.front().bytes.size();
    latest_buffers_.pop_front();
  }
  latest_ranges_.erase({0, latest_buffers_.empty() ? kMaxOffset : latest_buffers_.front().offset});
}

Range SourceCache::get_old_part(Range range) const {
  Range old_part{range.begin, range.begin};
  for (Range gap; !(gap = latest_ranges_.find_first_gap({old_part.end, range.end})).empty();) old_part.end = gap.end;
  return old_part;
}

}  // namespace treecast
