#include "storage/replica/chunk_check.h"

#include "storage/fs/mapped_memory.h"

namespace treecast {
namespace {

constexpr uint64_t kMinSampledSize = 256 * kKiB;

/// Groups the chunks of `ranges` that lie within the content offsets `bounds` into consecutive ones.
std::vector<ChunkSequence> list_sequences(const FrameHeader& header, const RangeSet& ranges, const RangeSet& bounds) {
  std::vector<ChunkSequence> sequences;
  visit_chunks(header, ranges, [&](size_t index, Range range) {
    const Range content_range = convert_to_content_range(header, range);
    if (!bounds.contains(content_range)) return;
    if (sequences.empty() || sequences.back().content_range.end != content_range.begin)
      sequences.push_back({content_range});
    sequences.back().content_range.end = content_range.end;
    sequences.back().chunks.push_back(header.chunks[index]);
  });
  return sequences;
}

/// After an insertion, nothing in the rest of a changed file is at its old offset. Two samples spare reading it twice.
bool has_matching_sample(FrameSink& sink, const ChunkSequence& expected) {
  const auto is_stored = [&](uint64_t content_offset, const Chunk& chunk) {
    ChunkSequence sample{{content_offset, content_offset + chunk.size}, {chunk}};
    hash_stored_chunks(sink, sample);
    return sample.chunks.front() == chunk;
  };
  return is_stored(expected.content_range.begin, expected.chunks.front()) ||
         is_stored(expected.content_range.end - expected.chunks.back().size, expected.chunks.back());
}

/// Reads the pending chunks that have a location into check.bytes, with one call of `read` for adjacent ones.
void copy_chunks(ChunkCheck& check, const ChunkLocations& locations, const auto& read) {
  std::vector<std::pair<Range, ChunkLocation>> copies;
  RangeSet copied;
  visit_chunks(check.header, check.pending, [&](size_t index, Range range) {
    if (!locations[index]) return;
    copied.insert(range);
    if (!copies.empty()) {
      auto& [previous, source] = copies.back();
      if (previous.end == range.begin &&
          locations[index] == ChunkLocation{source.log_index, source.content_offset + previous.size()}) {
        previous.end = range.end;
        return;
      }
    }
    copies.emplace_back(range, *locations[index]);
  });
  for (const auto& [range, location] : copies) {
    check.bytes.resize(check.header.get_log_end() - check.header.log_offset);
    read(location, std::span(check.bytes).subspan(range.begin - check.header.log_offset, range.size()));
  }
  check.verify_buffered(std::move(copied));
}

}  // namespace

void hash_stored_chunks(FrameSink& sink, ChunkSequence& sequence) {
  thread_local const MappedMemory buffer(kMaxFramePayloadSize);
  const MutableByteView content = buffer.get_bytes().first(sequence.content_range.size());
  const RangeSet unreadable = sink.read_content(sequence.content_range.begin, content);
  hash_chunks(content, sequence.chunks);
  Range range;
  for (Chunk& chunk : sequence.chunks) {
    range = {range.end, range.end + chunk.size};
    if (!unreadable.find_first_overlap(range).empty()) chunk.digest = {};
  }
}

void ChunkCheck::match_chunks(const ChunkSequence& stored) {
  uint64_t stored_offset = stored.content_range.begin;
  auto chunk = stored.chunks.begin();
  visit_chunks(header, pending, [&](size_t index, Range range) {
    const uint64_t content_offset = convert_to_content_range(header, range).begin;
    for (; chunk != stored.chunks.end() && stored_offset < content_offset; ++chunk) stored_offset += chunk->size;
    if (chunk != stored.chunks.end() && stored_offset == content_offset && *chunk == header.chunks[index])
      pending.erase(range);
  });
}

void ChunkCheck::verify_in_place(FrameSink& sink, const RangeSet& seeded, const RangeSet& unchanged) {
  for (ChunkSequence& sequence : list_sequences(header, pending, seeded)) {
    const Range range = sequence.content_range;
    const bool needs_sample = range.size() >= kMinSampledSize && unchanged.find_first_overlap(range).empty();
    if (needs_sample && !has_matching_sample(sink, sequence)) continue;
    hash_stored_chunks(sink, sequence);
    match_chunks(sequence);
  }
  for (const Range range : pending.get_ranges())
    has_found_damage |= !unchanged.find_first_overlap(convert_to_content_range(header, range)).empty();
}

void ChunkCheck::verify_buffered(RangeSet ranges) {
  for (ChunkSequence& sequence : list_sequences(header, ranges, {{0, kMaxOffset}})) {
    const uint64_t position = header.get_header_size() + sequence.content_range.begin - header.content_offset;
    hash_chunks(ByteView(bytes).subspan(position, sequence.content_range.size()), sequence.chunks);
    match_chunks(sequence);
  }
  ranges.erase_all(pending);
  unwritten.insert_all(ranges);
}

void ChunkCheck::copy_from_base(const ChunkBase& base) {
  const ChunkLocations locations = base.locate_chunks(header);
  copy_chunks(*this, locations, std::bind_front(&ChunkBase::read, &base));
  visit_chunks(header, pending, [&](size_t index, Range) { has_found_damage |= locations[index].has_value(); });
}

void ChunkCheck::copy_from_log(FrameSink& sink, uint64_t committed_content_end) {
  ChunkLocations locations = sink.locate_stored_chunks(header);
  visit_chunks(header, pending, [&](size_t index, Range range) {
    const uint64_t source_end = locations[index] ? locations[index]->content_offset + range.size() : kMaxOffset;
    if (source_end > header.content_offset) return locations[index].reset();
    if (source_end <= committed_content_end) return;
    awaited_content_end = std::max(awaited_content_end, source_end);
    deferred.insert(range);
    pending.erase(range);
  });
  copy_chunks(*this, locations, [&](ChunkLocation location, MutableByteView output) {
    sink.read_content(location.content_offset, output);
  });
}

}  // namespace treecast
