#include "storage/replica/chunk_reuser.h"

#include <fmt/core.h>

#include <utility>

namespace treecast {
namespace {

/// Per stage. Enough to keep the pool's threads and the disk's queue busy between turns of the event loop.
constexpr size_t kMaxJobCount = 48;

RangeSet intersect_sets(const RangeSet& small_set, const RangeSet& large_set) {
  RangeSet result;
  for (Range rest : small_set.get_ranges()) {
    for (Range range; !(range = large_set.find_first_overlap(rest)).empty(); rest.begin = range.end)
      result.insert(range);
  }
  return result;
}

}  // namespace

ChunkReuser::ChunkReuser(PipelineContext& context, FrameTable& table, std::shared_ptr<FrameWriter> writer,
                         SyncScheduler& sync_scheduler, const JobScope::Observer& observer,
                         std::function<void(ByteSource)> failure_handler)
    : context_(context),
      table_(table),
      writer_(std::move(writer)),
      sync_scheduler_(sync_scheduler),
      failure_handler_(std::move(failure_handler)),
      base_(std::async(std::launch::deferred, [sink = context.sink] { return sink->load_base(); })),
      prefetcher_(context, observer),
      jobs_(observer) {}

void ChunkReuser::take_frame(PendingFrame& pending) {
  LogWindow& window = context_.window;
  const Range range = pending.range;
  const Range payload = pending.get_payload_range();
  Frame& frame = frames_[range.end] = {range, convert_to_content_range(pending.header, payload), {payload}};
  if (!window.get_stored().find_first_overlap(range).empty()) frame.buffered_source = ByteSource::kDisk;
  // A chunk is verified as a whole.
  visit_chunks(pending.header, frame.unverified, [&](size_t, Range chunk) {
    if (!window.get_skipped().contains(chunk) && !window.is_resident(chunk)) window.replace_with_skip(chunk);
  });
  table_.remove_frame(pending);
  window.mark_taken(range);
  unwritten_.insert(range.begin);
  buffered_.queue.insert(range.end);
}

void ChunkReuser::handle_arrival(Range range) {
  for (auto entry = frames_.upper_bound(range.begin);
       entry != frames_.end() && entry->second.range.begin < range.end;) {
    if (Frame& frame = (entry++)->second; frame.is_waiting) route_frame(frame);
  }
}

void ChunkReuser::start_jobs() {
  if (!table_.get_seeded_content() || sync_scheduler_.is_backlogged()) return;
  for (PendingFrame* pending = nullptr;
       unwritten_.size() < kMaxJobCount && (pending = table_.find_first_frame(FrameStage::kReuse));)
    take_frame(*pending);
  const uint64_t content_end = sync_scheduler_.get_committed_content_size();
  prefetcher_.forget_chunks(content_end);
  for (; !deferred_.empty() && deferred_.begin()->first <= content_end; deferred_.erase(deferred_.begin()))
    skipped_.queue.insert(deferred_.begin()->second);
  start_write();
  start_stage(buffered_, kMaxOffset);
  // A skipped chunk may repeat one of any earlier frame.
  start_stage(skipped_, std::min(context_.status.consumed_end, unwritten_.empty() ? kMaxOffset : *unwritten_.begin()));
  prefetcher_.start_jobs(table_.get_seeded_content()->predict_chunks, started_content_end_,
                         kMaxJobCount - skipped_.job_count);
}

void ChunkReuser::route_frame(Frame& frame) {
  const LogWindow& window = context_.window;
  frame.is_waiting = !window.get_received().contains(frame.range);
  if (frame.is_waiting) return;
  if (frame.unverified.empty()) {
    frames_.erase(Offset{frame.range.end});
  } else if (!window.get_rejected().find_first_overlap(frame.range).empty()) {
    buffered_.queue.insert(frame.range.end);
  } else if (frame.awaited_content_end > sync_scheduler_.get_committed_content_size()) {
    deferred_.emplace(frame.awaited_content_end, frame.range.end);
  } else {
    skipped_.queue.insert(frame.range.end);
  }
}

void ChunkReuser::start_stage(Stage& stage, Offset end) {
  for (; !stage.queue.empty() && stage.job_count < kMaxJobCount; ++stage.job_count) {
    Frame& frame = frames_.at(*stage.queue.begin());
    if (frame.range.end > end || (&stage == &skipped_ && prefetcher_.is_hashing(frame.content_range))) return;
    stage.queue.erase(stage.queue.begin());
    start_check(frame, stage);
  }
}

void ChunkReuser::start_check(Frame& frame, Stage& stage) {
  const LogWindow& window = context_.window;
  const bool is_buffered = &stage == &buffered_;
  Job job{&frame, &stage};
  job.check->encoded_header.resize(frame.range.size() - frame.content_range.size());
  if (!frame.header_digest) window.read(frame.range.begin, job.check->encoded_header);
  const RangeSet received = is_buffered ? intersect_sets(frame.unverified, window.get_unwritten()) : RangeSet();
  for (const Range range : received.get_ranges()) job.check->received.emplace_back(range, window.share_range(range));
  const RangeSet& unchanged = table_.get_seeded_content()->unchanged;
  const bool is_changed = unchanged.find_first_overlap(frame.content_range).empty();
  const bool takes_skipped = !is_buffered || (is_changed && !frame.header_digest && !received.empty());
  const RangeSet skipped = takes_skipped ? intersect_sets(frame.unverified, window.get_skipped()) : RangeSet();
  job.ranges = received;
  job.ranges.insert_all(skipped);
  job.check->pending = job.ranges;
  const bool reads_unchanged = std::ranges::any_of(job.ranges.get_ranges(), [&](Range range) {
    const uint64_t distance = frame.range.end - frame.content_range.end;
    return !is_buffered || !unchanged.find_first_overlap({range.begin - distance, range.end - distance}).empty();
  });
  if (reads_unchanged) started_content_end_ = std::max(started_content_end_, frame.content_range.end);
  jobs_.submit(
      job.ranges.empty() ? context_.executors.hash : context_.content_executor,
      [check = job.check, sink = context_.sink, content = table_.get_seeded_content(), base = base_, is_buffered,
       skipped, expects_match = expects_match_, offset = frame.range.begin, digest = frame.header_digest,
       committed_end = sync_scheduler_.get_committed_content_size(),
       prefetched = prefetcher_.find_sequences(reads_unchanged ? frame.content_range : Range{})] {
        Bytes& encoded_header = check->encoded_header;
        if (digest && (!sink->read(offset, encoded_header).empty() || compute_sha256(encoded_header) != *digest))
          throw StoredDataChangedError(fmt::format("the frame header at log offset {}", offset));
        check->header = decode_frame_header(encoded_header).value();
        for (const ChunkSequence& sequence : prefetched) check->match_chunks(sequence);
        check->verify_in_place(*sink, skipped.empty() ? RangeSet(check->pending) : skipped,
                               skipped.empty() ? content->unchanged : content->all, content->unchanged, *expects_match);
        check->verify_received();
        const RangeSet missing = intersect_sets(check->pending, skipped);
        RangeSet corrupt = std::exchange(check->pending, missing);
        corrupt.erase_all(missing);
        if (!check->pending.empty() && base.get()) check->copy_from_base(*base.get());
        if (is_buffered) check->deferred = std::exchange(check->pending, std::move(corrupt));
        if (!is_buffered && !check->pending.empty()) check->copy_from_log(*sink, committed_end);
        check->write_changes(*sink);
      },
      [this, job] { write_queue_.push_back(job); });
}

void ChunkReuser::start_write() {
  if (write_queue_.empty() || std::exchange(is_writing_, true)) return;
  std::ranges::sort(write_queue_, {}, [](const Job& job) { return job.frame->range.begin; });
  std::vector<FrameWriter::Frame> batch;
  uint64_t written_size = 0;
  for (const auto& [frame, stage, ranges, check] : write_queue_) {
    frame->unverified.erase_all(ranges);
    frame->unverified.insert_all(check->pending);
    frame->unverified.insert_all(check->deferred);
    batch.push_back({.header = check->header,
                     .bytes = {check->encoded_header.size(), {{check, check->encoded_header}}},
                     .is_stored = true,
                     .is_verified = frame->unverified.empty()});
    if (frame->header_digest && check->changed.empty()) continue;
    batch.back().changed = check->changed;
    written_size += check->header.get_header_size() + check->changed.count_values();
  }
  jobs_.submit(
      context_.executors.write,
      [writer = writer_, frames = std::move(batch)] { return writer->write_batch(frames, 0); },
      [this, written_size, jobs = std::exchange(write_queue_, {})](const FrameWriter::Result& result) {
        is_writing_ = false;
        for (const Job& job : jobs) finish_job(job);
        sync_scheduler_.handle_write(written_size);
        if (const std::optional<FrameHeader>& header = result.last_committed)
          sync_scheduler_.handle_commit(header->get_log_end(), header->get_content_end(), header->run_id);
      });
}

void ChunkReuser::finish_job(const Job& job) {
  const auto& [frame, stage, ranges, check] = job;
  LogWindow& window = context_.window;
  --stage->job_count;
  RangeSet verified = ranges;
  verified.erase_all(frame->unverified);
  if (unwritten_.erase(frame->range.begin) > 0) {
    frame->header_digest = compute_sha256(check->encoded_header);
    verified.insert({frame->range.begin, check->header.get_payload_offset()});
  }
  for (const Range range : verified.get_ranges()) window.mark_verified(range);
  for (const Range range : check->pending.get_ranges()) window.reject(range);
  if (check->has_found_damage) failure_handler_(ByteSource::kBase);
  const ByteSource source = std::exchange(frame->buffered_source, ByteSource::kNetwork);
  if (stage == &buffered_ && !check->pending.empty()) failure_handler_(source);
  frame->awaited_content_end = std::max(frame->awaited_content_end, check->awaited_content_end);
  route_frame(*frame);
}

}  // namespace treecast
