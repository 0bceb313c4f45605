#include "storage/replica/frame_verifier.h"

#include "crypto/sha256.h"

namespace treecast {
namespace {

constexpr size_t kMaxPendingFrameCount = 1024;
constexpr size_t kMaxHeaderBatchCount = 32;
/// Hashing several frames together keeps the SIMD lanes occupied although chunk sizes differ.
constexpr uint64_t kMaxPayloadBatchSize = 4 * kMiB;
constexpr size_t kMaxPayloadJobCount = 2;

/// Checks the chunk sizes of an incomplete header. With a corrupt chunk count near the end of the log, the rest of
/// the header would never arrive; the signature then appears as a chunk of an impossible size.
bool is_plausible_partial_header(ByteView bytes, size_t header_size) {
  constexpr size_t kChunkTableOffset = compute_header_size(0) - sizeof(Signature);
  if (bytes.size() <= kChunkTableOffset) return true;
  bytes = bytes.first(std::min(header_size - sizeof(Signature), bytes.size()));
  Decoder decoder(bytes.subspan(kChunkTableOffset));
  uint64_t payload_size = 0;
  for (Chunk chunk; decoder.is_valid(); payload_size += chunk.size) decoder(chunk);
  return payload_size <= kMaxFramePayloadSize;
}

}  // namespace

FrameVerifier::FrameVerifier(PipelineContext& context, Range bounds, JobScope::Observer observer,
                             FailureHandler failure_handler)
    : context_(context),
      bounds_(bounds),
      failure_handler_(std::move(failure_handler)),
      next_header_offset_(skip_trimmed(bounds.begin)),
      jobs_(std::move(observer)) {}

void FrameVerifier::start_jobs() {
  if (!is_header_job_pending_ && frames_.size() < kMaxPendingFrameCount) start_header_job();
  if (payload_job_count_ < kMaxPayloadJobCount) start_payload_job();
}

Offset FrameVerifier::skip_trimmed(Offset offset) const {
  const Range trimmed = context_.window.get_trimmed();
  return trimmed.contains(offset) ? trimmed.end : offset;
}

Range FrameVerifier::find_header_range(Offset offset) const {
  if (offset >= bounds_.end) return {offset, offset};
  std::array<uint8_t, kFramePrefixSize> prefix{};
  if (context_.window.get_resident().contains({offset, offset + prefix.size()})) context_.window.read(offset, prefix);
  return bounds_.intersect({offset, offset + decode_header_size(prefix).value_or(prefix.size())});
}

std::vector<FrameVerifier::HeaderCandidate> FrameVerifier::collect_header_candidates() const {
  std::vector<HeaderCandidate> candidates;
  for (Offset offset = next_header_offset_; offset < bounds_.end && candidates.size() < kMaxHeaderBatchCount;) {
    const Range range = find_header_range(offset);
    Bytes bytes(range.intersect({offset, context_.window.get_resident().get_contiguous_end(offset)}).size());
    context_.window.read(offset, bytes);
    if (bytes.size() < range.size() && is_plausible_partial_header(bytes, range.size())) break;
    const std::optional<FrameHeader> header = decode_frame_header(bytes);
    candidates.push_back({offset, std::move(bytes)});
    if (!header) break;
    offset = skip_trimmed(range.end + header->get_payload_size());
  }
  return candidates;
}

void FrameVerifier::start_header_job() {
  std::vector<HeaderCandidate> batch = collect_header_candidates();
  if (batch.empty()) return;
  is_header_job_pending_ = true;
  jobs_.submit(
      context_.executors.hash,
      [candidates = std::move(batch), id = context_.transfer.id, verifier = context_.verifier]() mutable {
        for (HeaderCandidate& candidate : candidates) {
          candidate.verified_header = verify_frame_header(candidate.bytes, id, candidate.offset, verifier);
        }
        return std::move(candidates);
      },
      [this](std::vector<HeaderCandidate> candidates) { finish_header_job(std::move(candidates)); });
}

void FrameVerifier::finish_header_job(std::vector<HeaderCandidate> candidates) {
  is_header_job_pending_ = false;
  for (HeaderCandidate& candidate : candidates) {
    if (candidate.offset >= bounds_.end) return;
    if (!candidate.verified_header) {
      const Range range{candidate.offset, candidate.offset + candidate.bytes.size()};
      return failure_handler_(context_.window.discard_suspect_bytes(range));
    }
    FrameHeader& header = *candidate.verified_header;
    const Range range{header.log_offset, header.get_log_end()};
    if (header.kind == FrameKind::kTrailer && header.is_section_end) bounds_.end = range.end;
    next_header_offset_ = skip_trimmed(range.end);
    frames_.push_back({std::move(header), range});
  }
}

void FrameVerifier::start_payload_job() {
  std::vector<PayloadCheck> batch;
  uint64_t batch_size = 0;
  for (PendingFrame& frame : frames_) {
    const Range range = frame.get_payload_range();
    if (frame.state != PendingFrame::State::kIncomplete || !context_.window.get_resident().contains(range)) continue;
    frame.state = PendingFrame::State::kHashing;
    batch.push_back({range, frame.header.chunks, context_.window.pin_range(range)});
    batch_size += range.size();
    if (batch_size >= kMaxPayloadBatchSize) break;
  }
  if (batch.empty()) return;
  ++payload_job_count_;
  jobs_.submit(
      context_.executors.hash,
      [checks = std::move(batch)]() mutable {
        hash_payloads(checks);
        return std::move(checks);
      },
      [this](const std::vector<PayloadCheck>& checks) {
        --payload_job_count_;
        for (const PayloadCheck& check : checks) finish_payload_check(check);
      });
}

void FrameVerifier::hash_payloads(std::vector<PayloadCheck>& checks) {
  std::vector<ByteView> inputs;
  std::deque<Bytes> joined_chunks;  // Copies of the chunks that cross a block boundary.
  for (const PayloadCheck& check : checks) {
    const Pieces payload = check.memory.get_pieces();
    uint64_t offset = 0;
    for (const Chunk& chunk : check.chunks) {
      const Pieces pieces = slice_pieces(payload, {offset, offset + chunk.size});
      if (pieces.size() > 1) append_pieces(pieces, joined_chunks.emplace_back());
      inputs.push_back(pieces.size() > 1 ? joined_chunks.back() : pieces.front());
      offset += chunk.size;
    }
  }
  const std::vector<Digest> digests = compute_sha256_batch(inputs);
  auto digest = digests.begin();
  for (PayloadCheck& check : checks) {
    Offset offset = check.range.begin;
    for (const Chunk& chunk : check.chunks) {
      if (*digest++ != chunk.digest) check.failed.insert({offset, offset + chunk.size});
      offset += chunk.size;
    }
  }
}

void FrameVerifier::finish_payload_check(const PayloadCheck& check) {
  const auto frame = std::partition_point(frames_.begin(), frames_.end(),
                                          [&](const PendingFrame& other) { return other.range.end < check.range.end; });
  frame->state = check.failed.empty() ? PendingFrame::State::kVerified : PendingFrame::State::kIncomplete;
  std::optional<ByteSource> previous_source;
  for (const Range range : check.failed.get_ranges()) {
    const ByteSource source = context_.window.discard_suspect_bytes(range);
    if (source != previous_source) failure_handler_(source);
    previous_source = source;
  }
}

}  // namespace treecast
