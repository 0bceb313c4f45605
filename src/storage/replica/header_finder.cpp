#include "storage/replica/header_finder.h"

namespace treecast {
namespace {

/// The event loop checks this many signatures in one turn, in less than a millisecond.
constexpr size_t kMaxCandidateCount = 12;
/// Under memory pressure, an aligned range of this size is scanned once it is resident, unless a frame overlaps it.
constexpr uint64_t kScanCellSize = 256 * kKiB;
constexpr uint64_t kScanStepSize = 64 * kKiB;
constexpr uint64_t kMaxHeaderSize = kMaxFrameSize - kMaxFramePayloadSize;

/// Checks the chunk sizes of an incomplete header. With a corrupt chunk count near the end of the log, the rest of
/// the header would never arrive; the signature then appears as a chunk of an impossible size. A corrupt chained flag
/// also lengthens a header, and is recognizable in a dataset, which has no chained frames.
bool is_plausible_partial_header(ByteView bytes, TransferKind kind) {
  constexpr size_t kChunkTableOffset = compute_header_size(0) - sizeof(Signature);
  if (bytes.size() <= kChunkTableOffset) return true;
  const size_t unchained_size = compute_header_size(decode_chunk_count(bytes));
  if (kind == TransferKind::kDataset && decode_header_size(bytes) != unchained_size) return false;
  bytes = bytes.first(std::min(unchained_size - sizeof(Signature), bytes.size()));
  Decoder decoder(bytes.subspan(kChunkTableOffset));
  uint64_t payload_size = 0;
  for (Chunk chunk; decoder.is_valid(); payload_size += chunk.size) decoder(chunk);
  return payload_size <= kMaxFramePayloadSize;
}

}  // namespace

void HeaderFinder::add_boundary(Offset offset, bool is_certain) {
  if (find_unframed_end(offset) == offset) return;
  boundaries_[offset] |= is_certain;
  mark_ready(offset);
}

void HeaderFinder::mark_ready(Offset boundary) {
  window_.discard_skipped_bytes(find_header_range(boundary).intersect({0, find_unframed_end(boundary)}));
  if (window_.is_resident(Range::from_value(boundary))) ready_.insert(boundary);
}

void HeaderFinder::handle_new_bytes(Range range) {
  for (auto boundary = boundaries_.lower_bound(range.begin - std::min(range.begin, kMaxHeaderSize));
       boundary != boundaries_.end() && boundary->first < range.end; ++boundary) {
    mark_ready(boundary->first);
  }
  // A frame that is found before earlier ones could not copy their chunks.
  if (!window_.get_skipped().empty() || !window_.has_memory_pressure()) return;
  unscanned_.insert({range.begin / kScanCellSize, (range.end - 1) / kScanCellSize + 1});
}

void HeaderFinder::handle_frame(const PendingFrame& frame) {
  const Range range = frame.range;
  boundaries_.erase(boundaries_.lower_bound(range.begin), boundaries_.lower_bound(range.end));
  ready_.erase(ready_.lower_bound(range.begin), ready_.lower_bound(range.end));
  const bool is_last = frame.header.kind == FrameKind::kTrailer && frame.header.is_section_end;
  if (!is_last) add_boundary(range.end, /*is_certain=*/true);
}

std::optional<ByteSource> HeaderFinder::reject_candidate(const HeaderCandidate& candidate) {
  if (!boundaries_[candidate.offset]) {
    boundaries_.erase(candidate.offset);
    return std::nullopt;
  }
  if (kind_ == TransferKind::kStream && discard_frames_without_headers(candidate.offset)) return ByteSource::kDisk;
  return window_.discard_suspect_bytes(candidate.get_range().intersect({0, find_unframed_end(candidate.offset)}));
}

bool HeaderFinder::has_candidates(Range range) const {
  return ready_.lower_bound(range.begin) != ready_.lower_bound(range.end) ||
         !unscanned_.find_first_overlap({range.begin / kScanCellSize, range.end / kScanCellSize}).empty();
}

std::vector<HeaderCandidate> HeaderFinder::take_candidates() {
  std::vector<HeaderCandidate> candidates;
  RangeSet covered;
  const auto add_chain = [&](Offset offset) {
    if (!covered.contains_value(offset)) covered.insert({offset, follow_chain(offset, candidates) + 1});
  };
  while (!ready_.empty() && candidates.size() < kMaxCandidateCount) add_chain(ready_.extract(ready_.begin()).value());
  while (!unscanned_.empty() && candidates.size() < kMaxCandidateCount) {
    const uint64_t index = unscanned_.get_ranges().front().begin;
    unscanned_.erase(Range::from_value(index));
    const Range cell{index * kScanCellSize, (index + 1) * kScanCellSize};
    const bool is_unframed = covered.find_first_overlap(cell).empty() && find_unframed_end(cell.begin) >= cell.end;
    if (!is_unframed || !window_.is_resident(cell)) continue;
    if (const std::optional<FrameHeader> header = scan_for_header(cell)) add_chain(header->log_offset);
  }
  return candidates;
}

Range HeaderFinder::find_header_range(Offset offset) const {
  std::array<uint8_t, kFramePrefixSize> prefix{};
  if (window_.is_resident({offset, offset + prefix.size()})) window_.read(offset, prefix);
  return {offset, offset + decode_header_size(prefix).value_or(prefix.size())};
}

Offset HeaderFinder::find_unframed_end(Offset offset) const {
  Range unframed{offset, kMaxOffset};
  for (const RangeSet* set : {&frames_.get_ranges(), &window_.get_verified()}) {
    if (const Range overlap = set->find_first_overlap(unframed); !overlap.empty()) unframed.end = overlap.begin;
  }
  return unframed.end;
}

Offset HeaderFinder::follow_chain(Offset offset, std::vector<HeaderCandidate>& candidates) {
  const Offset limit = find_unframed_end(offset);
  const auto is_new = [&] { return std::ranges::count(candidates, offset, &HeaderCandidate::offset) == 0; };
  while (offset < limit && candidates.size() < kMaxCandidateCount && is_new()) {
    const Range range = find_header_range(offset);
    Bytes bytes(std::min({range.end, limit, window_.get_resident_end(offset)}) - offset);
    window_.read(offset, bytes);
    const bool may_grow = bytes.size() < range.size() && range.end <= limit;
    if (bytes.empty() || (may_grow && is_plausible_partial_header(bytes, kind_))) break;
    std::optional<FrameHeader> header = decode_frame_header(bytes);
    candidates.push_back({offset, std::move(bytes)});
    if (!header || header->log_offset != offset) break;
    const Range frame_range{offset, header->get_log_end()};
    candidates.back().frame = PendingFrame{std::move(*header), frame_range};
    offset = frame_range.end;
  }
  return offset;
}

std::optional<FrameHeader> HeaderFinder::scan_for_header(Range range) const {
  constexpr size_t kPatternEnd = kFramePrefixSize + sizeof(Offset);
  Bytes bytes;
  // The third byte of the offset is constant within a step, so that memchr() can skip most positions.
  for (uint64_t step_size = 0; !range.empty(); range.begin += step_size) {
    step_size = step_size == 0 ? 1 : kScanStepSize - range.begin % kScanStepSize;
    bytes.resize(std::min(range.size(), step_size + kPatternEnd - 1));
    window_.read(range.begin, bytes);
    if (bytes.size() < kPatternEnd) break;
    const std::string_view third_bytes = as_text(bytes).substr(kFramePrefixSize + 2, bytes.size() - kPatternEnd + 1);
    const auto third_byte = static_cast<char>(range.begin / kScanStepSize);
    for (size_t index = 0; (index = third_bytes.find(third_byte, index)) != std::string_view::npos; ++index) {
      if (load_little_endian<Offset>(&bytes[index + kFramePrefixSize]) != range.begin + index) continue;
      Bytes encoded(find_header_range(range.begin + index).intersect(range).size());
      window_.read(range.begin + index, encoded);
      if (auto header = decode_frame_header(encoded)) return header;
    }
  }
  return std::nullopt;
}

// A spool's damaged stretch may have lost many headers, which would otherwise cost a round trip each.
bool HeaderFinder::discard_frames_without_headers(Offset begin) {
  const Offset end = std::min(
      {find_unframed_end(begin), window_.get_resident_end(begin), window_.get_stored().get_contiguous_end(begin)});
  for (Offset offset = begin; offset < end;) {
    const std::optional<FrameHeader> header = scan_for_header({offset, end});
    // The rest may be the start of an intact header.
    if (!header && end - offset < kMaxStreamHeaderSize) break;
    window_.discard({offset, header ? header->log_offset : end});
    offset = header ? header->get_log_end() : end;
  }
  return !window_.get_received().contains_value(begin);
}

}  // namespace treecast
