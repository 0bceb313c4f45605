#include "storage/replica/write_scheduler.h"

#include <utility>

namespace treecast {
namespace {

constexpr uint64_t kMaxBatchSize = 8 * kMiB;
/// Bounds a job's duration when each chunk is a file of its own.
constexpr size_t kMaxBatchChunkCount = 1024;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

WriteScheduler::WriteScheduler(PipelineContext& context, FrameTable& frames, SyncScheduler& sync_scheduler,
                               Offset log_begin, JobScope::Observer observer)
    : context_(context),
      frames_(frames),
      sync_scheduler_(sync_scheduler),
      writer_(std::make_shared<FrameWriter>(context.sink, log_begin)),
      jobs_(std::move(observer)) {}

TimePoint WriteScheduler::start_jobs(TimePoint now, Offset release_offset, Offset commit_limit) {
  if (now >= retry_time_) refused_begin_ = kMaxOffset;
  retry_time_ = refused_begin_ == kMaxOffset ? kInfiniteFuture : std::min(retry_time_, now + kRetryDelay);
  // Each round submits the whole queue, so that no part of the log starves another. The next starts during the last
  // job, to keep the write thread busy. A stream has one job at a time, because its spool may refuse frames.
  if (job_count_ > (is_stream() ? 0 : 1) || sync_scheduler_.is_backlogged()) return retry_time_;
  const bool is_idle = job_count_ == 0;
  const RangeSet selected = select_frames();
  Offset consecutive_end = sync_scheduler_.get_committed_end();
  Batch batch;
  for (Range rest{0, kMaxOffset}, next; !(next = selected.find_first_overlap(rest)).empty();) {
    PendingFrame& frame = *frames_.find_frame(next.begin);
    rest.begin = frame.range.end;
    if (frame.range.begin == consecutive_end) consecutive_end = frame.range.end;
    if (frame.header.kind != FrameKind::kContent && frame.range.end != consecutive_end) continue;
    batch.frames.push_back(&frame);
    batch.size += count_bytes_to_write(frame);
    batch.chunk_count += frame.header.chunks.size();
    if (batch.size < kMaxBatchSize && batch.chunk_count < kMaxBatchChunkCount) continue;
    start_job(std::exchange(batch, {}).frames, release_offset);
    if (is_stream()) return retry_time_;
  }
  // A partial batch can grow until the pending job is finished. An empty one commits frames that were stored earlier.
  const bool can_commit = sync_scheduler_.get_committed_end() < commit_limit &&
                          context_.window.get_verified().contains_value(sync_scheduler_.get_committed_end());
  if (is_idle && (!batch.frames.empty() || can_commit)) start_job(std::move(batch.frames), release_offset);
  return retry_time_;
}

uint64_t WriteScheduler::count_blocked_bytes() const {
  if (!is_stream()) return 0;
  return frames_.get_ranges(FrameStage::kWrite).count_values() - find_consecutive_frames().count_values();
}

RangeSet WriteScheduler::find_consecutive_frames() const {
  const ReplicaStatus& status = context_.status;
  RangeSet ranges;
  for (const Offset begin : {context_.window.get_verified().get_contiguous_end(0), status.consumed_end,
                             status.live_range.value_or(Range{}).end, context_.window.get_stored().get_upper_bound()}) {
    ranges.insert({begin, frames_.get_ranges(FrameStage::kWrite).get_contiguous_end(begin)});
  }
  return ranges;
}

RangeSet WriteScheduler::select_frames() const {
  const RangeSet& queue = frames_.get_ranges(FrameStage::kWrite);
  if (!is_stream()) return queue;
  RangeSet ranges = find_consecutive_frames();
  if (ranges.empty() && context_.window.has_memory_pressure()) ranges = queue;
  ranges.erase({refused_begin_, kMaxOffset});
  return ranges;
}

uint64_t WriteScheduler::count_bytes_to_write(const PendingFrame& frame) const {
  return context_.window.get_stored().contains(frame.range) ? 0 : frame.range.size();
}

FrameWriter::Frame WriteScheduler::prepare_write(const PendingFrame& frame) const {
  FrameWriter::Frame result{.header = frame.header, .is_stored = context_.window.get_stored().contains(frame.range)};
  const bool needs_payload = frame.header.kind != FrameKind::kContent || (is_stream() && !result.is_stored);
  result.bytes = context_.window.share_range(
      {frame.range.begin, needs_payload ? frame.range.end : frame.header.get_payload_offset()});
  return result;
}

void WriteScheduler::start_job(std::vector<PendingFrame*> frames, Offset release_offset) {
  std::vector<FrameWriter::Frame> writes;
  for (PendingFrame* frame : frames) {
    writes.push_back(prepare_write(*frame));
    frames_.set_stage(*frame, FrameStage::kRunning);
  }
  ++job_count_;
  jobs_.submit(
      context_.executors.write,
      [writer = writer_, batch = std::move(writes), release_offset] {
        return writer->write_batch(batch, release_offset);
      },
      [this, batch = std::move(frames)](const FrameWriter::Result& result) { finish_job(batch, result); });
}

void WriteScheduler::finish_job(std::span<PendingFrame* const> frames, const FrameWriter::Result& result) {
  --job_count_;
  ReplicaStatus& status = context_.status;
  if (const std::optional<FrameHeader>& header = result.last_committed) {
    sync_scheduler_.handle_commit(header->get_log_end(), header->get_content_end(), header->run_id);
  }
  if (result.checksum) sync_scheduler_.set_checksum(*result.checksum);
  for (PendingFrame* frame : frames.first(result.frame_count)) {
    if (frame->range.contains(status.consumed_end)) status.spool_state = SpoolState::kWritable;
    sync_scheduler_.handle_write(count_bytes_to_write(*frame));
    context_.window.mark_verified(frame->range);
    frames_.remove_frame(*frame);
  }
  for (PendingFrame* frame : frames.subspan(result.frame_count)) {
    frames_.set_stage(*frame, FrameStage::kWrite);
    refused_begin_ = std::min(refused_begin_, frame->range.begin);
    if (context_.window.get_stored().contains({0, frame->range.begin})) {
      status.spool_state = result.is_spool_unread ? SpoolState::kUnread : SpoolState::kUnreleased;
    }
  }
  context_.window.mark_trimmed(result.trimmed);
  status.spool_window = result.spool_window;
  if (result.seeded_content && !frames_.get_seeded_content()) frames_.set_seeded_content(result.seeded_content);
}

}  // namespace treecast
