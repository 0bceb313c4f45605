#include "storage/replica/chunk_reuser.h"

#include <fmt/core.h>

#include <utility>

namespace treecast {
namespace {

/// Per stage. Enough to keep the pool's threads and the disk's queue busy between turns of the event loop.
constexpr size_t kMaxJobCount = 48;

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
  Bytes& bytes = job.check->bytes;
  bytes.resize(frame.range.size() - frame.content_range.size());
  const size_t header_size = bytes.size();
  if (!frame.header_digest) window.read(frame.range.begin, bytes);
  const RangeSet& candidates = is_buffered ? window.get_unwritten() : window.get_skipped();
  for (Range rest : frame.unverified.get_ranges()) {
    for (Range range; !(range = candidates.find_first_overlap(rest)).empty(); rest.begin = range.end) {
      job.ranges.insert(range);
      if (!is_buffered) continue;
      bytes.resize(frame.range.size());
      window.read(range.begin, std::span(bytes).subspan(range.begin - frame.range.begin, range.size()));
    }
  }
  job.check->pending = job.ranges;
  const bool reads_disk = std::ranges::any_of(job.ranges.get_ranges(), [&](Range range) {
    const uint64_t distance = frame.range.end - frame.content_range.end;
    return !is_buffered || !table_.get_seeded_content()
                                ->unchanged.find_first_overlap({range.begin - distance, range.end - distance})
                                .empty();
  });
  if (reads_disk) started_content_end_ = std::max(started_content_end_, frame.content_range.end);
  jobs_.submit(
      reads_disk ? context_.executors.pool : context_.executors.hash,
      [check = job.check, sink = context_.sink, content = table_.get_seeded_content(), base = base_, is_buffered,
       header_size, offset = frame.range.begin, digest = frame.header_digest,
       committed_end = sync_scheduler_.get_committed_content_size(),
       prefetched = prefetcher_.find_sequences(reads_disk ? frame.content_range : Range{})] {
        const MutableByteView encoded_header = std::span(check->bytes).first(header_size);
        if (digest && (!sink->read(offset, encoded_header).empty() || compute_sha256(encoded_header) != *digest))
          throw StoredDataChangedError(fmt::format("the frame header at log offset {}", offset));
        check->header = decode_frame_header(encoded_header).value();
        for (const ChunkSequence& sequence : prefetched) check->match_chunks(sequence);
        check->verify_in_place(*sink, is_buffered ? content->unchanged : content->all, content->unchanged);
        if (is_buffered) return check->verify_buffered(check->pending);
        if (!check->pending.empty() && base.get()) check->copy_from_base(*base.get());
        if (!check->pending.empty()) check->copy_from_log(*sink, committed_end);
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
                     .bytes = {check->bytes.size(), {{check, check->bytes}}},
                     .is_stored = true,
                     .is_verified = frame->unverified.empty()});
    if (frame->header_digest && check->unwritten.empty()) continue;
    batch.back().unseeded = check->unwritten;
    written_size += check->header.get_header_size() + check->unwritten.count_values();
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
    frame->header_digest = compute_sha256(ByteView(check->bytes).first(check->header.get_header_size()));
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
