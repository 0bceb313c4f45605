#include "storage/replica/chunk_check.h"

#include <cstring>

#include "crypto/sha256.h"

namespace treecast {
namespace {

constexpr uint64_t kMinSampledSize = 256 * kKiB;
/// Reading this many unneeded bytes costs less than another request.
constexpr uint64_t kMaxReadGapSize = 256 * kKiB;

/// The smallest range outside of which the two byte strings, of equal size, are equal.
Range find_difference(ByteView left, ByteView right) {
  Range range{0, left.size()};
  for (const size_t step : {size_t{256}, size_t{1}}) {
    const auto is_equal = [&](size_t offset) { return std::memcmp(&left[offset], &right[offset], step) == 0; };
    while (range.size() >= step && is_equal(range.begin)) range.begin += step;
    while (range.size() >= step && is_equal(range.end - step)) range.end -= step;
  }
  return range;
}

/// After an insertion, nothing in the rest of a changed file is at its old offset. Two samples spare reading it twice.
bool has_matching_sample(FrameSink& sink, const FrameHeader& header, const RangeSet& ranges) {
  std::vector<ChunkSequence> chunks;
  visit_chunks(header, ranges, [&](size_t index, Range range) {
    chunks.push_back({convert_to_content_range(header, range), {header.chunks[index]}});
  });
  const auto is_stored = [&](const ChunkSequence& expected) {
    ChunkSequence sample = expected;
    hash_stored_chunks(sink, sample);
    return sample.chunks == expected.chunks;
  };
  return !chunks.empty() && (is_stored(chunks.front()) || is_stored(chunks.back()));
}

}  // namespace

void hash_stored_chunks(FrameSink& sink, ChunkSequence& sequence) {
  const Buffer buffer = allocate_buffer(kMaxFramePayloadSize);
  const MutableByteView content = buffer.bytes.first(sequence.content_range.size());
  const RangeSet unreadable = sink.read_content(sequence.content_range.begin, content);
  hash_chunks(content, sequence.chunks);
  Range range;
  for (Chunk& chunk : sequence.chunks) {
    range = {range.end, range.end + chunk.size};
    if (!unreadable.find_first_overlap(range).empty()) chunk.digest = {};
  }
}

MutableByteView ChunkCheck::get_bytes(Range range) {
  if (!buffer_.owner) buffer_ = allocate_buffer(header.get_payload_size());
  return buffer_.bytes.subspan(range.begin - header.get_payload_offset(), range.size());
}

RangeSet ChunkCheck::verify_buffered(RangeSet ranges) {
  std::vector<ByteView> inputs;
  visit_chunks(header, ranges, [&](size_t, Range range) { inputs.push_back(get_bytes(range)); });
  const std::vector<Digest> digests = compute_sha256_batch(inputs);
  auto digest = digests.begin();
  visit_chunks(header, ranges, [&](size_t index, Range range) {
    if (*digest++ == header.chunks[index].digest) pending.erase(range);
  });
  ranges.erase_all(pending);
  correct_.insert_all(ranges);
  return ranges;
}

// One request reads the chunks that are as far apart in their source as in this frame, with the bytes between them.
void ChunkCheck::copy_chunks(const ChunkLocations& locations, const auto& read) {
  std::vector<std::pair<Range, ChunkLocation>> requests;
  RangeSet copied;
  visit_chunks(header, pending, [&](size_t index, Range range) {
    if (!locations[index]) return;
    copied.insert(range);
    if (!requests.empty()) {
      auto& [previous, source] = requests.back();
      const ChunkLocation continuation{source.log_index, source.content_offset + (range.begin - previous.begin)};
      if (range.begin - previous.end <= kMaxReadGapSize && locations[index] == continuation) {
        previous.end = range.end;
        return;
      }
    }
    requests.emplace_back(range, *locations[index]);
  });
  for (const auto& [range, location] : requests) {
    if (correct_.find_first_overlap(range).empty()) {
      read(location, get_bytes(range));
      continue;
    }
    const Buffer source = allocate_buffer(header.get_payload_size());
    read(location, source.bytes.first(range.size()));
    for (Range rest = range, part; !(part = copied.find_first_overlap(rest)).empty(); rest.begin = part.end)
      std::copy_n(&source.bytes[part.begin - range.begin], part.size(), get_bytes(part).begin());
  }
  const RangeSet found = verify_buffered(std::move(copied));
  for (const Range range : found.get_ranges()) changed.insert(convert_to_content_range(header, range));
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

void ChunkCheck::verify_in_place(FrameSink& sink, const RangeSet& ranges, const RangeSet& seeded,
                                 const RangeSet& unchanged, std::atomic<bool>& expects_match) {
  const auto is_unchanged = [&](Range range) {
    return !unchanged.find_first_overlap(convert_to_content_range(header, range)).empty();
  };
  RangeSet readable;
  RangeSet candidates;
  visit_chunks(header, pending, [&](size_t, Range range) {
    if (!seeded.contains(convert_to_content_range(header, range))) return;
    readable.insert(range);
    if (ranges.contains(range)) candidates.insert(range);
  });
  const bool is_guess =
      candidates.count_values() >= kMinSampledSize && std::ranges::none_of(candidates.get_ranges(), is_unchanged);
  if (candidates.empty() || (is_guess && !expects_match && !has_matching_sample(sink, header, candidates)))
    readable.clear();
  for (const Range range : readable.get_ranges()) {
    const RangeSet unreadable = sink.read_content(convert_to_content_range(header, range).begin, get_bytes(range));
    stored_.insert(range);
    for (const Range gap : unreadable.get_ranges()) stored_.erase({range.begin + gap.begin, range.begin + gap.end});
  }
  RangeSet read_candidates;
  visit_chunks(header, candidates, [&](size_t, Range range) {
    if (stored_.contains(range)) read_candidates.insert(range);
  });
  const bool has_match = !verify_buffered(std::move(read_candidates)).empty();
  if (is_guess) expects_match = has_match;
  visit_chunks(header, ranges,
               [&](size_t, Range range) { has_found_damage |= pending.contains(range) && is_unchanged(range); });
}

// A chunk is several pages long, and an overwrite often changes only one. The others need no write, and keep sharing
// their blocks with the previous version.
void ChunkCheck::verify_received() {
  RangeSet ranges;
  RangeSet differences;
  for (const auto& [range, payload] : received) {
    const Pieces pieces = list_pieces(payload);
    visit_chunks(header, {range}, [&, begin = range.begin](size_t, Range chunk) {
      if (!pending.contains(chunk)) return;
      ranges.insert(chunk);
      Range difference{kMaxOffset, 0};
      Offset offset = chunk.begin;
      for (const ByteView piece : slice_pieces(pieces, {chunk.begin - begin, chunk.end - begin})) {
        const MutableByteView output = get_bytes({offset, offset + piece.size()});
        const Range part = stored_.contains(chunk) ? find_difference(piece, output) : Range{0, piece.size()};
        if (!part.empty()) difference = {std::min(difference.begin, offset + part.begin), offset + part.end};
        std::copy_n(piece.data(), piece.size(), output.data());
        offset += piece.size();
      }
      differences.insert(difference);
    });
  }
  verify_buffered(std::move(ranges));
  differences.erase_all(pending);
  for (const Range range : differences.get_ranges()) changed.insert(convert_to_content_range(header, range));
}

void ChunkCheck::copy_from_base(const ChunkBase& base) {
  const ChunkLocations locations = base.locate_chunks(header);
  copy_chunks(locations, std::bind_front(&ChunkBase::read, &base));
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
  copy_chunks(locations, [&](ChunkLocation location, MutableByteView output) {
    sink.read_content(location.content_offset, output);
  });
}

// The sink extends a change to whole pages, as far as the adjacent chunks are correct.
void ChunkCheck::write_changes(FrameSink& sink) {
  for (const Range range : correct_.get_ranges()) {
    const Range content_range = convert_to_content_range(header, range);
    if (!changed.find_first_overlap(content_range).empty())
      sink.write_content(content_range.begin, std::array{ByteView(get_bytes(range))}, changed);
  }
  buffer_ = {};
  received.clear();
}

}  // namespace treecast
