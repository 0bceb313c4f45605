#include "storage/replica/replica_pipeline.h"

#include <utility>

#include "base/check.h"

namespace treecast {

ReplicaPipeline::ReplicaPipeline(PipelineContext& context, const StoredLog& log, ErrorHandler error_handler)
    : context_(context),
      error_handler_(std::move(error_handler)),
      frames_(context.window),
      finder_(context.window, frames_, context.transfer.kind),
      loader_(
          context, log.stored, create_observer(), [this](Range range) { unrouted_.insert(range); },
          create_failure_handler()),
      verifier_(context, frames_, finder_, create_observer(), create_failure_handler()),
      sync_scheduler_(context, create_observer()),
      write_scheduler_(context, frames_, sync_scheduler_, log.trimmed.end, create_observer()),
      reuser_(context, frames_, write_scheduler_.get_writer(), sync_scheduler_, create_observer(),
              create_failure_handler()),
      jobs_(create_observer()) {
  context_.window.reset(log);
  if (context.transfer.kind == TransferKind::kStream) frames_.set_seeded_content(std::make_shared<SeededContent>());
  finder_.add_boundary(log.trimmed.end, /*is_certain=*/true);
  for (const Range range : log.stored.get_ranges()) {
    for (const Offset offset : {range.begin, range.end}) finder_.add_boundary(offset, /*is_certain=*/false);
  }
  sync_scheduler_.handle_commit(log.trimmed.end, log.trimmed_content_size, /*run_id=*/0);
  update_state();
}

ReplicaPipeline::~ReplicaPipeline() {
  context_.status.live_range.reset();
  context_.status.backlog_size = 0;
  context_.status.is_loading = false;
}

uint64_t ReplicaPipeline::adopt_payload(Offset offset, const Payload& payload) {
  const Range range{offset, offset + payload.size};
  uint64_t new_byte_count = 0;
  for (const SharedBytes& piece : payload.pieces) {
    new_byte_count += context_.window.adopt_piece(offset, piece);
    offset += piece.bytes.size();
  }
  TREECAST_CHECK(offset == range.end);
  if (new_byte_count == 0) return 0;
  unrouted_.insert(range);
  has_changed_ = true;
  // The new bytes may reveal that the rest of their header was skipped.
  if (!context_.window.get_skipped().empty()) update_state();
  return new_byte_count;
}

void ReplicaPipeline::skip(Range range) {
  context_.window.skip(range);
  unrouted_.insert(range);
  update_state();
}

void ReplicaPipeline::set_live_cursor(std::optional<Offset> frame_begin) {
  if (!frames_.get_seeded_content() || frame_begin >= kMaxOffset) return;
  move_live_cursor(frame_begin);
  update_state();
}

TimePoint ReplicaPipeline::poll(TimePoint now, Offset release_offset, bool may_publish) {
  context_.status.seeded_byte_count = context_.sink->get_seeded_byte_count();
  context_.window.evict_cache(now);
  if (has_changed_ || now >= retry_time_) {
    const TimePoint batch_deadline = start_jobs(now);
    // Frames that are not yet re-verified and durable must not be trimmed.
    const Offset trim_limit = std::min(release_offset, context_.status.durable_end);
    retry_time_ = std::min(batch_deadline, write_scheduler_.start_jobs(now, trim_limit, reuser_.get_begin()));
    update_backlog_size();
  }
  const bool has_damaged_content = is_damage_marked_ && context_.transfer.kind == TransferKind::kDataset;
  const TimePoint check_time = has_damaged_content ? partial_checker_.poll(now) : kInfiniteFuture;
  return std::min({retry_time_, check_time, sync_scheduler_.start_jobs(now, may_publish)});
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
  const bool may_be_shared =
      source == ByteSource::kBase || (source == ByteSource::kDisk && context_.transfer.kind == TransferKind::kDataset);
  if (may_be_shared && !std::exchange(is_audit_requested_, true)) context_.request_audit();
  if (source == ByteSource::kDisk && !std::exchange(is_damage_marked_, true)) {
    const auto mark_damaged = [sink = context_.sink] { sink->mark_damaged(); };
    jobs_.submit(context_.executors.write, mark_damaged, [] {});
  }
}

void ReplicaPipeline::update_state() {
  route_new_bytes();
  const LogWindow& window = context_.window;
  ReplicaStatus& status = context_.status;
  status.consumed_end = window.get_stored().get_contiguous_end(0);
  if (live_begin_ <= status.consumed_end) live_begin_.reset();
  if (live_begin_ && !window.get_stored().contains_value(*live_begin_) && !finder_.has_boundary(*live_begin_)) {
    const PendingFrame* const frame = frames_.find_frame(*live_begin_);
    if (!frame || frame->range.begin != live_begin_) move_live_cursor(std::nullopt);
  }
  drop_abandoned_bytes();
  status.live_range.reset();
  if (live_begin_) status.live_range = {*live_begin_, window.get_stored().get_contiguous_end(*live_begin_)};
  status.retained_begin = window.get_trimmed().end;
  status.literal_end = window.get_literal_end();
  status.rejected = {window.get_rejected().find_first_overlap({0, kMaxOffset}).begin,
                     window.get_rejected().get_upper_bound()};
  status.reused_byte_count = window.get_reused_byte_count();
  update_backlog_size();
  has_changed_ = true;
}

void ReplicaPipeline::route_new_bytes() {
  for (const Range range : unrouted_.get_ranges()) {
    frames_.route_frames(FrameStage::kIncomplete, range);
    finder_.handle_new_bytes(range);
    reuser_.handle_arrival(range);
  }
  unrouted_.clear();
}

void ReplicaPipeline::move_live_cursor(std::optional<Offset> frame_begin) {
  if (live_begin_) abandoned_.insert({*live_begin_, context_.window.get_received().get_upper_bound()});
  live_begin_ = frame_begin;
  if (!frame_begin) return;
  abandoned_.erase({*frame_begin, kMaxOffset});
  finder_.add_boundary(*frame_begin, /*is_certain=*/false);
}

void ReplicaPipeline::drop_abandoned_bytes() {
  const auto has_unknown_frames = [&](Range range) { return finder_.has_candidates(range); };
  if (abandoned_.empty() || std::ranges::any_of(abandoned_.get_ranges(), has_unknown_frames)) return;
  RangeSet dropped = abandoned_;
  for (Range bounds : abandoned_.get_ranges()) {
    while (PendingFrame* const frame = frames_.find_first_frame(FrameStage::kIncomplete, bounds)) {
      const Range range = frame->range;
      frames_.remove_frame(*frame);
      finder_.add_boundary(range.begin, /*is_certain=*/true);
      dropped.insert(range);
    }
  }
  abandoned_.clear();
  dropped.erase_all(context_.window.get_stored());
  dropped.erase_all(frames_.get_ranges());
  for (const Range range : dropped.get_ranges()) context_.window.drop(range);
}

void ReplicaPipeline::update_backlog_size() {
  const uint64_t size = frames_.get_backlog_size();
  ReplicaStatus& status = context_.status;
  const PendingFrame* const next = frames_.find_frame(status.consumed_end);
  status.is_awaiting_local_job = context_.transfer.kind == TransferKind::kDataset && next &&
                                 next->header.kind != FrameKind::kContent && next->stage != FrameStage::kIncomplete;
  status.backlog_size = status.is_awaiting_local_job ? 0 : Range{write_scheduler_.count_blocked_bytes(), size}.size();
}

TimePoint ReplicaPipeline::start_jobs(TimePoint now) {
  route_new_bytes();
  if (verifier_.check_headers()) update_state();
  has_changed_ = false;
  if (!loader_.is_finished()) loader_.start_jobs(find_readable_end());
  context_.status.is_loading = loader_.has_jobs();
  reuser_.start_jobs();
  return sync_scheduler_.is_backlogged() ? kInfiniteFuture : verifier_.start_jobs(now);
}

Offset ReplicaPipeline::find_readable_end() {
  if (frames_.get_seeded_content()) return kMaxOffset;
  Offset end = sync_scheduler_.get_committed_end();
  while (const PendingFrame* const frame = frames_.find_frame(end)) {
    end = frame->range.end;
    if (frame->header.kind == FrameKind::kManifest && frame->header.is_section_end) return end;
  }
  return finder_.find_header_range(end).end;
}

}  // namespace treecast
