#include "storage/replica/frame_verifier.h"

#include <fmt/core.h>

#include "crypto/sha256.h"

namespace treecast {
namespace {

/// A batch is full above this size, so that it fits a write of 4 MiB. Hashing several frames together keeps the SIMD
/// lanes occupied although chunk sizes differ.
constexpr uint64_t kFullBatchSize = 3 * kMiB;
/// Bounds a job's duration when each chunk is a file of its own.
constexpr size_t kFullBatchChunkCount = 256;
constexpr size_t kMaxJobCount = 16;
/// In the middle of a large log, a batch may take this long to fill. At 1 Gbit/s, a direct write for each frame
/// costs half as much CPU time again (journal/receiver-write-path.md).
constexpr Duration kMaxBatchDelay = 60ms;
constexpr Offset kMinDelayedOffset = 32 * kMiB;

}  // namespace

FrameVerifier::FrameVerifier(PipelineContext& context, FrameTable& frames, HeaderFinder& finder,
                             JobScope::Observer observer, FailureHandler failure_handler)
    : context_(context),
      frames_(frames),
      finder_(finder),
      failure_handler_(std::move(failure_handler)),
      jobs_(std::move(observer)) {}

bool FrameVerifier::check_headers() {
  if (!finder_.has_candidates({0, kMaxOffset})) return false;
  const Offset literal_end = context_.window.get_literal_end();
  bool has_rejection = false;
  for (HeaderCandidate& candidate : finder_.take_candidates()) has_rejection |= !check_header(candidate);
  // The completion makes the event loop poll the protocol, and then this object.
  if (has_rejection || context_.window.get_literal_end() != literal_end || finder_.has_candidates({0, kMaxOffset})) {
    const auto do_nothing = [] {};
    jobs_.submit(context_.executors.hash, do_nothing, do_nothing);
  }
  return true;
}

TimePoint FrameVerifier::start_jobs(TimePoint now) {
  while (job_count_ < kMaxJobCount && start_job(now)) continue;
  return job_count_ == 0 ? batch_deadline_ : kInfiniteFuture;
}

bool FrameVerifier::is_new_content(const PendingFrame& frame) const {
  return frame.header.kind == FrameKind::kContent && !context_.window.get_stored().contains(frame.range);
}

bool FrameVerifier::needs_write(const PendingFrame& frame) const {
  return context_.transfer.kind == TransferKind::kDataset && is_new_content(frame);
}

bool FrameVerifier::start_job(TimePoint now) {
  std::vector<PendingFrame*> frames;
  uint64_t size = 0;
  size_t chunk_count = 0;
  for (Range rest{0, kMaxOffset}; size <= kFullBatchSize && chunk_count < kFullBatchChunkCount;) {
    PendingFrame* const frame = frames_.find_first_frame(FrameStage::kHash, rest);
    if (!frame) {
      batch_deadline_ = frames.empty() ? kInfiniteFuture : std::min(batch_deadline_, now + kMaxBatchDelay);
      if (frames.empty() || job_count_ > 0) return false;
      const bool may_wait = !has_trailer_ && frames.front()->range.begin >= kMinDelayedOffset &&
                            is_new_content(*frames.front()) && context_.window.get_skipped().empty() &&
                            !context_.sink->has_live_reader();
      if (may_wait && now < batch_deadline_) return false;
      break;
    }
    frames.push_back(frame);
    size += frame->range.size();
    chunk_count += frame->header.chunks.size();
    rest.begin = frame->range.end;
  }
  batch_deadline_ = kInfiniteFuture;
  Batch batch;
  for (PendingFrame* frame : frames) {
    frames_.set_stage(*frame, FrameStage::kRunning);
    const Range range = frame->get_payload_range();
    batch.push_back({range, frame->header.chunks, context_.window.share_range(range)});
    if (needs_write(*frame)) batch.back().content_offset = frame->header.content_offset;
  }
  ++job_count_;
  jobs_.submit(
      context_.content_executor,
      [checks = std::move(batch), sink = context_.sink]() mutable {
        hash_payloads(checks);
        write_payloads(checks, *sink);
        return std::move(checks);
      },
      [this](const Batch& checks) {
        --job_count_;
        for (const PayloadCheck& check : checks)
          finish_payload_check(*frames_.find_frame(check.range.begin), check.failed);
      });
  return true;
}

void FrameVerifier::hash_payloads(Batch& batch) {
  std::vector<ByteView> inputs;
  std::vector<SharedBytes> joined_chunks;  // Copies of the chunks that lie in several pieces.
  for (PayloadCheck& check : batch) {
    check.bytes = join_small_pieces(check.bytes);
    const Pieces payload = list_pieces(check.bytes);
    uint64_t offset = 0;
    for (const Chunk& chunk : check.chunks) {
      offset += chunk.size;
      const Pieces pieces = slice_pieces(payload, {offset - chunk.size, offset});
      inputs.push_back(pieces.size() > 1 ? joined_chunks.emplace_back(join_pieces(pieces)).bytes : pieces.front());
    }
  }
  const std::vector<Digest> digests = compute_sha256_batch(inputs);
  auto digest = digests.begin();
  for (PayloadCheck& check : batch) {
    Offset offset = check.range.begin;
    for (const Chunk& chunk : check.chunks) {
      if (*digest++ != chunk.digest) check.failed.insert({offset, offset + chunk.size});
      offset += chunk.size;
    }
  }
}

void FrameVerifier::write_payloads(const Batch& batch, FrameSink& sink) {
  Range content_range;
  Payload content;
  const auto write_content = [&] {
    if (content.size > 0) sink.write_content(content_range.begin, list_pieces(content), {content_range});
    content = {};
  };
  for (const PayloadCheck& check : batch) {
    if (!check.content_offset || !check.failed.empty()) continue;
    if (check.content_offset != content_range.end) write_content();
    if (content.size == 0) content_range.begin = *check.content_offset;
    append_payload(check.bytes, content);
    content_range.end = content_range.begin + content.size;
  }
  write_content();
}

bool FrameVerifier::check_header(HeaderCandidate& candidate) {
  // The rejection of an earlier candidate may have discarded this one's bytes.
  if (!context_.window.is_resident(candidate.get_range())) return false;
  if (!candidate.frame ||
      !verify_frame_header(candidate.bytes, context_.transfer.id, candidate.offset, context_.verifier)) {
    if (const std::optional<ByteSource> source = finder_.reject_candidate(candidate)) failure_handler_(*source);
    return false;
  }
  const Range range = candidate.frame->range;
  if (finder_.find_unframed_end(range.begin) < range.end) {
    // Signed frames overlap only if they belong to different branches of a stream. A new pass forgets both.
    const auto fail = [range] { throw StoredDataChangedError(fmt::format("the frame at log offset {}", range.begin)); };
    jobs_.submit(context_.executors.hash, fail, [] {});
    return false;
  }
  PendingFrame& frame = frames_.add_frame(std::move(*candidate.frame));
  has_trailer_ |= frame.header.kind == FrameKind::kTrailer;
  finder_.handle_frame(frame);
  frames_.route_frame(frame);
  return true;
}

void FrameVerifier::finish_payload_check(PendingFrame& frame, const RangeSet& failed) {
  std::optional<ByteSource> previous_source;
  for (const Range range : failed.get_ranges()) {
    const ByteSource source = context_.window.discard_suspect_bytes(range);
    if (source != previous_source) failure_handler_(source);
    previous_source = source;
  }
  frames_.set_stage(frame, failed.empty() ? FrameStage::kWrite : FrameStage::kIncomplete);
}

}  // namespace treecast
