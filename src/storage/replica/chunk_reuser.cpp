#include "storage/replica/chunk_reuser.h"

namespace treecast {
namespace {

constexpr size_t kMaxLookupFrameCount = 64;
constexpr size_t kMaxLoadCount = 16;
constexpr uint64_t kBatchSize = kMiB;
constexpr uint64_t kReadAheadSize = 32 * kMiB;
/// Above this size, the committed chunks are removed from the pending index.
constexpr size_t kPendingIndexPruningSize = 128 * kKiB;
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

Lookup prepare_lookup(const FrameHeader& header, const RangeSet& unresolved) {
  Lookup lookup{header};
  Range range{0, header.get_payload_offset()};
  for (size_t index = 0; index < header.chunks.size(); ++index) {
    range = {range.end, range.end + header.chunks[index].size};
    if (!unresolved.find_first_overlap(range).empty()) lookup.skipped_chunk_indexes.push_back(index);
  }
  return lookup;
}

/// After a collision, the chunk fails verification and is fetched.
uint64_t get_digest_prefix(const Chunk& chunk) { return load_little_endian<uint64_t>(chunk.digest.data()); }

/// Requires a pending frame.
uint64_t get_written_content_end(const FrameVerifier& verifier) {
  return verifier.get_frames().front().header.content_offset;
}

}  // namespace

bool ChunkReuser::Copy::try_extend(const Copy& next) {
  if (next.range.begin != range.end ||
      next.location != ChunkLocation{location.log_index, location.content_offset + range.size()}) {
    return false;
  }
  range.end = next.range.end;
  return true;
}

ChunkReuser::ChunkReuser(PipelineContext& context, const SeedVerifier& seed_verifier, LazyChunkBase base,
                         JobScope::Observer observer)
    : context_(context), seed_verifier_(seed_verifier), lazy_base_(std::move(base)), jobs_(std::move(observer)) {}

void ChunkReuser::discard_skipped_metadata(FrameVerifier& verifier) {
  const RangeSet& unresolved = context_.window.get_unresolved();
  if (unresolved.empty()) return;
  const auto discard_range = [&](Range bounds) {
    for (Range range; !(range = unresolved.find_first_overlap(bounds)).empty();) context_.window.discard(range);
  };
  discard_range(verifier.get_next_header_range());
  for (const PendingFrame& frame : verifier.get_frames()) {
    if (frame.header.kind == FrameKind::kContent) return;
    discard_range(frame.range);
  }
}

void ChunkReuser::start_jobs(FrameVerifier& verifier) {
  if (!is_lookup_pending_ && !context_.window.get_unresolved().empty()) start_lookup(verifier);
  while (load_count_ < kMaxLoadCount) {
    const std::vector<Copy> batch = take_batch(verifier);
    if (batch.empty()) return;
    start_load(batch);
  }
}

void ChunkReuser::load_base() {
  is_lookup_pending_ = true;
  jobs_.submit(
      context_.executors.background, [base = lazy_base_] { return base.get(); },
      [this](std::shared_ptr<const ChunkBase> base) {
        is_lookup_pending_ = false;
        base_ = std::move(base);
      });
}

// The write executor orders the look-up with commits. At its completion, each earlier frame was therefore either
// searched by the sink or is still pending.
void ChunkReuser::start_lookup(FrameVerifier& verifier) {
  if (!base_) return load_base();
  const LogWindow& window = context_.window;
  std::vector<Lookup> batch;
  for (const PendingFrame& frame : verifier.get_frames()) {
    if (batch.size() == kMaxLookupFrameCount) break;
    if (window.get_unresolved().find_first_overlap(frame.range).empty()) continue;
    if (!window.get_received().contains(frame.range)) continue;
    if (seed_verifier_.is_pending(frame)) break;
    batch.push_back(prepare_lookup(frame.header, window.get_unresolved()));
  }
  if (batch.empty()) return;
  is_lookup_pending_ = true;
  jobs_.submit(
      context_.executors.write,
      [sink = context_.sink, base = *base_, lookups = std::move(batch)]() mutable {
        for (Lookup& lookup : lookups) lookup.locate_chunks(base.get(), *sink);
        return std::move(lookups);
      },
      [this, &verifier](const std::vector<Lookup>& lookups) {
        is_lookup_pending_ = false;
        for (const Lookup& lookup : lookups) resolve_frame(verifier, lookup.header, lookup.locations);
      });
}

void ChunkReuser::resolve_frame(FrameVerifier& verifier, const FrameHeader& header, const ChunkLocations& locations) {
  LogWindow& window = context_.window;
  Range chunk_range{0, header.get_payload_offset()};
  for (size_t index = 0; index < header.chunks.size(); ++index) {
    chunk_range = {chunk_range.end, chunk_range.end + header.chunks[index].size};
    for (Range range; !(range = window.get_unresolved().find_first_overlap(chunk_range)).empty();) {
      if (auto location =
              locations[index] ? locations[index] : find_pending_chunk(verifier, header, header.chunks[index])) {
        location->content_offset += range.begin - chunk_range.begin;
        add_copy({range, *location});
        window.mark_resolved(range);
      } else {
        window.discard(range);
      }
    }
  }
}

std::optional<ChunkLocation> ChunkReuser::find_pending_chunk(FrameVerifier& verifier, const FrameHeader& header,
                                                             const Chunk& chunk) {
  if (pending_index_end_ < header.log_offset) {
    if (pending_index_.size() > kPendingIndexPruningSize) {
      std::erase_if(pending_index_,
                    [&](const auto& entry) { return entry.second < get_written_content_end(verifier); });
    }
    for (const PendingFrame& frame : verifier.get_frames()) {
      if (frame.range.end <= pending_index_end_ || frame.header.kind != FrameKind::kContent) continue;
      uint64_t content_offset = frame.header.content_offset;
      for (const Chunk& pending : frame.header.chunks) {
        pending_index_.try_emplace(get_digest_prefix(pending), content_offset);
        content_offset += pending.size;
      }
      pending_index_end_ = frame.range.end;
    }
  }
  const auto entry = pending_index_.find(get_digest_prefix(chunk));
  if (entry == pending_index_.end() || entry->second + chunk.size > header.content_offset) return std::nullopt;
  return ChunkLocation{kOwnLogIndex, entry->second};
}

void ChunkReuser::add_copy(const Copy& copy) {
  const auto next = copies_.lower_bound(copy.range.begin);
  if (next == copies_.begin() || !std::prev(next)->second.try_extend(copy)) copies_.emplace(copy.range.begin, copy);
}

std::vector<ChunkReuser::Copy> ChunkReuser::take_batch(const FrameVerifier& verifier) {
  const Range bounds{verifier.get_begin(), verifier.get_begin() + kReadAheadSize};
  std::vector<Copy> batch;
  uint64_t batch_size = 0;
  for (auto next = copies_.lower_bound(bounds.begin);
       next != copies_.end() && next->first < bounds.end && batch_size < kBatchSize; next = copies_.erase(next)) {
    const auto& [range, location] = next->second;
    if (location.log_index == kOwnLogIndex &&
        location.content_offset + range.size() > get_written_content_end(verifier)) {
      break;
    }
    batch.push_back(next->second);
    batch_size += range.size();
  }
  return batch;
}

void ChunkReuser::start_load(const std::vector<Copy>& batch) {
  std::vector<std::pair<ChunkLocation, PinnedRange>> targets;
  targets.reserve(batch.size());
  for (const Copy& copy : batch) targets.emplace_back(copy.location, context_.window.allocate_range(copy.range));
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
      [this, batch] {
        --load_count_;
        for (const Copy& copy : batch) context_.window.mark_resident(copy.range);
      });
}

}  // namespace treecast
