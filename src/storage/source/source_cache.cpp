#include "storage/source/source_cache.h"

#include <utility>

#include "storage/fs/pieces.h"

namespace treecast {
namespace {

/// In units of max_payload_size, which is 1 MiB in production. Holds the read-ahead of eight children.
constexpr uint64_t kReadCacheCapacity = 64;

/// Holds many runs even if frames are smaller than a run.
constexpr uint64_t kMinReadCacheCapacity = 4 * kMiB;

}  // namespace

void copy_overlap(Offset input_offset, ByteView input, Offset output_offset, MutableByteView output) {
  const Range overlap =
      Range{input_offset, input_offset + input.size()}.intersect({output_offset, output_offset + output.size()});
  if (overlap.empty()) return;
  std::copy_n(&input[overlap.begin - input_offset], overlap.size(), &output[overlap.begin - output_offset]);
}

SourceCache::SourceCache(Executor& read_executor, uint32_t max_payload_size, size_t frame_count,
                         ReadCache::Loader loader, ReadCache::ErrorHandler error_handler)
    : max_payload_size_(max_payload_size),
      latest_capacity_(frame_count * max_payload_size_),
      read_cache_(read_executor, std::max(kReadCacheCapacity * max_payload_size_, kMinReadCacheCapacity),
                  std::move(loader), std::move(error_handler)) {}

void SourceCache::append(Offset offset, Bytes bytes) {
  // The capacity limit counts log bytes, so a small frame must not occupy a larger buffer.
  if (bytes.size() < bytes.capacity() / 4 * 3) bytes.shrink_to_fit();
  const auto buffer = std::make_shared<const Bytes>(std::move(bytes));
  append(offset, SharedBytes{buffer, *buffer});
}

void SourceCache::append(Offset offset, SharedBytes memory) {
  if (memory.bytes.empty()) return;
  const Range range = latest_pieces_.emplace_back(Piece{offset, std::move(memory)}).get_range();
  available_.insert(range);
  latest_size_ += latest_ranges_.insert(range);
  while (latest_size_ - latest_pieces_.front().get_range().size() >= latest_capacity_) {
    set_cache_begin(latest_pieces_.front().get_range().end);
  }
}

bool SourceCache::prefetch(Range range) {
  const Range old_part = get_old_part(range);
  if (old_part.empty()) return true;
  return read_cache_.prefetch_blocks(
      old_part, max_payload_size_, [this](Range block) { return available_.find_first_overlap(get_old_part(block)); });
}

void SourceCache::read(Offset offset, MutableByteView output) const {
  copy_pieces(list_pieces(share_payload({offset, offset + output.size()})), output);
}

Payload SourceCache::share_payload(Range range) const {
  const Range old_part = get_old_part(range);
  Payload payload = read_cache_.share_range(old_part);
  range.begin = old_part.end;
  auto piece = std::partition_point(latest_pieces_.begin(), latest_pieces_.end(),
                                    [&](const Piece& candidate) { return candidate.get_range().end <= range.begin; });
  for (; !range.empty(); ++piece) {
    const Range part = range.intersect(piece->get_range());
    payload.append(piece->memory.slice({part.begin - piece->offset, part.end - piece->offset}));
    range.begin = part.end;
  }
  return payload;
}

void SourceCache::set_cache_begin(Offset offset) {
  while (!latest_pieces_.empty() && latest_pieces_.front().get_range().end <= offset) {
    latest_size_ -= latest_pieces_.front().get_range().size();
    latest_pieces_.pop_front();
  }
  latest_ranges_.erase({0, latest_pieces_.empty() ? kMaxOffset : latest_pieces_.front().offset});
}

Range SourceCache::get_old_part(Range range) const {
  Range old_part{range.begin, range.begin};
  for (Range gap; !(gap = latest_ranges_.find_first_gap({old_part.end, range.end})).empty();) old_part.end = gap.end;
  return old_part;
}

}  // namespace treecast
