#include "storage/replica/chunk_reuser.h"

namespace treecast {
namespace {

constexpr size_t kMaxLookupFrameCount = 64;
constexpr size_t kMaxLoadCount = 16;
/// Each time the index has grown by this many chunks, the committed ones are removed.
constexpr size_t kIndexPruningStep = 64 * kKiB;
/// The ChunkLocation::log_index of the log that is being received.
constexpr size_t kOwnLogIndex = std::numeric_limits<size_t>::max();

struct Lookup {
  FrameHeader header;
  std::vector<size_t> skipped_chunk_indexes;
  ChunkLocations locations;

  void locate_chunks(const ChunkBase* base, FrameSink& sink) {
    locations = base ? base->locate_chunks(header) : ChunkLocations(header.chunks.size());
    std::erase_if(skipped_chunk_indexes, [&](size_t index) { return locations[index].has_value(); });
    if (skipped_chunk_indexes.empty()) return;
    const ChunkLocations own_locations = sink.locate_committed_chunks(header);
    for (const size_t index : skipped_chunk_indexes) {
      if (own_locations[index]) locations[index] = {kOwnLogIndex, own_locations[index]->content_offset};
    }
  }
};

Lookup prepare_lookup(const PendingFrame& frame, const RangeSet& absent) {
  const FrameHeader& header = frame.header;
  Lookup lookup{header};
  Range range{0, header.get_payload_offset()};
  for (size_t index = 0; index < header.chunks.size(); ++index) {
    range = {range.end, range.end + header.chunks[index].size};
    if (frame.seeded.contains(range) || absent.find_first_overlap(range).empty()) continue;
    lookup.skipped_chunk_indexes.push_back(index);
  }
  return lookup;
}

/// After a collision, the chunk fails verification and is fetched.
uint64_t get_digest_prefix(const Chunk& chunk) { return load_little_endian<uint64_t>(chunk.digest.data()); }

}  // namespace

bool ChunkReuser::Copy::try_extend(const Copy& next) {
  if (next.range.begin != range.end || next.source.begin != source.end ||
      next.location != ChunkLocation{location.log_index, location.content_offset + range.size()}) {
    return false;
  }
  range.end = next.range.end;
  source.end = next.source.end;
  return true;
}

void ChunkReuser::start_jobs(Offset committed_end) {
  if (!indexed_.empty() &&
      (committed_end >= indexed_.get_upper_bound() || index_.size() > pruned_index_size_ + kIndexPruningStep)) {
    std::erase_if(index_, [&](const auto& entry) { return entry.second.log_offset < committed_end; });
    indexed_.erase({0, committed_end});
    pruned_index_size_ = index_.size();
  }
  if (!is_lookup_pending_ && !frames_.get_ranges(FrameStage::kLookup).empty()) base_ ? start_lookup() : load_base();
  const auto is_readable = [&](const Copy& copy) { return context_.window.get_verified().contains(copy.source); };
  for (PendingFrame* frame = nullptr;
       load_count_ < kMaxLoadCount && (frame = frames_.find_first_frame(FrameStage::kCopy));) {
    const Offset begin = frame->range.begin;
    if (!context_.window.may_fill(begin) || !std::ranges::all_of(copies_.at(begin), is_readable)) return;
    start_load(*frame, copies_.extract(begin).mapped());
  }
}

void ChunkReuser::load_base() {
  is_lookup_pending_ = true;
  jobs_.submit(
      context_.executors.background, [sink = context_.sink] { return sink->load_base(); },
      [this](std::shared_ptr<const ChunkBase> base) {
        is_lookup_pending_ = false;
        base_ = std::move(base);
      });
}

// The write executor orders the look-up with commits. At its completion, each earlier frame was therefore either
// searched by the sink or is still uncommitted.
void ChunkReuser::start_lookup() {
  std::vector<Lookup> batch;
  for (PendingFrame* frame = nullptr;
       batch.size() < kMaxLookupFrameCount && (frame = frames_.find_first_frame(FrameStage::kLookup));) {
    frames_.set_stage(*frame, FrameStage::kRunning);
    batch.push_back(prepare_lookup(*frame, context_.window.get_absent()));
  }
  is_lookup_pending_ = true;
  jobs_.submit(
      context_.executors.write,
      [sink = context_.sink, base = *base_, lookups = std::move(batch)]() mutable {
        for (Lookup& lookup : lookups) lookup.locate_chunks(base.get(), *sink);
        return std::move(lookups);
      },
      [this](const std::vector<Lookup>& lookups) {
        is_lookup_pending_ = false;
        for (const Lookup& lookup : lookups)
          resolve_frame(*frames_.find_frame(lookup.header.log_offset), lookup.locations);
      });
}

void ChunkReuser::resolve_frame(PendingFrame& frame, const ChunkLocations& locations) {
  LogWindow& window = context_.window;
  std::vector<Copy> copies;
  Range chunk_range{0, frame.header.get_payload_offset()};
  for (size_t index = 0; index < frame.header.chunks.size(); ++index) {
    const Chunk& chunk = frame.header.chunks[index];
    chunk_range = {chunk_range.end, chunk_range.end + chunk.size};
    if (frame.seeded.contains(chunk_range)) continue;
    for (Range rest = chunk_range, range; !(range = window.get_absent().find_first_overlap(rest)).empty();
         rest.begin = range.end) {
      Copy copy{range};
      if (locations[index]) {
        copy.location = *locations[index];
      } else if (const std::optional<IndexedChunk> source = find_uncommitted_chunk(frame, chunk)) {
        copy = {range, {kOwnLogIndex, source->content_offset}, {source->log_offset, source->log_offset + chunk.size}};
      } else {
        window.discard(range);
        continue;
      }
      copy.location.content_offset += range.begin - chunk_range.begin;
      if (copies.empty() || !copies.back().try_extend(copy)) copies.push_back(copy);
    }
  }
  // The look-up is repeated when the missing chunks have arrived, so that the others take no memory meanwhile.
  if (!window.get_received().contains(frame.range)) return frames_.route_frame(frame);
  copies_[frame.range.begin] = std::move(copies);
  frames_.set_stage(frame, FrameStage::kCopy);
}

void ChunkReuser::index_stored_frame(const PendingFrame& frame) {
  if (context_.transfer.kind == TransferKind::kDataset && index_.size() < 2 * kIndexPruningStep) index_frame(frame);
}

void ChunkReuser::index_frame(const PendingFrame& frame) {
  if (indexed_.insert(frame.range) == 0 || frame.header.kind != FrameKind::kContent) return;
  IndexedChunk position{frame.header.get_payload_offset(), frame.header.content_offset};
  for (const Chunk& chunk : frame.header.chunks) {
    IndexedChunk& first = index_.try_emplace(get_digest_prefix(chunk), position).first->second;
    if (position.log_offset < first.log_offset) first = position;
    position = {position.log_offset + chunk.size, position.content_offset + chunk.size};
  }
}

std::optional<ChunkReuser::IndexedChunk> ChunkReuser::find_uncommitted_chunk(const PendingFrame& frame,
                                                                             const Chunk& chunk) {
  for (Range rest{0, frame.range.begin}, pending; !(pending = frames_.get_ranges().find_first_overlap(rest)).empty();
       rest.begin = pending.end) {
    for (Range gap; !(gap = indexed_.find_first_gap(pending)).empty();) index_frame(*frames_.find_frame(gap.begin));
  }
  const auto entry = index_.find(get_digest_prefix(chunk));
  if (entry == index_.end() || entry->second.log_offset + chunk.size > frame.range.begin) return std::nullopt;
  return entry->second;
}

void ChunkReuser::start_load(PendingFrame& frame, const std::vector<Copy>& copies) {
  std::vector<std::pair<ChunkLocation, PinnedRange>> targets;
  targets.reserve(copies.size());
  for (const Copy& copy : copies) targets.emplace_back(copy.location, context_.window.start_fill(copy.range));
  frames_.set_stage(frame, FrameStage::kRunning);
  ++load_count_;
  jobs_.submit(
      context_.executors.pool,
      [sink = context_.sink, base = *base_, reads = std::move(targets)]() mutable {
        for (auto& [location, memory] : reads) {
          for (const MutableByteView piece : memory.pieces) {
            if (location.log_index == kOwnLogIndex) {
              sink->read_content(location.content_offset, piece);
            } else {
              base->read(location, piece);
            }
            location.content_offset += piece.size();
          }
        }
      },
      [this, &frame, copies] {
        --load_count_;
        for (const Copy& copy : copies) context_.window.finish_fill(copy.range);
        frames_.route_frame(frame);
      });
}

}  // namespace treecast
