#include "storage/stream/stream_sink.h"

#include <fmt/format.h>

#include <utility>

#include "storage/fs/bad_blocks.h"
#include "storage/fs/file_operations.h"
#include "storage/log/trailer.h"
#include "storage/stream/segment_cursor.h"
#include "storage/stream/stream_history.h"
#include "storage/stream/unreadable_segments.h"

namespace treecast {
namespace {

/// The released segments that are re-verified after a restart, and repaired if they are damaged: at most
/// 512 MiB and about 16,000 signatures. See journal/stream-spool.md.
constexpr ptrdiff_t kReverifiedSegmentCount = 8;
/// A frame's header takes two small reads, of which the page cache serves the second.
constexpr uint64_t kMinDirectReadSize = 32 * kKiB;

/// The set-group-ID bit of `path` selects the group that reads the streams, so it must not be inherited.
void create_streams_directory(FileSystem& file_system, const Path& path) {
  if (file_system.get_status(path)) return;
  const Path temporary_path = path.parent_path() / ".streams.tmp";
  create_directories(file_system, temporary_path);
  file_system.set_mode(temporary_path,
                       file_system.open_file(temporary_path, OpenMode::kStatus)->get_status().mode & 0777);
  file_system.rename(temporary_path, path);
}

}  // namespace

StreamSink::StreamSink(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer,
                       const Verifier& verifier, uint64_t capacity, bool is_public, StreamBranch branch,
                       std::optional<uint64_t> retention_size)
    : file_system_(file_system),
      transfer_(transfer),
      branch_(std::move(branch)),
      capacity_(capacity),
      retention_size_(retention_size),
      is_public_(is_public),
      verifier_(verifier),
      spool_({file_system, get_spool_directory(data_directory, transfer.name), transfer.id}, transfer.log_begin,
             verifier, capacity) {}

StoredLog StreamSink::open() {
  pending_.reset();
  restore_unreadable_segments(spool_.get_files());
  if (std::exchange(has_bad_block_, false)) replace_unreadable_segments(spool_.get_files());
  try {
    return open_spool();
  } catch (const IoError& error) {
    if (error.error_number != EIO || !replace_unreadable_segments(spool_.get_files())) throw;
    return open_spool();
  }
}

StoredLog StreamSink::open_spool() {
  create_streams_directory(file_system_, spool_.get_files().get_directory().parent_path());
  create_directories(file_system_, spool_.get_files().get_directory());
  set_directory_permissions(file_system_, spool_.get_files().get_directory(), is_public_ ? 0755 : 0750);
  spool_.get_files().create_mark_directory();
  record_history();
  ahead_frames_.clear();
  const Path catch_up_path = spool_.get_files().get_catch_up_path();
  if (spool_.get_files().list_segments().empty()) file_system_.open_file(catch_up_path, OpenMode::kWrite);
  const bool is_catching_up = file_system_.get_status(catch_up_path).has_value();
  spool_.recover();
  std::unique_lock skip_lock(mutex_);
  is_catching_up_ = is_catching_up;
  const std::optional<SkipRequest> skip = std::exchange(requested_skip_, std::nullopt);
  skip_lock.unlock();
  if (skip) apply_skip(*skip);
  // A waiting reader locks this segment before it has any data.
  spool_.prepare_segment(spool_.get_checkpoint().retained_begin);
  const LogPosition last_frame_begin = load_last_frame();
  // Readers may have marked abandoned frames that a power cut then removed. A new segment can have the same end.
  for (const TakeOver& take_over : branch_.take_overs) {
    if (spool_.get_end() <= take_over.offset) spool_.get_files().remove_read_marks_above(take_over.offset);
  }
  write_chain_ = commit_chain_ = {};
  replaced_spools_.emplace(spool_, capacity_);
  // A fenced member serves its frames unverified, so that a damaged one hides no others. The take-over verifies them.
  const LogPosition begin =
      std::max(find_verifiable_begin(), branch_.is_fenced ? last_frame_begin : select_verification_begin());
  if (!branch_.is_fenced) spool_.get_files().remove_mark(spool_.get_files().get_damage_mark_path());

  StoredLog log{.stored = {{begin.log_offset, spool_.get_end()}},
                .trimmed = {0, begin.log_offset},
                .verified_on_read = {std::clamp(branch_.dropped_key_end, spool_.get_trimmed().end, begin.log_offset),
                                     begin.log_offset},
                .trimmed_content_size = begin.content_offset,
                .first_offset = spool_.get_checkpoint().first_offset};
  const std::lock_guard lock(verification_mutex_);
  unverified_ = {branch_.is_fenced ? Range{} : log.verified_on_read};
  return log;
}

// The frame at the join position follows released bytes. Unless it is of the same run as the stored frames, those that
// are not known to be released may be of another branch.
void StreamSink::apply_skip(const SkipRequest& skip) {
  uint64_t gap_begin = skip.durable_offset;
  if (skip.header.run_id != skip.durable_run_id)
    gap_begin = std::min(gap_begin, spool_.get_files().load_release(branch_.take_overs).content_offset);
  spool_.skip_to(skip.header, gap_begin);
}

void StreamSink::record_release(uint64_t content_offset, bool is_end) {
  const ReleaseRecord stored = spool_.get_files().load_release(branch_.take_overs);
  if (std::pair(content_offset, is_end) > std::pair(stored.content_offset, stored.is_end))
    spool_.get_files().save_release({content_offset, is_end, get_fence_generation(branch_.take_overs)});
}

void StreamSink::record_history() const {
  const Path& directory = spool_.get_files().get_directory();
  StreamHistory::record_transfer(file_system_, get_history_path(directory), transfer_, branch_);
  // Release 0.1.0 kept no history.
  const StreamHistory history = StreamHistory::load(file_system_, get_history_path(directory));
  for (const SpoolFiles& files : list_spools(file_system_, directory)) {
    if (history.find_entry(files.get_transfer_id())) continue;
    StreamHistory::record_transfer(file_system_, get_history_path(directory), {.id = files.get_transfer_id()});
  }
}

LogPosition StreamSink::load_last_frame() {
  const LogPosition begin = spool_.get_checkpoint().retained_begin;
  const std::optional<FrameHeader> last_header = spool_.find_last_frame();
  const LogPosition position =
      std::max(find_verifiable_begin(), last_header ? get_begin_position(*last_header) : begin);
  if (last_header) check_retired_keys(*last_header);
  const LogPosition end = spool_.verify_frames(position, [this](const FrameHeader& header, ByteView) {
    const TakeOver* take_over = find_replacing_take_over(branch_.take_overs, header.get_log_end(), header.run_id);
    if (take_over != nullptr) throw_branch_conflict(*take_over, header.get_content_end());
  });
  // A damaged tail may be that of an abandoned branch, whose synced end is no frame boundary of the new one.
  const uint64_t run_id = last_header && end > position ? last_header->run_id : 0;
  if (end.log_offset < spool_.get_end() && find_replacing_take_over(branch_.take_overs, spool_.get_end(), run_id)) {
    spool_.drop_damaged_tail(end);
    return load_last_frame();
  }
  if (end == begin) check_join_position();
  const std::lock_guard lock(mutex_);
  last_frame_ = {position.log_offset, end.log_offset};
  last_run_id_ = run_id;
  return position;
}

void StreamSink::check_retired_keys(const FrameHeader& header) const {
  const TakeOver* take_over = find_replacing_take_over(branch_.take_overs, header.get_log_end(), header.run_id);
  if (take_over && header.log_offset < branch_.dropped_key_end)
    throw_branch_conflict(*take_over, header.get_content_end());
  for (const RetiredKey& key : branch_.retired_keys) {
    if (header.get_log_end() <= key.end_offset) continue;
    Bytes bytes(header.get_header_size());
    spool_.read(header.log_offset, bytes);
    if (!verify_frame_header(bytes, transfer_.id, header.log_offset, Verifier({key.public_key}))) continue;
    // The sender detects a fork in frames that this receiver still accepts.
    if (verify_frame_header(bytes, transfer_.id, header.log_offset, verifier_)) return;
    if (take_over) throw_branch_conflict(*take_over, header.get_content_end());
    throw VersionConflictError(fmt::format(
        "the sender lacks the stored bytes up to offset {}, as after a restore of --state-dir from a backup",
        header.get_content_end()));
  }
}

void StreamSink::finish_catch_up() {
  if (!get_extent(0).is_catching_up) return;
  file_system_.remove(spool_.get_files().get_catch_up_path());
  file_system_.sync_directory(spool_.get_files().get_directory());
  const std::lock_guard lock(mutex_);
  is_catching_up_ = false;
}

// Until a frame is stored after a late join, only the checkpoint identifies the branch of the join position.
void StreamSink::check_join_position() const {
  const SpoolCheckpoint checkpoint = spool_.get_checkpoint();
  const Offset join_offset = checkpoint.detached.end;
  if (join_offset != checkpoint.retained_begin.log_offset) return;
  const TakeOver* take_over = find_replacing_take_over(branch_.take_overs, join_offset + 1, checkpoint.first_run_id);
  if (take_over && take_over->offset < join_offset) throw_branch_conflict(*take_over, checkpoint.first_offset);
}

void StreamSink::throw_branch_conflict(const TakeOver& take_over, uint64_t content_end) const {
  save_record(file_system_, AbandonedRange::get_path(spool_.get_files().get_directory()),
              AbandonedRange{transfer_.id, {take_over.content_offset, content_end}});
  throw VersionConflictError(fmt::format(
      "a take-over has replaced bytes that this receiver holds; stop it and delete streams/{}", transfer_.name));
}

LogExtent StreamSink::get_extent(uint64_t entry_margin) const {
  const SpoolCheckpoint checkpoint = spool_.get_checkpoint();
  const Offset begin = std::max(checkpoint.retained_begin.log_offset, branch_.dropped_key_end);
  const std::lock_guard lock(mutex_);
  if (last_frame_.end <= begin) return {.is_catching_up = is_catching_up_};
  const Offset release_offset = std::max(checkpoint.release_offset, begin);
  const Offset max_entry = spool_.find_segment(std::min(release_offset, last_frame_.begin)).first.log_offset;
  const Offset entry =
      entry_margin == 0 ? begin : spool_.find_segment(begin + std::min(entry_margin, kMaxOffset) - 1).second;
  return {
      {begin, last_frame_.end}, last_frame_.begin, release_offset, std::max(begin, std::min(entry, max_entry)), false,
      is_catching_up_,          last_run_id_};
}

void StreamSink::request_skip(const FrameHeader& header, uint64_t durable_offset, uint64_t durable_run_id) {
  const std::lock_guard lock(mutex_);
  requested_skip_ = {header, durable_offset, durable_run_id};
}

RangeSet StreamSink::read(Offset offset, MutableByteView output) {
  const Range requested{offset, offset + output.size()};
  std::unique_lock lock(verification_mutex_);
  for (Range range; !(range = unverified_.find_first_overlap(requested)).empty();) {
    const Range verified = spool_.verify_segment(range.begin, find_verifiable_begin());
    if (!verified.contains(range.begin)) {
      // Only once, so that another node serves the bytes if it can. Otherwise the neighbour must see the damage to skip
      // it.
      unverified_.erase({verified.begin, spool_.find_segment(range.begin).second});
      return {requested};
    }
    unverified_.erase(verified);
  }
  lock.unlock();
  const bool prefers_cache = has_live_reader_ || output.size() < kMinDirectReadSize;
  return read_stored(offset, output, prefers_cache ? OpenMode::kRead : OpenMode::kReadOnce);
}

// In this order, because commit() erases an ahead frame only after it is in the spool.
RangeSet StreamSink::read_stored(Offset offset, MutableByteView output, OpenMode mode) const {
  const RangeSet not_ahead = ahead_frames_.read(offset, output);
  RangeSet missing;
  for (const Range range : not_ahead.get_ranges()) {
    missing.insert_all(spool_.read(range.begin, output.subspan(range.begin - offset, range.size()), mode));
  }
  return missing;
}

// Older segments are reported as trimmed: read() verifies each when a neighbour first requests it.
LogPosition StreamSink::select_verification_begin() {
  const SpoolCheckpoint checkpoint = spool_.get_checkpoint();
  const std::deque<LogPosition>& segments = spool_.get_segments();
  const auto first_unreleased =
      std::lower_bound(segments.begin(), segments.end(), LogPosition{checkpoint.release_offset});
  if (has_damage_mark() || first_unreleased - segments.begin() <= kReverifiedSegmentCount) {
    return checkpoint.retained_begin;
  }
  return *(first_unreleased - kReverifiedSegmentCount);
}

FrameSink::WriteResult StreamSink::write(const FrameHeader& header, std::span<const ByteView> pieces,
                                         Offset release_offset) {
  spool_.raise_release_offset(release_offset);
  if (!continues_pending_write(header)) flush();
  const Offset begin = pending_ ? pending_->first_header.log_offset : header.log_offset;
  const bool is_ahead = begin > spool_.get_end();
  const bool is_overwrite = begin < spool_.get_end();
  // The missing bytes count toward the capacity, so that they and the frame always fit the spool later.
  if (is_ahead && header.get_log_end() - spool_.get_end() > get_spool_window()) return {.is_written = false};
  if (header.log_offset == spool_.get_end()) spool_.prepare_segment(get_begin_position(header));
  const WriteResult result = is_overwrite ? WriteResult{} : trim_to_capacity(header.get_log_end(), release_offset);
  if (!result.is_written) return result;
  if (!is_ahead) verify_chain(write_chain_, header);
  if (!pending_) pending_ = {.first_header = header};
  pending_->last_header = header;
  pending_->pieces.insert(pending_->pieces.end(), pieces.begin(), pieces.end());
  if (is_overwrite) flush();
  return result;
}

bool StreamSink::continues_pending_write(const FrameHeader& header) const {
  return pending_ && header.log_offset == pending_->last_header.get_log_end() &&
         header.previous_checksum == compute_chained_checksum(pending_->last_header) &&
         !spool_.is_segment_boundary(pending_->last_header.log_offset, header.log_offset);
}

void StreamSink::flush() {
  const std::optional<PendingWrite> pending = std::exchange(pending_, std::nullopt);
  if (!pending) return;
  if (pending->first_header.log_offset <= spool_.get_end()) return write_to_spool(*pending);
  ahead_frames_.write(pending->first_header, pending->last_header, pending->pieces);
}

void StreamSink::commit(const FrameHeader& header, ByteView /*section*/) {
  if (header.log_offset == spool_.get_end()) append_ahead_frames(header);
  ahead_frames_.erase_below(header.get_log_end());
  verify_chain(commit_chain_, header);
}

void StreamSink::append_ahead_frames(const FrameHeader& header) {
  verify_chain(write_chain_, header);
  if (const std::optional<FrameHeader> last_header = ahead_frames_.move_segment_to_spool()) {
    write_chain_.advance_past(*last_header);
    return record_last_frame(*last_header);
  }
  // The file was never synced, so a failed write-back would have gone unnoticed.
  const Buffer frame = allocate_buffer(header.get_log_end() - header.log_offset);
  if (!ahead_frames_.read(header.log_offset, frame.bytes).empty() ||
      verify_frame_header(frame.bytes, transfer_.id, header.log_offset, verifier_) != header ||
      !verify_frame_payload(header, frame.bytes.subspan(header.get_header_size()))) {
    throw Error(fmt::format("cannot read back the frame at log offset {}", header.log_offset));
  }
  write_to_spool({header, header, {frame.bytes}});
}

// The check may read an earlier segment, which no re-verification covers.
void StreamSink::verify_chain(ChainVerifier& chain, const FrameHeader& header) try {
  chain.verify_frame(spool_, header);
} catch (const IoError& error) {
  has_bad_block_ = error.error_number == EIO;
  if (has_bad_block_) throw StoredDataChangedError(error);
  throw;
}

// The page cache serves only readers; neighbours are served from the replica's window. See journal/stream-costs.md.
void StreamSink::write_to_spool(const PendingWrite& frames) {
  const FrameHeader& header = frames.last_header;
  try {
    spool_.evict_cache();
    has_live_reader_ = spool_.has_live_reader();
    const bool is_cached = has_live_reader_ || header.log_offset < spool_.get_end();
    spool_.write(get_begin_position(frames.first_header), frames.pieces,
                 is_cached ? Spool::WriteMode::kCached : Spool::WriteMode::kUncached);
  } catch (const IoError& error) {
    const LogPosition segment = spool_.find_segment(header.log_offset).first;
    const Range range{0, header.get_log_end() - segment.log_offset};
    has_bad_block_ = is_caused_by_bad_block(error, file_system_, spool_.get_files().get_segment_path(segment), range);
    if (has_bad_block_) throw StoredDataChangedError(error);
    throw;
  }
  record_last_frame(header);
}

void StreamSink::record_last_frame(const FrameHeader& header) {
  const std::lock_guard lock(mutex_);
  if (header.log_offset < last_frame_.begin) return;
  last_frame_ = {header.log_offset, header.get_log_end()};
  last_run_id_ = header.run_id;
}

FrameSink::WriteResult StreamSink::trim_to_capacity(Offset end, Offset release_offset) {
  const std::deque<LogPosition>& segments = spool_.get_segments();
  const SpoolFiles& files = spool_.get_files();
  WriteResult result;
  const auto get_size = [&] { return replaced_spools_->get_size() + (end - segments.front().log_offset); };
  const std::optional<uint64_t> retention_size = is_archive_ ? capacity_ : retention_size_;
  const bool keeps_unread = !retention_size;
  const auto get_data_size = [&] { return replaced_spools_->get_data_size() + (end - segments.front().log_offset); };
  while (get_size() > capacity_ || get_data_size() > retention_size.value_or(capacity_)) {
    unread_replaced_size_ = 0;
    if (replaced_spools_->trim_segment(keeps_unread)) continue;
    unread_replaced_size_ = replaced_spools_->get_size();
    // The last segment is always writable, so that a frame larger than the capacity cannot block the stream.
    if (segments.size() == 1) break;
    const Offset segment_end = segments[1].log_offset;
    const bool is_released = segment_end <= release_offset;
    const auto lock = is_released ? files.lock_consumed_segment(segments.front(), segment_end, keeps_unread) : nullptr;
    if (!lock && get_size() <= capacity_) break;
    result.is_unread = is_released && !lock;
    result.is_written = lock != nullptr;
    if (!result.is_written) break;
    const bool is_read = keeps_unread || files.has_mark(files.get_read_mark_path(segment_end));
    spool_.extend_gap(is_read ? Range{} : Range{segments[0].content_offset, segments[1].content_offset});
    spool_.trim(segment_end);
    files.remove_mark(files.get_read_mark_path(segment_end));
    result.trimmed = {0, segment_end};
  }
  return result;
}

// The released part of the oldest segment stays until the whole segment is released.
std::optional<uint64_t> StreamSink::get_spool_window() const {
  const uint64_t segment_size = spool_.get_segment_size();
  return std::max(Range{unread_replaced_size_ + segment_size, capacity_}.size(), segment_size);
}

bool StreamSink::has_damage_mark() { return spool_.get_files().has_mark(spool_.get_files().get_damage_mark_path()); }

}  // namespace treecast
