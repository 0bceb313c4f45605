#include "storage/replica/seed_verifier.h"

namespace treecast {
namespace {

/// One frame each. Enough to keep the pool's threads and the disk's queue busy between turns of the event loop.
constexpr size_t kMaxJobCount = 48;
constexpr uint64_t kMinSampledSize = 256 * kKiB;

/// Consecutive chunks of a frame.
struct ChunkRun {
  Range chunk_indexes;
  Range log_range;
  bool is_unchanged = false;  ///< See SeededContent.
};

/// Returns the log ranges of the chunks that the disk holds.
RangeSet find_matches(FrameSink& sink, const FrameHeader& header, const ChunkRun& run) {
  const auto expected = std::span(header.chunks).subspan(run.chunk_indexes.begin, run.chunk_indexes.size());
  ChunkSequence actual{convert_to_content_range(header, run.log_range), {expected.begin(), expected.end()}};
  hash_stored_chunks(sink, actual);
  RangeSet matches;
  Range range{0, run.log_range.begin};
  for (size_t index = 0; index < expected.size(); ++index) {
    range = {range.end, range.end + expected[index].size};
    if (actual.chunks[index] == expected[index]) matches.insert(range);
  }
  return matches;
}

/// After an insertion, nothing in the rest of a changed file is at its old offset. Two samples spare reading it twice.
bool is_worth_reading(FrameSink& sink, const FrameHeader& header, const ChunkRun& run) {
  if (run.is_unchanged || run.log_range.size() < kMinSampledSize) return true;
  const auto [begin, end] = run.log_range;
  const size_t first = run.chunk_indexes.begin;
  const size_t last = run.chunk_indexes.end - 1;
  return !find_matches(sink, header, {Range::from_value(first), {begin, begin + header.chunks[first].size}}).empty() ||
         !find_matches(sink, header, {Range::from_value(last), {end - header.chunks[last].size, end}}).empty();
}

}  // namespace

SeedVerifier::SeedVerifier(PipelineContext& context, FrameTable& frames, JobScope::Observer observer,
                           std::function<void()> mismatch_handler)
    : context_(context),
      frames_(frames),
      mismatch_handler_(std::move(mismatch_handler)),
      prefetcher_(context, observer),
      jobs_(std::move(observer)) {}

void SeedVerifier::start_jobs(uint64_t committed_content_size) {
  const SeededContent* const content = frames_.get_seeded_content();
  if (!content || content->all.empty()) return;
  prefetcher_.forget_chunks(committed_content_size);
  for (const FrameStage stage : {FrameStage::kSeedCheck, FrameStage::kSkippedSeedCheck}) {
    for (Range rest{0, kMaxOffset}; job_count_ + prefetcher_.get_job_count() < kMaxJobCount;) {
      PendingFrame* const frame = frames_.find_first_frame(stage, rest);
      if (!frame) break;
      rest.begin = frame->range.end;
      const Range content_range = convert_to_content_range(frame->header, frame->get_payload_range());
      if (prefetcher_.is_hashing(content_range)) continue;
      if (stage == FrameStage::kSkippedSeedCheck)
        started_content_end_ = std::max(started_content_end_, content_range.end);
      start_job(*frame);
    }
  }
  prefetcher_.start_jobs(content->predict_chunks, std::max(started_content_end_, committed_content_size),
                         kMaxJobCount - job_count_);
}

void SeedVerifier::start_job(PendingFrame& frame) {
  const SeededContent& content = *frames_.get_seeded_content();
  std::vector<ChunkRun> runs;
  RangeSet prefetched;
  Range content_range{0, frame.header.content_offset};
  Range range{0, frame.header.get_payload_offset()};
  for (size_t index = 0; index < frame.header.chunks.size(); ++index) {
    range = {range.end, range.end + frame.header.chunks[index].size};
    content_range = {content_range.end, content_range.end + range.size()};
    if (prefetcher_.has_chunk(content_range.begin, frame.header.chunks[index])) {
      prefetched.insert(range);
      continue;
    }
    const bool is_unchanged = content.unchanged.contains(content_range);
    const bool is_skipped = !context_.window.get_absent().find_first_overlap(range).empty();
    if (!is_unchanged && !(is_skipped && content.all.contains(content_range))) continue;
    if (runs.empty() || runs.back().chunk_indexes.end != index) runs.push_back({{index, index}, range});
    runs.back().chunk_indexes.end = index + 1;
    runs.back().log_range.end = range.end;
    runs.back().is_unchanged |= is_unchanged;
  }
  if (runs.empty()) return finish_job(frame, std::move(prefetched));
  ++job_count_;
  frames_.set_stage(frame, FrameStage::kRunning);
  jobs_.submit(
      context_.executors.pool,
      [sink = context_.sink, header = frame.header, chunk_runs = std::move(runs),
       matches = std::move(prefetched)]() mutable {
        for (const ChunkRun& run : chunk_runs) {
          if (is_worth_reading(*sink, header, run)) matches.insert_all(find_matches(*sink, header, run));
        }
        return matches;
      },
      [this, &frame](RangeSet matches) {
        --job_count_;
        finish_job(frame, std::move(matches));
      });
}

void SeedVerifier::finish_job(PendingFrame& frame, RangeSet matches) {
  frame.is_seed_checked = true;
  frame.seeded = std::move(matches);
  const RangeSet unseeded = frame.get_unseeded_ranges();
  for (const Range range : frame.seeded.get_ranges()) context_.window.mark_seeded(range);
  frames_.route_frame(frame);
  const RangeSet& unchanged = frames_.get_seeded_content()->unchanged;
  const auto is_unexpected = [&](Range range) {
    return !unchanged.find_first_overlap(convert_to_content_range(frame.header, range)).empty();
  };
  if (std::ranges::any_of(unseeded.get_ranges(), is_unexpected)) mismatch_handler_();
}

}  // namespace treecast
