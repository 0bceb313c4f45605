#include "storage/replica/frame_verifier.h"

#include "crypto/sha256.h"
#include "storage/replica/damage_scanner.h"

namespace treecast {
namespace {

constexpr size_t kMaxPendingFrameCount = 1024;
constexpr size_t kMaxHeaderBatchCount = 32;
/// Hashing several frames together keeps the SIMD lanes occupied although chunk sizes differ.
constexpr uint64_t kMaxPayloadBatchSize = 4 * kMiB;
constexpr size_t kMaxJobCount = 6;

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

FrameVerifier::FrameVerifier(PipelineContext& context, Offset begin, JobScope::Observer observer,
                             FailureHandler failure_handler)
    : context_(context),
      failure_handler_(std::move(failure_handler)),
      next_header_offset_(begin),
      jobs_(std::move(observer)) {}

void FrameVerifier::start_jobs() {
  // More threads join only if more than one batch is waiting. A stream must not queue behind a dataset's jobs.
  const Executors& executors = context_.executors;
  Executor& overflow = context_.transfer.kind == TransferKind::kDataset ? executors.pool : executors.hash;
  for (Executor* executor = &executors.hash; start_job(*executor);) executor = &overflow;
}

bool FrameVerifier::start_job(Executor& executor) {
  if (job_count_ == kMaxJobCount || boundary_ == Boundary::kRejected) return false;
  Job job;
  if (pending_headers_end_ == 0 && frames_.size() < kMaxPendingFrameCount) job.headers = collect_header_candidates();
  for (PendingFrame& frame : frames_) add_payload_check(frame, job);
  for (HeaderCandidate& candidate : job.headers) {
    pending_headers_end_ = candidate.frame ? candidate.frame->range.end : candidate.offset + candidate.bytes.size();
    if (candidate.frame && candidate.frame->range.end <= get_end()) add_payload_check(*candidate.frame, job);
  }
  if (job.headers.empty() && job.payloads.empty()) return false;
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
      [this](Job batch) {
        --job_count_;
        if (!batch.headers.empty()) finish_header_checks(std::move(batch.headers));
        for (const PayloadCheck& check : batch.payloads) finish_payload_check(check);
      });
  return is_full;
}

Range FrameVerifier::find_header_range(Offset offset) const {
  if (offset >= get_end()) return {offset, offset};
  std::array<uint8_t, kFramePrefixSize> prefix{};
  if (context_.window.get_resident().contains({offset, offset + prefix.size()})) context_.window.read(offset, prefix);
  return {offset, offset + decode_header_size(prefix).value_or(prefix.size())};
}

std::vector<FrameVerifier::HeaderCandidate> FrameVerifier::collect_header_candidates() const {
  std::vector<HeaderCandidate> candidates;
  for (Offset offset = next_header_offset_; offset < get_end() && candidates.size() < kMaxHeaderBatchCount;) {
    const Range range = find_header_range(offset);
    Bytes bytes(range.intersect({offset, context_.window.get_resident().get_contiguous_end(offset)}).size());
    context_.window.read(offset, bytes);
    if (bytes.size() < range.size() && is_plausible_partial_header(bytes, context_.transfer.kind)) break;
    std::optional<FrameHeader> header = decode_frame_header(bytes);
    candidates.push_back({offset, std::move(bytes)});
    if (!header || header->log_offset != offset) break;
    const Range frame_range{offset, header->get_log_end()};
    candidates.back().frame = PendingFrame{std::move(*header), frame_range};
    offset = frame_range.end;
  }
  return candidates;
}

void FrameVerifier::add_payload_check(PendingFrame& frame, Job& job) {
  if (frame.state != PendingFrame::State::kIncomplete || job.payload_size >= kMaxPayloadBatchSize) return;
  const Range range = frame.get_payload_range();
  LogWindow& window = context_.window;
  if (window.get_resident().count_values(range) + frame.seeded.count_values() != range.size()) return;
  frame.state = PendingFrame::State::kHashing;
  job.payloads.push_back({range, frame.header.chunks,
                          frame.seeded.empty() ? window.pin_range(range) : window.allocate_range(range), frame.seeded});
  job.payload_size += range.size();
}

void FrameVerifier::finish_header_checks(std::vector<HeaderCandidate> candidates) {
  pending_headers_end_ = 0;
  for (HeaderCandidate& candidate : candidates) {
    if (candidate.offset >= get_end()) return;
    if (boundary_ == Boundary::kUnconfirmed) boundary_ = candidate.frame ? Boundary::kConfirmed : Boundary::kRejected;
    if (boundary_ == Boundary::kRejected) return;
    if (!candidate.frame) {
      if (context_.transfer.kind == TransferKind::kStream &&
          discard_frames_without_headers(context_.window, {candidate.offset, limit_})) {
        return failure_handler_(ByteSource::kDisk);
      }
      const Range range{candidate.offset, candidate.offset + candidate.bytes.size()};
      return failure_handler_(context_.window.discard_suspect_bytes(range.intersect({0, limit_})));
    }
    const PendingFrame& frame = frames_.emplace_back(std::move(*candidate.frame));
    if (frame.header.kind == FrameKind::kTrailer && frame.header.is_section_end) log_end_ = frame.range.end;
    next_header_offset_ = frame.range.end;
  }
}

void FrameVerifier::hash_payloads(std::vector<PayloadCheck>& checks) {
  std::vector<ByteView> inputs;
  std::deque<Bytes> joined_chunks;  // Copies of the chunks that cross a block boundary.
  for (const PayloadCheck& check : checks) {
    const Pieces payload = check.memory.get_pieces();
    uint64_t offset = 0;
    for (const Chunk& chunk : check.chunks) {
      const Pieces pieces = slice_pieces(payload, {offset, offset + chunk.size});
      offset += chunk.size;
      if (check.seeded.contains_value(check.range.begin + offset - 1)) continue;
      if (pieces.size() > 1) append_pieces(pieces, joined_chunks.emplace_back());
      inputs.push_back(pieces.size() > 1 ? joined_chunks.back() : pieces.front());
    }
  }
  const std::vector<Digest> digests = compute_sha256_batch(inputs);
  auto digest = digests.begin();
  for (PayloadCheck& check : checks) {
    Offset offset = check.range.begin;
    for (const Chunk& chunk : check.chunks) {
      if (!check.seeded.contains_value(offset) && *digest++ != chunk.digest)
        check.failed.insert({offset, offset + chunk.size});
      offset += chunk.size;
    }
  }
}

void FrameVerifier::finish_payload_check(const PayloadCheck& check) {
  const auto frame = std::partition_point(frames_.begin(), frames_.end(),
                                          [&](const PendingFrame& other) { return other.range.end < check.range.end; });
  if (frame == frames_.end()) return;  // Its header, or an earlier one, failed in the same job.
  frame->state = check.failed.empty() ? PendingFrame::State::kVerified : PendingFrame::State::kIncomplete;
  std::optional<ByteSource> previous_source;
  for (const Range range : check.failed.get_ranges()) {
    const ByteSource source = context_.window.discard_suspect_bytes(range);
    if (source != previous_source) failure_handler_(source);
    previous_source = source;
  }
}

}  // namespace treecast
