#include "storage/replica/frame_verifier.h"

#include <fmt/core.h>

#include "crypto/sha256.h"

namespace treecast {
namespace {

/// Hashing several frames together keeps the SIMD lanes occupied although chunk sizes differ.
constexpr uint64_t kMaxPayloadBatchSize = 6 * kMiB;
constexpr size_t kMaxJobCount = 6;

}  // namespace

FrameVerifier::FrameVerifier(PipelineContext& context, FrameTable& frames, HeaderFinder& finder,
                             JobScope::Observer observer, FailureHandler failure_handler)
    : context_(context),
      frames_(frames),
      finder_(finder),
      failure_handler_(std::move(failure_handler)),
      jobs_(std::move(observer)) {}

bool FrameVerifier::start_jobs(bool allows_partial_batch) {
  // More threads join only if more than one batch is waiting. A stream must not queue behind a dataset's jobs.
  const Executors& executors = context_.executors;
  Executor& overflow = context_.transfer.kind == TransferKind::kDataset ? executors.pool : executors.hash;
  bool may_have_backlog = !candidate_ranges_.empty();
  for (Executor* executor = &executors.hash; start_job(*executor, allows_partial_batch); executor = &overflow) {
    may_have_backlog = true;
  }
  return may_have_backlog;
}

bool FrameVerifier::start_job(Executor& executor, bool allows_partial_batch) {
  if (job_count_ == kMaxJobCount) return false;
  Job job;
  if (allows_partial_batch && candidate_ranges_.empty()) job.headers = finder_.take_candidates();
  // A partial batch can grow until the pending jobs are finished.
  const uint64_t min_size = allows_partial_batch && job_count_ == 0 ? 1 : kMaxPayloadBatchSize;
  if (job.headers.empty() && frames_.get_ranges(FrameStage::kHash).count_values() < min_size) return false;
  for (PendingFrame* frame = nullptr;
       job.payload_size < kMaxPayloadBatchSize && (frame = frames_.find_first_frame(FrameStage::kHash));) {
    frames_.set_stage(*frame, FrameStage::kRunning);
    add_payload_check(*frame, job);
  }
  for (const HeaderCandidate& candidate : job.headers) {
    candidate_ranges_.insert(candidate.frame ? candidate.frame->range : candidate.get_range());
    if (!candidate.frame || job.payload_size >= kMaxPayloadBatchSize) continue;
    if (frames_.select_stage(*candidate.frame) == FrameStage::kHash) add_payload_check(*candidate.frame, job);
  }
  const bool is_full = job.payload_size >= kMaxPayloadBatchSize;
  ++job_count_;
  jobs_.submit(
      executor,
      [batch = std::move(job), id = context_.transfer.id, verifier = context_.verifier]() mutable {
        for (HeaderCandidate& candidate : batch.headers) {
          if (!verify_frame_header(candidate.bytes, id, candidate.offset, verifier)) candidate.frame.reset();
        }
        hash_payloads(batch.payloads);
        return std::move(batch);
      },
      [this](Job batch) { finish_job(std::move(batch)); });
  return is_full;
}

void FrameVerifier::add_payload_check(const PendingFrame& frame, Job& job) const {
  const Range range = frame.get_payload_range();
  job.payloads[frame.range.begin] = {range, frame.header.chunks, context_.window.share_range(range)};
  job.payload_size += range.size();
}

void FrameVerifier::hash_payloads(std::map<Offset, PayloadCheck>& checks) {
  std::vector<ByteView> inputs;
  std::deque<Bytes> joined_chunks;  // Copies of the chunks that lie in several pieces.
  for (auto& [frame_begin, check] : checks) {
    check.bytes = join_small_pieces(check.bytes);
    const Pieces payload = list_pieces(check.bytes);
    uint64_t offset = 0;
    for (const Chunk& chunk : check.chunks) {
      offset += chunk.size;
      const Pieces pieces = slice_pieces(payload, {offset - chunk.size, offset});
      if (pieces.size() > 1) {
        joined_chunks.emplace_back().reserve(chunk.size);
        append_pieces(pieces, joined_chunks.back());
      }
      inputs.push_back(pieces.size() > 1 ? joined_chunks.back() : pieces.front());
    }
  }
  const std::vector<Digest> digests = compute_sha256_batch(inputs);
  auto digest = digests.begin();
  for (auto& [frame_begin, check] : checks) {
    Offset offset = check.range.begin;
    for (const Chunk& chunk : check.chunks) {
      if (*digest++ != chunk.digest) check.failed.insert({offset, offset + chunk.size});
      offset += chunk.size;
    }
  }
}

void FrameVerifier::finish_job(Job job) {
  --job_count_;
  if (!job.headers.empty()) candidate_ranges_.clear();
  for (HeaderCandidate& candidate : job.headers) {
    PendingFrame* const frame = finish_header_check(candidate);
    if (!frame || !context_.window.is_resident(frame->range)) job.payloads.erase(candidate.offset);
    if (frame && !job.payloads.contains(candidate.offset)) frames_.route_frame(*frame);
  }
  for (const auto& [frame_begin, check] : job.payloads) {
    finish_payload_check(*frames_.find_frame(frame_begin), check.failed);
  }
}

PendingFrame* FrameVerifier::finish_header_check(HeaderCandidate& candidate) {
  // The rejection of an earlier candidate may have discarded this one's bytes.
  if (!context_.window.is_resident(candidate.get_range())) return nullptr;
  if (!candidate.frame) {
    if (const std::optional<ByteSource> source = finder_.reject_candidate(candidate)) failure_handler_(*source);
    return nullptr;
  }
  const Range range = candidate.frame->range;
  if (finder_.find_unframed_end(range.begin) < range.end) {
    // Signed frames overlap only if they belong to different branches of a stream. A new pass forgets both.
    const auto fail = [range] { throw StoredDataChangedError(fmt::format("the frame at log offset {}", range.begin)); };
    jobs_.submit(context_.executors.hash, fail, [] {});
    return nullptr;
  }
  PendingFrame& frame = frames_.add_frame(std::move(*candidate.frame));
  finder_.handle_frame(frame);
  return &frame;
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
