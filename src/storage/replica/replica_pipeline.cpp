#include "storage/replica/replica_pipeline.h"

#include <utility>

namespace treecast {
namespace {

constexpr uint64_t kMaxWriteBatchSize = 4 * kMiB;
constexpr size_t kMaxWriteJobCount = 6;
/// Bounds a job's duration when each chunk is a file of its own.
constexpr size_t kMaxWriteBatchChunkCount = 1024;
constexpr Duration kWriteRetryDelay = 100ms;
/// A dataset's received bytes accumulate up to either limit before they wake the workers (journal/storage-cpu.md).
constexpr uint64_t kMaxDeferredSize = 4 * kMiB;
constexpr Duration kMaxDeferral = 60ms;
/// While the rate first rises, the receive window is so small that deferred bytes would count as a storage backlog.
constexpr Offset kMinDeferredOffset = 32 * kMiB;

}  // namespace

ReplicaPipeline::ReplicaPipeline(PipelineContext& context, const StoredLog& log, ErrorHandler error_handler)
    : context_(context),
      error_handler_(std::move(error_handler)),
      loader_(context, create_observer(), create_failure_handler()),
      seed_verifier_(context, create_observer(), [this] { request_audit(); }),
      cursors_(context, seed_verifier_, create_observer(), create_failure_handler()),
      writer_(std::make_shared<FrameWriter>(context.sink, log.trimmed.end)),
      sync_scheduler_(context, create_observer()),
      is_content_accessible_(context.transfer.kind == TransferKind::kStream),
      jobs_(create_observer()) {
  context_.window.reset(log);
  sync_scheduler_.handle_commit(log.trimmed.end, log.trimmed_content_size, /*run_id=*/0);
  update_state();
}

uint64_t ReplicaPipeline::write(Range range, ByteView payload) {
  const uint64_t new_byte_count = context_.window.write(range, payload);
  const RangeSet& unresolved = context_.window.get_unresolved();
  deferred_size_ += new_byte_count;
  // A log is longer than its content, so the bytes that complete it are never deferred.
  const Range deferrable{kMinDeferredOffset, content_size_};
  const bool may_defer = deferrable.contains(context_.window.get_received().get_upper_bound()) && unresolved.empty();
  if (!may_defer || deferred_size_ >= kMaxDeferredSize) has_changed_ = true;
  // The new bytes may reveal that the rest of their header was skipped.
  const auto has_skipped_header = [&](const Cursor& cursor) {
    return !unresolved.find_first_overlap(cursor.verifier.get_next_header_range()).empty();
  };
  if (!unresolved.empty() && std::ranges::any_of(cursors_.get_cursors(), has_skipped_header)) update_state();
  return new_byte_count;
}

void ReplicaPipeline::skip(Range range) {
  context_.window.skip(range);
  update_state();
}

void ReplicaPipeline::set_live_cursor(std::optional<Offset> frame_begin) {
  if (!is_content_accessible_ || frame_begin >= kMaxOffset) return;
  cursors_.set_live_begin(frame_begin);
  update_state();
}

TimePoint ReplicaPipeline::poll(TimePoint now, Offset release_offset, bool may_publish) {
  context_.status.seeded_byte_count = context_.sink->get_seeded_byte_count();
  if (std::ranges::any_of(cursors_.get_cursors(), &Cursor::is_write_refused)) {
    write_retry_time_ = std::min(write_retry_time_, now + kWriteRetryDelay);
  }
  if (now >= write_retry_time_) {
    write_retry_time_ = kInfiniteFuture;
    for (Cursor& cursor : cursors_.get_cursors()) cursor.is_write_refused = false;
    has_changed_ = true;
  }
  if (std::exchange(should_evict_, false)) context_.window.evict_cache(now);
  if (deferred_size_ > 0) deferral_deadline_ = std::min(deferral_deadline_, now + kMaxDeferral);
  // Frames that are not yet re-verified and durable must not be trimmed.
  if (has_changed_ || now >= deferral_deadline_) start_jobs(std::min(release_offset, context_.status.durable_end));
  return std::min({write_retry_time_, deferral_deadline_, sync_scheduler_.start_jobs(now, may_publish)});
}

JobScope::Observer ReplicaPipeline::create_observer() {
  return [this, error_handler = error_handler_](const std::exception_ptr& error) {
    error ? error_handler(error) : update_state();
  };
}

FrameVerifier::FailureHandler ReplicaPipeline::create_failure_handler() {
  return [this](ByteSource source) { handle_verification_failure(source); };
}

void ReplicaPipeline::handle_verification_failure(ByteSource source) {
  if (source == ByteSource::kNetwork) ++context_.status.corrupt_frame_count;
  if (source == ByteSource::kBase) request_audit();
  if (source == ByteSource::kDisk && !std::exchange(is_damage_marked_, true)) {
    const auto mark_damaged = [sink = context_.sink] { sink->mark_damaged(); };
    jobs_.submit(context_.executors.write, mark_damaged, [] {});
  }
}

void ReplicaPipeline::request_audit() {
  if (!std::exchange(is_audit_requested_, true)) context_.request_audit();
}

void ReplicaPipeline::update_state() {
  should_evict_ |= cursors_.place_cursors();
  for (Cursor& cursor : cursors_.get_cursors()) {
    if (cursor.is_active) cursor.reuser.discard_skipped_metadata(cursor.verifier);
  }

  const LogWindow& window = context_.window;
  ReplicaStatus& status = context_.status;
  status.retained_begin = window.get_trimmed().end;
  status.consumed_end = window.get_stored().get_contiguous_end(0);
  status.live_range = cursors_.get_live_range();
  status.backlog_size = 0;
  for (const Cursor& cursor : cursors_.get_cursors()) {
    for (const PendingFrame& frame : cursor.verifier.get_frames()) {
      if (frame.state == PendingFrame::State::kIncomplete || window.get_stored().contains(frame.range)) continue;
      status.backlog_size += window.get_available().count_values(frame.range);
    }
  }
  status.literal_end = window.get_literal_end();
  status.reused_byte_count = window.get_reused_byte_count();
  has_changed_ = true;
}

void ReplicaPipeline::start_jobs(Offset release_offset) {
  has_changed_ = false;
  deferred_size_ = 0;
  deferral_deadline_ = kInfiniteFuture;
  for (Cursor& cursor : cursors_.get_cursors()) {
    if (!cursor.is_active) continue;
    seed_verifier_.start_jobs(cursor.verifier);
    cursor.verifier.start_jobs();
    if (is_content_accessible_ || &cursor == &cursors_.get_cursors().front()) {
      loader_.start_jobs(cursor.verifier, is_content_accessible_);
    }
    if (!is_content_accessible_) continue;
    cursor.reuser.start_jobs(cursor.verifier);
  }
  start_writes(release_offset);
}

FrameWriter::Frame ReplicaPipeline::prepare_write(const PendingFrame& frame, bool is_stored) const {
  FrameWriter::Frame result{.header = frame.header, .is_stored = is_stored};
  if (!frame.seeded.empty()) result.unseeded = frame.get_unseeded_ranges();
  const bool needs_payload =
      is_stored ? frame.header.kind != FrameKind::kContent : !result.unseeded || !result.unseeded->empty();
  result.memory = context_.window.pin_range(
      {frame.range.begin, needs_payload ? frame.range.end : frame.header.get_payload_offset()});
  return result;
}

std::vector<FrameWriter::Frame> ReplicaPipeline::collect_write_batch(const Cursor& cursor) const {
  const bool is_in_order = cursor.verifier.get_begin() == sync_scheduler_.get_committed_end();
  std::vector<FrameWriter::Frame> batch;
  uint64_t batch_size = 0;
  size_t chunk_count = 0;
  for (const PendingFrame& frame : cursor.verifier.get_frames()) {
    if (cursor.write_job_count > 0 && frame.range.end <= cursor.submitted_end) continue;
    if (frame.state != PendingFrame::State::kVerified) break;
    const bool is_content = frame.header.kind == FrameKind::kContent;
    const bool is_stored = context_.window.get_stored().contains(frame.range);
    if (is_content ? !is_content_accessible_ || seed_verifier_.is_pending(frame) : !is_in_order) break;
    if (cursor.is_write_refused && !is_stored) break;
    batch.push_back(prepare_write(frame, is_stored));
    batch_size += frame.range.size();
    chunk_count += frame.header.chunks.size();
    // Committing a manifest can take long, and must precede the writes of content.
    if (frame.header.is_section_end) break;
    if (batch_size >= kMaxWriteBatchSize || chunk_count >= kMaxWriteBatchChunkCount) return batch;
  }
  if (cursor.write_job_count > 0) batch.clear();  // A partial batch can grow until the pending job is finished.
  return batch;
}

void ReplicaPipeline::start_writes(Offset release_offset) {
  if (sync_scheduler_.is_backlogged()) return;
  // Further jobs keep the write thread busy while the event loop completes the first. They must be certain to follow
  // it in the log, which rules out a stream, whose spool may refuse frames.
  const size_t max_job_count = context_.transfer.kind == TransferKind::kDataset ? kMaxWriteJobCount : 1;
  for (Cursor& cursor : cursors_.get_cursors()) {
    while (cursor.is_active && cursor.write_job_count < max_job_count) {
      std::vector<FrameWriter::Frame> batch = collect_write_batch(cursor);
      const size_t batch_size = batch.size();
      if (batch_size == 0) break;
      ++cursor.write_job_count;
      cursor.submitted_end = batch.back().header.get_log_end();
      jobs_.submit(
          context_.executors.write,
          [writer = writer_, frames = std::move(batch), release_offset] {
            return writer->write_batch(frames, release_offset);
          },
          [this, &cursor, batch_size](const FrameWriter::Result& result) { finish_write(cursor, batch_size, result); });
    }
  }
  if (is_commit_pending_ || !context_.window.get_verified().contains_value(sync_scheduler_.get_committed_end())) return;
  is_commit_pending_ = true;
  jobs_.submit(
      context_.executors.write, [writer = writer_, release_offset] { return writer->write_batch({}, release_offset); },
      [this](const FrameWriter::Result& result) {
        is_commit_pending_ = false;
        finish_commit(result);
      });
}

void ReplicaPipeline::finish_write(Cursor& cursor, size_t batch_size, const FrameWriter::Result& result) {
  --cursor.write_job_count;
  cursor.is_write_refused = cursor.is_write_refused || result.frame_count < batch_size;
  should_evict_ = true;
  ReplicaStatus& status = context_.status;
  std::deque<PendingFrame>& frames = cursor.verifier.get_frames();
  for (size_t index = 0; index < result.frame_count; ++index, frames.pop_front()) {
    if (frames.front().range.contains(status.consumed_end)) status.spool_state = SpoolState::kWritable;
    context_.window.mark_verified(frames.front().range);
    sync_scheduler_.handle_write(frames.front().range.size());
  }
  if (result.frame_count < batch_size && context_.window.get_stored().contains({0, cursor.verifier.get_begin()})) {
    status.spool_state = result.is_spool_unread ? SpoolState::kUnread : SpoolState::kUnreleased;
  }
  context_.window.mark_trimmed(result.trimmed);
  content_size_ = result.content_size;
  seed_verifier_.set_content(result.seeded_content);
  status.spool_window = result.spool_window;
  finish_commit(result);
}

void ReplicaPipeline::finish_commit(const FrameWriter::Result& result) {
  if (!result.last_committed) return;
  const FrameHeader& header = *result.last_committed;
  if (header.kind != FrameKind::kManifest || header.is_section_end) is_content_accessible_ = true;
  seed_verifier_.handle_commit(header.get_content_end());
  sync_scheduler_.handle_commit(header.get_log_end(), header.get_content_end(), header.run_id);
  if (result.checksum) sync_scheduler_.set_checksum(*result.checksum);
}

}  // namespace treecast
