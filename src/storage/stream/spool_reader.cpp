#include "storage/stream/spool_reader.h"

#include <fmt/format.h>

#include <utility>

#include "storage/fs/file_operations.h"
#include "storage/fs/io_error.h"
#include "storage/log/trailer.h"
#include "storage/records/transfer_records.h"
#include "storage/stream/stream_history.h"
#include "treecast/error.h"

namespace treecast {

SpoolReader::SpoolReader(FileSystem& file_system, const Path& data_directory, const std::string& name,
                         const SpoolReadOptions& options)
    : file_system_(file_system),
      data_directory_(data_directory),
      name_(name),
      spool_directory_(get_spool_directory(data_directory, name)),
      offset_(options.offset),
      options_(options) {
  // Otherwise the bytes before the latest offset would stay unread, and fill the spool.
  options_.marks_skipped_as_read |= options.start == SpoolStart::kLatest;
  if (options.start != SpoolStart::kOffset) options_.offset = 0;
}

SpoolReadResult SpoolReader::read() {
  if (!files_ && !open_transfer()) return {SpoolReadState::kNotBegun};
  create_pending_marks();
  const std::optional<StoredTransfer> current = load_current_transfer();
  load_take_overs(current);
  if (const auto result = check_branch()) return *result;
  // A receiver that has yet to learn of the consumer's take-over may hold the abandoned branch.
  if (!incomplete_entry_ && get_latest_term(take_overs_) < options_.consumer_term)
    return (current ? find_interruption(*current) : std::nullopt).value_or(SpoolReadResult{});
  if (const auto result = read_appended()) return *result;
  const SpoolCheckpoint checkpoint = files_->load_checkpoint();
  const LogPosition synced_end = checkpoint.synced_end;
  // The state was loaded first, so every frame that was written before it is visible to this attempt.
  if (cursor_ && cursor_->is_unlinked(*files_)) seek_segment();
  if (const auto result = read_frames()) return *result;
  if (const auto result = check_branch()) return *result;

  // After a late join, the cursor stays before the gap until the next segment exists.
  const bool is_frame_missing = offset_ < synced_end.content_offset ||
                                (cursor_ && std::max(cursor_->get_position(), checkpoint.retained_begin) < synced_end);
  if (is_frame_missing) {
    // The attempt may have selected a segment that was then trimmed.
    seek_segment();
    if (const auto result = read_frames()) return *result;
    if (const SpoolCheckpoint latest = files_->load_checkpoint(); offset_ < latest.retained_begin.content_offset) {
      // Until the receiver has stored a frame at its join position, it may skip further.
      const bool is_joining = latest.synced_end == latest.retained_begin &&
                              latest.detached.end == latest.retained_begin.log_offset &&
                              find_earliest_offset(*files_, offset_ + 1) == latest.retained_begin.content_offset;
      if (!is_joining) return handle_gap();
      return (current ? find_interruption(*current) : std::nullopt).value_or(SpoolReadResult{});
    }
    if (is_segment_being_trimmed_) return {SpoolReadState::kNoData};
    if (std::exchange(reported_damage_offset_, offset_) != offset_) create_mark(files_->get_damage_mark_path());
  }
  if (const auto result = current ? find_interruption(*current) : std::nullopt) return *result;
  // Only a sender's checkpoint has these. A take-over has set this spool aside, so it does not grow.
  if (checkpoint.signing_key || !checkpoint.take_overs.empty()) return {SpoolReadState::kReplaced};
  return {is_frame_missing ? SpoolReadState::kDamaged : SpoolReadState::kNoData};
}

bool SpoolReader::open_transfer() {
  // In this order, or a stream that begins in between would seem to be a replaced one.
  const StreamHistory history = StreamHistory::load(file_system_, get_history_path(spool_directory_));
  const std::optional<StoredTransfer> current = load_current_transfer();
  const std::optional<TransferId> transfer_id = select_transfer(
      file_system_, spool_directory_, history, current ? &current->announcement.value.transfer : nullptr, options_);
  if (!transfer_id) {
    // Every byte of a stream that begins later is new.
    if (options_.start == SpoolStart::kLatest) options_.start = SpoolStart::kEarliest;
    return false;
  }
  const SpoolFiles files(file_system_, spool_directory_, *transfer_id);
  const auto abandoned =
      load_record_if_readable<AbandonedRange>(file_system_, AbandonedRange::get_path(spool_directory_));
  if (abandoned && abandoned->transfer_id == transfer_id) abandoned_ = abandoned->content;
  const StreamHistory::Entry* entry = history.find_entry(*transfer_id);
  if (entry && !entry->has_all_take_overs) incomplete_entry_ = *entry;
  if (options_.start == SpoolStart::kEarliest) offset_ = find_earliest_offset(files, 0);
  if (options_.start == SpoolStart::kLatest) offset_ = find_latest_offset(files);
  first_offset_ = offset_;
  files_.emplace(files);  // Last, so that a call after an error starts again.
  return true;
}

void SpoolReader::load_take_overs(const std::optional<StoredTransfer>& current) {
  if (current && current->announcement.value.transfer.id == files_->get_transfer_id()) {
    take_overs_ = current->announcement.value.take_overs;
    incomplete_entry_.reset();
    return;
  }
  StreamHistory history = StreamHistory::load(file_system_, get_history_path(spool_directory_));
  // The receiver stores an announcement before it updates the history.
  if (const Announcement* announcement = current ? &current->announcement.value : nullptr)
    history.update_replaced_entries(announcement->transfer.id, StreamBranch::from_announcement(*announcement));
  const StreamHistory::Entry* entry = history.find_entry(files_->get_transfer_id());
  may_lack_take_over_ = entry && entry->may_lack_take_over();
  if (entry && get_fence_generation(entry->take_overs) > get_fence_generation(take_overs_))
    take_overs_ = entry->take_overs;
}

std::optional<SpoolReadResult> SpoolReader::check_branch() const {
  using enum SpoolReadState;
  if (abandoned_.contains(options_.offset - 1) ||
      (incomplete_entry_ && !abandoned_.empty() && last_header_.get_content_end() > abandoned_.begin)) {
    return SpoolReadResult{.state = kAbandoned, .resume_offset = abandoned_.begin};
  }
  for (const FrameHeader* header : {&last_output_header_, &last_header_}) {
    if (header->run_id == 0 || incomplete_entry_) continue;
    if (const TakeOver* take_over = find_replacing_take_over(take_overs_, header->get_log_end(), header->run_id))
      return SpoolReadResult{.state = kAbandoned, .resume_offset = take_over->content_offset};
  }
  // The stored frames do not show which bytes the consumer has read: the disk may have been replaced or restored.
  // An announcement drops the oldest take-overs, whose offsets may be anywhere.
  const bool has_unknown_take_over =
      (incomplete_entry_ && incomplete_entry_->is_lost) ||
      (take_overs_.size() == kMaxAnnouncedTakeOverCount && options_.consumer_term + 1 < take_overs_.front().get_term());
  if (has_unknown_take_over && options_.offset > 0 && last_output_header_.chunks.empty())
    return SpoolReadResult{kUnknownBranch};
  for (const TakeOver& take_over : take_overs_) {
    if (take_over.get_term() > options_.consumer_term && take_over.content_offset < options_.offset)
      return SpoolReadResult{.state = kUnknownBranch, .resume_offset = take_over.content_offset};
  }
  return std::nullopt;
}

SpoolReadResult SpoolReader::handle_gap() {
  if (cursor_) mark_segment_read();
  cursor_.reset();
  const uint64_t next_offset = find_earliest_offset(*files_, offset_ + 1);
  if (options_.start == SpoolStart::kOffset) return {.state = SpoolReadState::kTrimmed, .resume_offset = next_offset};
  first_offset_ = offset_ = next_offset;
  return read_frames().value_or(SpoolReadResult{});
}

std::optional<SpoolReadResult> SpoolReader::find_interruption(const StoredTransfer& current) {
  const Announcement& announcement = current.announcement.value;
  if (announcement.transfer.id != files_->get_transfer_id() || announcement.phase == TransferPhase::kCancelled) {
    if (cursor_) mark_segment_read();
    cursor_.reset();
    return build_final_result(SpoolReadState::kReplaced);
  }
  if (!current.notice || !current.notice->value.reason) return std::nullopt;
  return SpoolReadResult{.state = SpoolReadState::kEjected, .ejection_reason = current.notice->value.reason};
}

std::optional<StoredTransfer> SpoolReader::load_current_transfer() const {
  // Also keeps TransferRecords from creating directories before the receiver has.
  if (!file_system_.get_status(spool_directory_)) return std::nullopt;
  return TransferRecords(file_system_, data_directory_).load_transfer(TransferKind::kStream, name_);
}

std::optional<SpoolReadResult> SpoolReader::read_frames() try {
  if (check_branch() || (!cursor_ && !seek_segment())) return std::nullopt;
  while (!has_ended_) {
    const std::optional<FrameHeader> header = cursor_->read_header();
    if (!header && enter_next_segment()) continue;
    if (!header) return std::nullopt;
    // The receiver stores a take-over before the first frame of its run.
    if (header->run_id != last_header_.run_id || header->kind == FrameKind::kTrailer)
      load_take_overs(load_current_transfer());
    last_header_ = *header;
    if (check_branch()) return std::nullopt;
    const uint64_t unread_size = Range{offset_, header->get_content_end()}.size();
    const bool is_trailer = header->kind == FrameKind::kTrailer;
    if ((unread_size > 0 || is_trailer) && !load_frame(*header)) return std::nullopt;
    checksum_ = compute_chained_checksum(*header);
    cursor_->advance_past(*header);
    has_ended_ = is_trailer;
    offset_ += unread_size;
    if (unread_size == 0) continue;
    options_.start = SpoolStart::kOffset;
    last_output_header_ = *header;
    return SpoolReadResult{SpoolReadState::kData, ByteView(frame_).last(unread_size)};
  }
  return get_end_result();
} catch (const IoError& error) {
  if (error.error_number != EIO) throw;
  return std::nullopt;  // A bad sector is repaired like any other damage.
}

std::optional<SegmentCursor> SpoolReader::open_segment(LogPosition begin) {
  std::optional<SegmentCursor> cursor = SegmentCursor::open(*files_, begin, begin);
  is_segment_being_trimmed_ = cursor && (!cursor->lock_segment() || cursor->is_unlinked(*files_));
  if (is_segment_being_trimmed_) cursor.reset();
  return cursor;
}

bool SpoolReader::load_frame(const FrameHeader& header) {
  return (!checksum_ || header.previous_checksum == checksum_) && cursor_->read_frame(header, frame_);
}

bool SpoolReader::seek_segment() {
  checksum_.reset();
  is_segment_being_trimmed_ = false;
  const std::optional<LogPosition> selected = mark_preceding_segments();
  cursor_ = selected ? open_segment(*selected) : std::nullopt;
  return cursor_.has_value();
}

std::optional<LogPosition> SpoolReader::mark_preceding_segments() {
  // A segment that ends exactly at offset_ is preferred to the next one: an earlier reader may have stopped there
  // without marking it.
  std::optional<LogPosition> selected;
  const SpoolCheckpoint checkpoint = files_->load_checkpoint();
  for (const LogPosition segment : files_->list_segments()) {
    if (!checkpoint.retains(segment) || segment.content_offset > offset_) continue;
    const bool follows_detached = selected && *selected < checkpoint.retained_begin;
    const Offset previous_end = follows_detached ? files_->find_segment_end(*selected) : segment.log_offset;
    const bool was_output = previous_end == segment.log_offset && segment.content_offset > first_offset_;
    if ((was_output || options_.marks_skipped_as_read) && (selected || segment > checkpoint.retained_begin)) {
      create_mark(files_->get_read_mark_path(previous_end));
    }
    if (segment.content_offset < offset_ || !selected || previous_end != segment.log_offset) selected = segment;
  }
  return selected;
}

bool SpoolReader::enter_next_segment() {
  const LogPosition position = cursor_->get_position();
  if (position == cursor_->get_begin()) return false;
  std::optional<SegmentCursor> next = open_segment(position);
  if (!next) return false;
  mark_segment_read(/*is_last=*/false);
  cursor_ = std::move(next);
  return true;
}

SpoolReadResult SpoolReader::get_end_result() {
  const LogPosition end = cursor_->get_position();
  if (offset_ > end.content_offset) {
    throw Error(fmt::format("offset {} is beyond the end of stream {:?} at {}", offset_, name_, end.content_offset));
  }
  mark_segment_read();
  return build_final_result(SpoolReadState::kEnded);
}

// A take-over keeps all released frames, but may have abandoned the later ones, including a trailer.
SpoolReadResult SpoolReader::build_final_result(SpoolReadState state) const {
  if (!may_lack_take_over_) return {state};
  return {.state = SpoolReadState::kMissedTakeOver, .resume_offset = find_released_offset(*files_)};
}

void SpoolReader::mark_segment_read(bool is_last) {
  if (options_.wait_until_consumed && !options_.wait_until_consumed(is_last)) return;
  // The marks of the earlier segments may have been lost together with this one.
  if (cursor_->is_unlinked(*files_)) mark_preceding_segments();
  const LogPosition end = cursor_->get_position();
  const bool was_skipped = end.content_offset < first_offset_ && !options_.marks_skipped_as_read;
  // A segment that was fetched again after damage is another file, but has been read.
  const bool is_retained = file_system_.get_status(files_->get_segment_path(cursor_->get_begin())).has_value();
  if (!was_skipped && is_retained) create_mark(files_->get_read_mark_path(end.log_offset));
}

void SpoolReader::create_mark(const Path& path) {
  pending_marks_.insert(path);
  create_pending_marks();
}

void SpoolReader::create_pending_marks() {
  try {
    for (auto path = pending_marks_.begin(); path != pending_marks_.end(); path = pending_marks_.erase(path)) {
      if (file_system_.get_status(*path)) continue;
      file_system_.open_file(*path, OpenMode::kWrite);
      file_system_.sync_directory(path->parent_path());
    }
  } catch (const Error&) {
    // A reader on a full or read-only file system still gets the data, which counts as unread until a retry succeeds.
  }
}

}  // namespace treecast
