#include "storage/stream/spool_source.h"

#include <fmt/format.h>

#include <utility>

#include "storage/fs/pieces.h"
#include "storage/log/trailer.h"
#include "storage/stream/input_overlap.h"
#include "storage/stream/segment_cursor.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// Input after an idle period is committed at once; continuous input at most this often, unless it fills a frame.
/// Each frame costs every receiver a signature check. See journal/stream-spool.md.
constexpr Duration kMinCommitInterval = 10ms;
/// While confirmations are slow, a commit waits up to kMaxCommitInterval for this fraction of the unreleased bytes.
/// That adds at most the same fraction to the confirmation delay, and lowers the load on receivers that lag.
constexpr uint64_t kUnreleasedSizeDivisor = 32;
constexpr Duration kMaxCommitInterval = 40ms;
/// Receivers trim only up to the durable release point, so their spools must hold at least this much of the stream.
constexpr Duration kMinTrimInterval = 200ms;
/// In frames: the input that collects during one slow sync.
constexpr uint64_t kMaxPendingFrameCount = 8;
constexpr size_t kCachedFrameCount = 96;
/// At least ten minutes of commits for get_content_offset().
constexpr size_t kMaxCommitEndCount = 65'536;

ReadCache::Loader create_loader(const std::shared_ptr<const Spool>& spool) {
  return [spool](Offset offset, MutableByteView output) {
    if (spool->read(offset, output).empty()) return;
    throw Error(
        fmt::format("the spool in {:?} lacks log offset {}", spool->get_files().get_directory().string(), offset));
  };
}

uint64_t compute_run_id(uint64_t random_bits, const std::vector<TakeOver>& take_overs) {
  return std::max<uint64_t>(take_overs.empty() ? random_bits : random_bits << 32 | take_overs.back().get_branch_tag(),
                            1);
}

}  // namespace

SpoolSource::SpoolSource(std::shared_ptr<Spool> spool, bool has_ended, const Digest& checksum,
                         const TransferRequest& request, const StreamRequest& stream, EarlierStream earlier_stream)
    : spool_(std::move(spool)),
      executor_(request.executors.stream),
      builder_{spool_->get_files().get_transfer_id(), request.signer, request.frame_parameters.max_payload_size,
               compute_run_id(request.new_transfer_id, spool_->get_checkpoint().take_overs)},
      buffer_size_(stream.buffer_size),
      has_stored_trailer_(has_ended),
      earlier_stream_(std::move(earlier_stream)),
      cache_(request.executors.read, builder_.max_payload_size, kCachedFrameCount, create_loader(spool_),
             [this](Range range, const std::string& message) {
               // A load fails harmlessly if its segment was trimmed in the meantime.
               if (range.intersect(spool_->get_trimmed()).empty()) status_.error = message;
             }),
      checksum_(checksum),
      input_offset_(stream.input_offset.value_or(spool_->get_checkpoint().synced_end.content_offset)) {
  const SpoolCheckpoint checkpoint = spool_->get_checkpoint();
  commit_ends_ = {checkpoint.retained_begin, checkpoint.synced_end};
  unverified_overlap_ = {std::max(input_offset_, checkpoint.retained_begin.content_offset),
                         checkpoint.synced_end.content_offset};
  status_.max_frame_size = builder_.get_max_chained_frame_size();
  status_.produced_end = checkpoint.synced_end.log_offset;
  status_.release_offset = release_offset_ = checkpoint.release_offset;
  cache_.get_available().insert({0, status_.produced_end});
  cache_.get_available().erase(spool_->get_trimmed());
  load_frame_boundaries();
  released_ = find_boundary(release_offset_);
  update_buffer_usage();
}

void SpoolSource::load_frame_boundaries() {
  const std::deque<LogPosition>& segments = spool_->get_segments();
  for (size_t index = 0; index < segments.size(); ++index) {
    if (index + 1 < segments.size() && segments[index + 1].log_offset <= release_offset_) continue;
    std::optional<SegmentCursor> cursor = SegmentCursor::open(spool_->get_files(), segments[index], segments[index]);
    while (const std::optional<FrameHeader> header = cursor ? cursor->read_header() : std::nullopt) {
      if (frame_boundaries_.empty()) frame_boundaries_.push_back({header->log_offset, 0, header->content_offset});
      frame_boundaries_.push_back({header->get_log_end(), header->run_id, header->get_content_end()});
      cursor->advance_past(*header);
    }
  }
  if (frame_boundaries_.empty()) frame_boundaries_.push_back({status_.produced_end, 0, get_spooled_offset()});
  if (frame_boundaries_.back().offset != status_.produced_end) {
    throw Error(fmt::format("the spool in {:?} has no valid frame header at log offset {}",
                            spool_->get_files().get_directory().string(), frame_boundaries_.back().offset));
  }
}

SpoolSource::FrameBoundary SpoolSource::find_boundary(Offset offset) const {
  const auto next = std::ranges::upper_bound(frame_boundaries_, offset, {}, &FrameBoundary::offset);
  return next == frame_boundaries_.begin() ? FrameBoundary{} : *std::prev(next);
}

Offset SpoolSource::find_frame_begin(Offset offset) const { return find_boundary(offset).offset; }

StreamState SpoolSource::get_stream_state() const {
  return {std::max(input_offset_, get_spooled_offset()), released_.content_offset, released_.run_id};
}

BranchMatch SpoolSource::match_branch(Offset offset, uint64_t run_id) const {
  const FrameBoundary& first = frame_boundaries_.front();
  if (offset < first.offset || (offset == first.offset && first.run_id == 0)) return BranchMatch::kSame;
  const auto boundary = std::partition_point(frame_boundaries_.begin(), frame_boundaries_.end(),
                                             [&](const FrameBoundary& other) { return other.offset < offset; });
  if (boundary == frame_boundaries_.end() || boundary->offset != offset) return BranchMatch::kForked;
  if (run_id != 0) return run_id == boundary->run_id ? BranchMatch::kSame : BranchMatch::kForked;
  // A member has trimmed only what a sender released, and an import may begin below an earlier sender's release point.
  const std::vector<TakeOver> take_overs = spool_->get_checkpoint().take_overs;
  const Offset imported_end = take_overs.empty() ? 0 : take_overs.back().offset;
  return offset <= std::max(release_offset_, imported_end) ? BranchMatch::kSame : BranchMatch::kUnknown;
}

std::optional<uint64_t> SpoolSource::find_forked_run(Offset offset, ByteView header) const {
  // A restored spool has retired its key at an offset below the forked frames of that key.
  std::vector<PublicKey> keys{builder_.signer.get_public_key()};
  for (const RetiredKey& key : spool_->get_checkpoint().retired_keys) keys.push_back(key.public_key);
  const auto frame = verify_frame_header(header, builder_.transfer_id, offset, Verifier(keys));
  if (!frame || match_branch(frame->get_log_end(), frame->run_id) != BranchMatch::kForked) return std::nullopt;
  return frame->run_id;
}

void SpoolSource::complete_announcement(Announcement& announcement) const {
  announcement.take_overs = spool_->get_checkpoint().take_overs;
  announcement.retired_keys = spool_->get_checkpoint().retired_keys;
  announcement.dropped_key_end = spool_->get_checkpoint().dropped_key_end;
  // An earlier sender may have confirmed all that a take-over has imported.
  announcement.release_offset =
      std::max(release_offset_, announcement.take_overs.empty() ? 0 : announcement.take_overs.back().offset);
  // The two lists share the room in one packet, and the transfer id takes that of one take-over.
  const size_t own_count = announcement.take_overs.size();
  if (own_count == 0 || own_count + earlier_stream_.take_overs.size() < kMaxAnnouncedTakeOverCount)
    announcement.earlier_stream = earlier_stream_;
}

size_t SpoolSource::append_overlap(ByteView input) {
  const size_t trimmed_size = std::min<uint64_t>(input.size(), Range{input_offset_, unverified_overlap_.begin}.size());
  input_offset_ += trimmed_size;
  const size_t size =
      std::min<uint64_t>({input.size() - trimmed_size, Range{input_offset_, unverified_overlap_.end}.size(),
                          kMaxPendingFrameCount * builder_.max_payload_size - pending_overlap_.size()});
  const ByteView overlap = input.subspan(trimmed_size, size);
  pending_overlap_.insert(pending_overlap_.end(), overlap.begin(), overlap.end());
  input_offset_ += size;
  return trimmed_size + size;
}

size_t SpoolSource::append(ByteView input) {
  const size_t overlap_size = append_overlap(input);
  if (input_offset_ < unverified_overlap_.end) return overlap_size;
  input = input.subspan(overlap_size);
  if (has_stored_trailer_ && !input.empty()) {
    status_.error = fmt::format("the input continues beyond offset {}, where the resumed stream ended", input_offset_);
  }
  if (status_.error) return overlap_size;

  const size_t size =
      std::min<uint64_t>({input.size(), Range{get_unreleased_size(), buffer_size_}.size(),
                          kMaxPendingFrameCount * builder_.max_payload_size - pending_input_.get_size()});
  pending_input_.append(input.first(size));
  input_offset_ += size;
  update_buffer_usage();
  return overlap_size + size;
}

void SpoolSource::finish() {
  is_input_finished_ = true;
  if (status_.error) return;
  if (input_offset_ < get_spooled_offset()) {
    status_.error = fmt::format("the input ends at offset {}, below the spooled offset {}; check --input-offset",
                                input_offset_, get_spooled_offset());
  }
}

void SpoolSource::release(Offset offset) {
  release_offset_ = std::max(release_offset_, std::min(offset, status_.produced_end));
  while (frame_boundaries_.size() > 1 && frame_boundaries_[1].offset <= release_offset_) frame_boundaries_.pop_front();
  update_buffer_usage();
}

TimePoint SpoolSource::poll(TimePoint now) {
  if (is_job_pending_ || status_.error) return kInfiniteFuture;
  if (!pending_overlap_.empty()) {
    start_comparison();
    return kInfiniteFuture;
  }
  // Not earlier: a verdict before the end of the input would hide that the input differs from the stream.
  if (has_stored_trailer_ && is_input_finished_) status_.final_digest = checksum_;
  const uint64_t untrimmed_size = release_offset_ - status_.release_offset;
  const TimePoint trim_deadline = untrimmed_size == 0 ? kInfiniteFuture : trim_time_ + kMinTrimInterval;
  const bool is_small_commit = pending_input_.get_size() < get_unreleased_size() / kUnreleasedSizeDivisor;
  const Duration commit_interval = is_small_commit ? kMaxCommitInterval : kMinCommitInterval;
  const TimePoint commit_deadline = pending_input_.get_size() == 0 ? kInfiniteFuture : commit_time_ + commit_interval;
  const bool needs_trailer = is_input_finished_ && !status_.final_digest;
  if (now >= trim_deadline || untrimmed_size >= spool_->get_segment_size()) {
    trim_time_ = now;
    start_trim();
  } else if (now >= commit_deadline || pending_input_.get_size() >= builder_.max_payload_size || needs_trailer) {
    commit_time_ = now;
    start_commit(/*includes_partial_frame=*/now >= commit_deadline || needs_trailer);
  }
  return is_job_pending_ ? kInfiniteFuture : std::min(trim_deadline, commit_deadline);
}

void SpoolSource::start_comparison() {
  is_job_pending_ = true;
  jobs_.submit(
      executor_,
      [this, overlap = unverified_overlap_, input = std::exchange(pending_overlap_, {})] {
        verify_input_overlap(*spool_, overlap.begin, input);
        if (input.size() == overlap.size()) spool_->trim(spool_->get_checkpoint().release_offset);
        return input.size();
      },
      [this](size_t size) {
        is_job_pending_ = false;
        unverified_overlap_.begin += size;
        evict_trimmed_range();
      });
}

void SpoolSource::start_commit(bool includes_partial_frame) {
  is_job_pending_ = true;
  const auto commit = std::make_shared<Commit>(Commit{.content = pending_input_.take_frames(includes_partial_frame),
                                                      .is_final = is_input_finished_,
                                                      .position = commit_ends_.back(),
                                                      .checksum = checksum_});
  jobs_.submit(
      executor_, [this, commit] { write_commit(*commit); }, [this, commit] { publish_commit(*commit); });
}

void SpoolSource::write_commit(Commit& commit) const {
  commit.frames = std::move(commit.content).build_frames(builder_, commit.position, commit.checksum);
  if (commit.is_final) {
    // One frame whatever max_payload_size is, so that a crash cannot leave a part of the trailer.
    const FrameBuilder trailer_builder{builder_.transfer_id, builder_.signer, kMaxFramePayloadSize, builder_.run_id};
    const Bytes trailer = trailer_builder.build_frames(FrameKind::kTrailer, encode(Trailer{commit.checksum}),
                                                       commit.position, &commit.checksum);
    commit.frames.push_back(join_pieces(std::array{ByteView(trailer)}));
  }
  for (const SharedBytes& frame : commit.frames)
    spool_->write(get_begin_position(decode_frame_header(frame.bytes).value()), {&frame.bytes, 1});
  spool_->sync(commit.position);
}

void SpoolSource::publish_commit(Commit& commit) {
  is_job_pending_ = false;
  for (SharedBytes& frame : commit.frames) {
    const FrameHeader header = decode_frame_header(frame.bytes).value();
    frame_boundaries_.push_back({header.get_log_end(), header.run_id, header.get_content_end()});
    cache_.append(header.log_offset, std::move(frame));
  }
  status_.produced_end = commit.position.log_offset;
  checksum_ = commit.checksum;
  if (commit.is_final) status_.final_digest = checksum_;
  commit_ends_.push_back(commit.position);
  if (commit_ends_.size() > kMaxCommitEndCount) commit_ends_.pop_front();
  update_buffer_usage();
}

void SpoolSource::start_trim() {
  is_job_pending_ = true;
  jobs_.submit(
      executor_,
      [this, offset = release_offset_, is_overlap_verified = unverified_overlap_.empty()] {
        spool_->raise_release_offset(offset);
        // The comparison needs the released segments, and the spool does not grow before it ends.
        spool_->trim(is_overlap_verified ? offset : 0);
      },
      [this, offset = release_offset_, boundary = find_boundary(release_offset_)] {
        is_job_pending_ = false;
        status_.release_offset = offset;
        released_ = boundary;
        evict_trimmed_range();
      });
}

void SpoolSource::evict_trimmed_range() {
  cache_.get_available().erase(spool_->get_trimmed());
  cache_.set_cache_begin(spool_->get_trimmed().end);
}

uint64_t SpoolSource::get_content_offset(Offset log_offset) const {
  const auto next = std::lower_bound(commit_ends_.begin(), commit_ends_.end(), LogPosition{log_offset});
  if (next == commit_ends_.end()) return get_spooled_offset();
  return interpolate_content_offset(next == commit_ends_.begin() ? LogPosition{} : *std::prev(next), *next, log_offset);
}

void SpoolSource::update_buffer_usage() {
  status_.buffer_usage = std::min(1.0, static_cast<double>(get_unreleased_size()) / static_cast<double>(buffer_size_));
}

uint64_t SpoolSource::get_unreleased_size() const {
  const Offset begin = std::max(release_offset_, spool_->get_log_begin());
  return status_.produced_end - begin + Range{get_spooled_offset(), input_offset_}.size();
}

}  // namespace treecast
