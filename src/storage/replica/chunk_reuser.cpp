#include "storage/replica/chunk_reuser.h"

namespace treecast {
namespace {

constexpr size_t kMaxJobCount = 4;
constexpr uint64_t kBatchSize = kMiB;
constexpr uint64_t kReadAheadSize = 24 * kMiB;

}  // namespace

bool ChunkReuser::Copy::try_extend(const Copy& next) {
  if (next.range.begin != range.end || next.location != location + range.size()) return false;
  range.end = next.range.end;
  return true;
}

ChunkReuser::ChunkReuser(PipelineContext& context, JobScope::Observer observer)
    : context_(context), jobs_(std::move(observer)) {}

void ChunkReuser::resolve_skips(FrameVerifier& verifier) {
  const RangeSet& unresolved = context_.window.get_unresolved();
  if (unresolved.empty()) return;
  // A header cannot come from the base.
  const Range header_range = verifier.get_next_header_range();
  for (Range range; !(range = unresolved.find_first_overlap(header_range)).empty();) context_.window.discard(range);
  if (!base_) return load_base();
  for (const PendingFrame& frame : verifier.get_frames()) {
    if (!unresolved.find_first_overlap(frame.range).empty()) resolve_frame(frame);
  }
}

void ChunkReuser::load_base() {
  if (is_base_requested_) return;
  is_base_requested_ = true;
  jobs_.submit(
      context_.executors.background, [sink = context_.sink] { return sink->load_base(); },
      [this](std::shared_ptr<const ChunkBase> base) { base_ = std::move(base); });
}

void ChunkReuser::resolve_frame(const PendingFrame& frame) {
  LogWindow& window = context_.window;
  Offset offset = frame.header.get_payload_offset();
  for (const Chunk& chunk : frame.header.chunks) {
    for (Range range; !(range = window.get_unresolved().find_first_overlap({offset, offset + chunk.size})).empty();) {
      if (const auto location = *base_ ? (*base_)->find_chunk(chunk.digest) : std::nullopt) {
        add_copy({range, *location + (range.begin - offset)});
        window.mark_resolved(range);
      } else {
        window.discard(range);
      }
    }
    offset += chunk.size;
  }
}

void ChunkReuser::add_copy(const Copy& copy) {
  const auto next = copies_.lower_bound(copy.range.begin);
  if (next == copies_.begin() || !std::prev(next)->second.try_extend(copy)) copies_.emplace(copy.range.begin, copy);
}

std::vector<ChunkReuser::Copy> ChunkReuser::take_batch(Range bounds) {
  std::vector<Copy> batch;
  uint64_t batch_size = 0;
  for (auto next = copies_.lower_bound(bounds.begin);
       next != copies_.end() && next->first < bounds.end && batch_size < kBatchSize; next = copies_.erase(next)) {
    if (batch.empty() || !batch.back().try_extend(next->second)) batch.push_back(next->second);
    batch_size += next->second.range.size();
  }
  return batch;
}

void ChunkReuser::start_jobs(Offset begin) {
  for (; job_count_ < kMaxJobCount; ++job_count_) {
    const std::vector<Copy> batch = take_batch({begin, begin + kReadAheadSize});
    if (batch.empty()) return;
    std::vector<std::pair<ChunkBase::Location, PinnedRange>> targets;
    targets.reserve(batch.size());
    for (const Copy& copy : batch) targets.emplace_back(copy.location, context_.window.allocate_range(copy.range));
    jobs_.submit(
        context_.executors.background,
        [base = *base_, reads = std::move(targets)]() mutable {
          for (auto& [location, memory] : reads) {
            for (const MutableByteView piece : memory.pieces) {
              base->read(location, piece);
              location += piece.size();
            }
          }
        },
        [this, batch] {
          --job_count_;
          for (const Copy& copy : batch) context_.window.mark_resident(copy.range);
        });
  }
}

}  // namespace treecast
