#include "storage/log/chunk_locator.h"

#include <bit>
#include <set>
#include <unordered_map>
#include <utility>

#include "storage/log/header_file.h"
#include "treecast/error.h"

namespace treecast {
namespace {

uint32_t get_key(const Chunk& chunk) { return load_little_endian<uint32_t>(chunk.digest.data()); }

template <typename T>
T read_value(File& file, uint64_t offset) {
  std::array<uint8_t, sizeof(T)> bytes{};
  if (file.read(offset, bytes) < bytes.size()) throw Error("the stored chunk index is truncated");
  return std::bit_cast<T>(bytes);
}

template <typename T>
void append_values(std::span<const T> values, Bytes& output) {
  static_assert(std::endian::native == std::endian::little && std::has_unique_object_representations_v<T>);
  const auto* bytes = reinterpret_cast<const uint8_t*>(values.data());
  output.insert(output.end(), bytes, bytes + values.size_bytes());
}

/// Overlaps the cache misses of a frame's chunks. The size of `slots` is a power of 2, or 0.
[[gnu::always_inline]] inline void prefetch_slots(const auto& slots, const FrameHeader& header) {
  if (slots.empty()) return;
  for (const Chunk& chunk : header.chunks) __builtin_prefetch(&slots[get_key(chunk) & (slots.size() - 1)]);
}

/// Collects the locations of one frame's chunks.
class ChunkSearch {
 public:
  explicit ChunkSearch(const std::vector<Chunk>& chunks) : locations(chunks.size()), chunks_(chunks) {}

  void search_frame(size_t log_index, const FrameHeader& header) {
    for (size_t index = indexes_.size(); index < chunks_.size(); ++index)
      indexes_.emplace(get_key(chunks_[index]), index);
    ChunkLocation location{log_index, header.content_offset};
    for (const Chunk& chunk : header.chunks) {
      for (auto [match, end] = indexes_.equal_range(get_key(chunk)); match != end; ++match) {
        if (!locations[match->second] && chunks_[match->second] == chunk) locations[match->second] = location;
      }
      location.content_offset += chunk.size;
    }
  }

  std::vector<std::optional<ChunkLocation>> locations;

 private:
  const std::vector<Chunk>& chunks_;
  std::unordered_multimap<uint32_t, size_t> indexes_;  ///< Into chunks_, by key. Filled on first use.
};

}  // namespace

size_t ChunkLocator::add_log(std::shared_ptr<File> header_file) {
  header_files_.push_back(std::move(header_file));
  return header_files_.size() - 1;
}

void ChunkLocator::add_frame(size_t log_index, uint64_t file_offset, const FrameHeader& header) {
  if (chunk_count_ > std::numeric_limits<int32_t>::max()) return;
  if (!frames_.empty() && frames_.back().log_index != log_index) earlier_logs_chunk_count_ = chunk_count_;
  frames_.push_back({file_offset, static_cast<uint32_t>(log_index), chunk_count_ + 1});
  prefetch_slots(slots_, header);
  for (const Chunk& chunk : header.chunks) {
    Slot& slot = slots_[find_slot_index(get_key(chunk))];
    is_interval_indexed_ |= slot.chunk_number != 0 && slot.chunk_number <= earlier_logs_chunk_count_;
    if (++chunk_count_ % sampling_interval_ != 0) continue;
    if (std::exchange(is_interval_indexed_, false) || slot.chunk_number != 0) continue;
    slot = {get_key(chunk), chunk_count_};
    ++used_slot_count_;
    while (used_slot_count_ >= slots_.size() / 4 * 3) rebuild_table();
  }
}

std::vector<std::optional<ChunkLocation>> ChunkLocator::locate_chunks(const FrameHeader& header,
                                                                      uint64_t end_file_offset) const {
  prefetch_slots(slots_, header);
  ChunkSearch search(header.chunks);
  std::set<size_t> searched_frames;
  const auto search_frame = [&](size_t frame_index) {
    if (frame_index >= get_sizes().frame_count || !searched_frames.insert(frame_index).second) return;
    const Frame frame = get_frame(frame_index);
    if (frame.file_offset >= end_file_offset) return;
    if (const std::optional<FrameHeader> stored = read_header(frame)) search.search_frame(frame.log_index, *stored);
  };
  for (size_t index = 0; index < header.chunks.size(); ++index) {
    if (search.locations[index]) continue;
    const Slot slot = get_slot(find_slot_index(get_key(header.chunks[index])));
    if (slot.chunk_number == 0) continue;
    const size_t frame_index = find_frame_index(slot.chunk_number);
    search_frame(frame_index);
    if (get_sizes().sampling_interval == 1) continue;
    if (frame_index > 0) search_frame(frame_index - 1);
    search_frame(frame_index + 1);
  }
  return std::move(search.locations);
}

Bytes ChunkLocator::encode_table() const {
  Bytes bytes;
  append_values<TableSizes>(std::array{get_sizes()}, bytes);
  append_values<Slot>(slots_, bytes);
  append_values<Frame>(frames_, bytes);
  return bytes;
}

void ChunkLocator::use_stored_table(std::shared_ptr<File> file, Range range) {
  const auto sizes = read_value<TableSizes>(*file, range.begin);
  stored_ = {std::move(file), range.begin + sizeof(TableSizes), sizes};
  slots_ = std::vector<Slot>();
  frames_ = std::vector<Frame>();
}

ChunkLocator::Slot ChunkLocator::get_slot(size_t index) const {
  return stored_ ? read_value<Slot>(*stored_->file, stored_->slots_offset + index * sizeof(Slot)) : slots_[index];
}

ChunkLocator::Frame ChunkLocator::get_frame(size_t index) const {
  if (!stored_) return frames_[index];
  const uint64_t frames_offset = stored_->slots_offset + stored_->sizes.slot_count * sizeof(Slot);
  return read_value<Frame>(*stored_->file, frames_offset + index * sizeof(Frame));
}

size_t ChunkLocator::find_slot_index(uint32_t key) const {
  const size_t mask = get_sizes().slot_count - 1;
  for (size_t index = key & mask;; index = (index + 1) & mask) {
    if (const Slot slot = get_slot(index); slot.chunk_number == 0 || slot.key == key) return index;
  }
}

size_t ChunkLocator::find_frame_index(uint32_t chunk_number) const {
  Range indexes{0, get_sizes().frame_count};
  while (indexes.size() > 1) {
    const uint64_t middle = indexes.begin + indexes.size() / 2;
    (get_frame(middle).first_chunk_number <= chunk_number ? indexes.begin : indexes.end) = middle;
  }
  return indexes.begin;
}

void ChunkLocator::rebuild_table() {
  if (slots_.size() == max_slot_count_) sampling_interval_ *= 2;
  used_slot_count_ = 0;
  for (const Slot slot : std::exchange(slots_, std::vector<Slot>(std::min(2 * slots_.size(), max_slot_count_)))) {
    if (slot.chunk_number == 0 || slot.chunk_number % sampling_interval_ != 0) continue;
    slots_[find_slot_index(slot.key)] = slot;
    ++used_slot_count_;
  }
}

std::optional<FrameHeader> ChunkLocator::read_header(const Frame& frame) const {
  try {
    return decode_frame_header(read_header_bytes(*header_files_[frame.log_index], frame.file_offset));
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace treecast
