#include "storage/stream/spool.h"

#include <utility>

#include "base/buffer_pool.h"
#include "base/check.h"
#include "storage/fs/io_error.h"
#include "storage/fs/pieces.h"
#include "storage/log/trailer.h"
#include "storage/stream/segment_cursor.h"
#include "storage/stream/unreadable_segments.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr uint64_t kMaxSegmentSize = 64 * kMiB;
constexpr uint64_t kMinSegmentCount = 8;
/// The synced bytes that stay in the page cache for readers and repairs. See journal/stream-spool.md.
constexpr uint64_t kCachedSize = 32 * kMiB;
constexpr uint64_t kMinEvictionSize = 2 * kMiB;
constexpr uint64_t kAlignedBufferSize = 2 * kHugePageSize;

/// True for one offset in 2,048. Ending segments there bounds the frames that a seek or a restart visits when frames
/// are small, and, unlike a counter, gives the same segments when frames are written again after a crash.
bool is_forced_boundary(Offset offset) { return (offset * 0x9e3779b97f4a7c15) >> 53 == 0; }

}  // namespace

void write_uncached(File& file, uint64_t offset, std::span<const ByteView> pieces) {
  file.write_uncached(offset, pieces, allocate_buffer(kAlignedBufferSize).bytes);
}

Spool::Spool(SpoolFiles files, Offset log_begin, Verifier verifier, uint64_t capacity, bool has_durable_synced_end)
    : files_(std::move(files)),
      file_system_(files_.get_file_system()),
      log_begin_(log_begin),
      verifier_(std::move(verifier)),
      segment_size_(std::clamp<uint64_t>(capacity / kMinSegmentCount, 1, kMaxSegmentSize)),
      has_durable_synced_end_(has_durable_synced_end) {}

void Spool::recover() {
  SpoolCheckpoint checkpoint = files_.load_checkpoint();
  checkpoint.retained_begin = std::max(checkpoint.retained_begin, LogPosition{log_begin_, 0});
  checkpoint.synced_end = std::max(checkpoint.synced_end, LogPosition{log_begin_, 0});
  file_system_.sync_directory(files_.get_directory());
  std::deque<LogPosition> segments;
  for (const LogPosition segment : files_.list_segments()) {
    if (segment >= checkpoint.retained_begin) {
      segments.push_back(segment);
    } else if (segment.log_offset >= log_begin_ && !checkpoint.retains(segment)) {
      file_system_.remove(files_.get_segment_path(segment));
    }
  }
  {
    const std::lock_guard lock(mutex_);
    checkpoint_ = checkpoint;
    segments_ = std::move(segments);
  }
  open_file_.reset();
  evict_unsynced_segments();
  // Eviction is only advice, so the frames that remain are also written again.
  const LogPosition end = verify_frames(checkpoint.synced_end, [this](const FrameHeader& header, ByteView frame) {
    write_pieces(header.log_offset, {&frame, 1}, WriteMode::kCached);
  });
  truncate(end.log_offset);
  sync(end);
  if (has_durable_synced_end_) file_system_.sync_directory(files_.get_directory());
  if (checkpoint.is_rebuilt) files_.save_checkpoint(get_checkpoint());
}

// After a failed write-back, the page cache holds frames that the disk lacks. On ext4, writing and syncing those pages
// again succeeds without making them durable.
void Spool::evict_unsynced_segments() const {
  const LogPosition first_segment = find_segment(get_checkpoint().synced_end.log_offset).first;
  for (const LogPosition segment : files_.list_segments()) {
    if (segment >= first_segment) file_system_.evict_cached_files(files_.get_segment_path(segment));
  }
}

LogPosition Spool::verify_frames(LogPosition position, const FrameVisitor& visit, Offset end) const {
  std::optional<SegmentCursor> cursor;
  Bytes frame;
  while (position.log_offset < end) {
    const LogPosition segment = find_segment(position.log_offset).first;
    if (!cursor || cursor->get_begin() != segment) cursor = SegmentCursor::open(files_, segment, position);
    const std::optional<FrameHeader> header = cursor ? cursor->read_header() : std::nullopt;
    if (!header || !cursor->read_frame(*header, frame)) return position;
    if (!verify_frame_header(frame, files_.get_transfer_id(), position.log_offset, verifier_)) return position;
    visit(*header, frame);
    cursor->advance_past(*header);
    position = cursor->get_position();
  }
  return position;
}

LogPosition Spool::find_position(Offset offset) const {
  const SpoolCheckpoint checkpoint = get_checkpoint();
  if (offset <= checkpoint.retained_begin.log_offset) return checkpoint.retained_begin;
  if (offset >= checkpoint.synced_end.log_offset) return checkpoint.synced_end;
  const LogPosition segment = find_segment(offset).first;
  std::optional<SegmentCursor> cursor = SegmentCursor::open(files_, segment, segment);
  if (cursor) cursor->advance_to(offset);
  return cursor ? cursor->get_position() : segment;
}

std::optional<FrameHeader> Spool::find_last_frame() const {
  const LogPosition begin = get_checkpoint().retained_begin;
  std::optional<FrameHeader> last_header = find_last_header(files_, begin);
  // A damaged header may have a wrong size.
  const auto get_search_begin = [&](const FrameHeader& header) {
    return header.get_log_end() == end_ ? end_ : header.log_offset + 1;
  };
  Bytes bytes;
  for (Offset offset = last_header ? get_search_begin(*last_header) : begin.log_offset; offset < end_;) {
    bytes.assign(std::min<uint64_t>(2 * kMaxFrameSize, end_ - offset), 0);
    read(offset, bytes);
    const std::optional<FrameHeader> header = find_intact_header(bytes, files_.get_transfer_id(), offset, verifier_);
    offset += kMaxFrameSize;
    if (!header) continue;
    auto cursor = SegmentCursor::open(files_, find_segment(header->log_offset).first, get_end_position(*header));
    last_header = (cursor ? cursor->advance_to(kMaxOffset) : std::nullopt).value_or(*header);
    offset = get_search_begin(*last_header);
  }
  return last_header;
}

Range Spool::verify_segment(Offset offset, LogPosition min_begin) const {
  const auto [segment, end] = find_segment(offset);
  const LogPosition begin = std::max(segment, min_begin);
  const auto ignore_frame = [](const FrameHeader&, ByteView) {};
  return {begin.log_offset, verify_frames(begin, ignore_frame, end).log_offset};
}

std::optional<Digest> Spool::load_checksum(Offset end) const {
  if (end == log_begin_) return Digest{};
  const SpoolCheckpoint checkpoint = get_checkpoint();
  if (end == checkpoint.retained_begin.log_offset) return checkpoint.trimmed_checksum;
  const LogPosition segment = find_segment(end - 1).first;
  std::optional<SegmentCursor> cursor = SegmentCursor::open(files_, segment, segment);
  const std::optional<FrameHeader> last_header = cursor ? cursor->advance_to(end) : std::nullopt;
  if (!last_header || last_header->get_log_end() != end) return std::nullopt;
  std::optional<Digest> checksum;
  const auto compute_checksum = [&](const FrameHeader& header, ByteView) {
    checksum = compute_chained_checksum(header);
  };
  verify_frames(get_begin_position(*last_header), compute_checksum, end);
  return checksum;
}

// The segment's first header has the checksum, whereas load_checksum() reads all headers of the previous segment. A bad
// block must not keep that segment from being trimmed.
std::optional<Digest> Spool::load_checksum_before(LogPosition segment) const try {
  Bytes bytes(compute_header_size(kMaxStreamChunkCount, /*is_chained=*/true));
  read(segment.log_offset, bytes);
  const auto header = verify_frame_header(bytes, files_.get_transfer_id(), segment.log_offset, verifier_);
  return header && header->previous_checksum ? header->previous_checksum : load_checksum(segment.log_offset);
} catch (const IoError& error) {
  if (error.error_number != EIO) throw;
  return std::nullopt;
}

bool Spool::has_live_reader() const {
  if (open_file_ && open_segment_ == segments_.back() && open_file_->has_record_lock()) return true;
  const auto has_reader = [this](LogPosition segment) {
    const std::optional<SegmentCursor> cursor = SegmentCursor::open(files_, segment, segment);
    return cursor && cursor->has_reader();
  };
  return std::any_of(segments_.end() - std::min<ptrdiff_t>(2, std::ssize(segments_)), segments_.end(), has_reader);
}

// Durable, because a sender writes other frames at these offsets next, and the old ones must not reappear.
void Spool::truncate(Offset end) {
  end_ = end;
  while (!segments_.empty() && segments_.back().log_offset > end) {
    remove_segment_keeping_locks(files_, segments_.back());
    file_system_.sync_directory(files_.get_directory());
    const std::lock_guard lock(mutex_);
    segments_.pop_back();
  }
  const LogPosition segment = find_segment(end).first;
  const Path path = files_.get_segment_path(segment);
  if (file_system_.get_status(path).value_or(FileStatus{}).size <= end - segment.log_offset) return;
  const std::unique_ptr<File> file = file_system_.open_file(path, OpenMode::kWrite);
  file->resize(end - segment.log_offset);
  file->sync();
}

bool Spool::needs_segment(LogPosition position) const {
  const Offset offset = position.log_offset;
  if (segments_.empty() || position < segments_.front()) return true;
  return offset >= end_ && position != segments_.back() && is_segment_boundary(segments_.back().log_offset, offset);
}

// Independent of all earlier boundaries, so that AheadFrames can form segments beyond a gap.
bool Spool::is_segment_boundary(Offset earlier_offset, Offset offset) const {
  return earlier_offset / segment_size_ != offset / segment_size_ || is_forced_boundary(offset);
}

void Spool::adopt_segment(const Path& path, LogPosition begin, Offset end) {
  TREECAST_CHECK(begin.log_offset == end_ && needs_segment(begin));
  file_system_.rename(path, files_.get_segment_path(begin));
  prepare_segment(begin);
  end_ = end;
}

void Spool::prepare_segment(LogPosition position) {
  if (!needs_segment(position)) return;
  const bool is_first = segments_.empty() || position < segments_.front();
  file_system_.open_file(files_.get_segment_path(position), OpenMode::kWrite);
  files_.save_checkpoint(get_checkpoint());
  const std::lock_guard lock(mutex_);
  segments_.insert(is_first ? segments_.begin() : segments_.end(), position);
}

void Spool::write(LogPosition position, std::span<const ByteView> pieces, WriteMode mode) {
  const bool is_overwrite = position.log_offset < end_;
  prepare_segment(position);
  write_pieces(position.log_offset, pieces, mode);
  if (!is_overwrite) return;
  // recover() takes valid frames below synced_end for durable, so this one must become durable or invalid.
  try {
    open_file_->sync();
  } catch (const Error&) {
    open_file_->write(position.log_offset - open_segment_.log_offset, Bytes(kFramePrefixSize));
    throw;
  }
}

void Spool::evict_cache() {
  const Offset end = Range{kCachedSize, get_checkpoint().synced_end.log_offset}.size();
  while (evicted_end_ + kMinEvictionSize <= end) {
    const auto [segment, segment_end] = find_segment(evicted_end_);
    evicted_end_ = std::min(end, segment_end);
    const Path path = files_.get_segment_path(segment);
    if (!file_system_.get_status(path)) continue;
    // From the file's start each time, because the kernel keeps a large folio that a range covers only in part.
    file_system_.open_file(path, OpenMode::kRead)->evict_cache(evicted_end_ - segment.log_offset);
  }
}

void Spool::write_pieces(Offset offset, std::span<const ByteView> pieces, WriteMode mode) {
  const LogPosition segment = find_segment(offset).first;
  if (!open_file_ || open_segment_ != segment) {
    open_file_ = file_system_.open_file(files_.get_segment_path(segment), OpenMode::kWrite);
    open_segment_ = segment;
  }
  const uint64_t file_offset = offset - segment.log_offset;
  if (mode == WriteMode::kUncached) {
    write_uncached(*open_file_, file_offset, pieces);
  } else {
    // One write lets the kernel use large folios, and wakes a reader once.
    open_file_->write(file_offset, pieces.size() == 1 ? pieces.front() : join_pieces(pieces).bytes);
  }
  end_ = std::max(end_, offset + count_bytes(pieces));
  const std::lock_guard lock(mutex_);
  if (unsynced_files_.empty() || unsynced_files_.back() != open_file_) unsynced_files_.push_back(open_file_);
}

void Spool::sync(LogPosition end) {
  std::unique_lock lock(mutex_);
  const auto files = std::exchange(unsynced_files_, {});
  end = std::max(end, checkpoint_.synced_end);
  lock.unlock();
  for (const std::shared_ptr<File>& file : files) file->sync();
  files_.save_synced_end(end, get_checkpoint().first_offset);
  if (has_durable_synced_end_) files_.make_synced_end_durable();
  lock.lock();
  checkpoint_.synced_end = end;
}

RangeSet Spool::read(Offset offset, MutableByteView output, OpenMode mode) const {
  RangeSet missing;
  while (!output.empty()) {
    const auto [segment, segment_end] = find_segment(offset);
    const MutableByteView part = output.first(std::min<uint64_t>(output.size(), segment_end - offset));
    const Path path = files_.get_segment_path(segment);
    size_t read_size = 0;
    if (file_system_.get_status(path)) {
      read_size = file_system_.open_file(path, mode)->read(offset - segment.log_offset, part);
    }
    missing.insert({offset + read_size, offset + part.size()});
    offset += part.size();
    output = output.subspan(part.size());
  }
  return missing;
}

void Spool::raise_release_offset(Offset offset) {
  const std::lock_guard lock(mutex_);
  checkpoint_.release_offset = std::max(checkpoint_.release_offset, offset);
}

void Spool::extend_gap(Range lost) {
  const std::lock_guard lock(mutex_);
  checkpoint_.extend_gap(lost);
}

void Spool::trim(Offset offset) {
  std::vector<LogPosition> trimmed_segments;
  while (segments_.size() > 1 && segments_[1].log_offset <= offset) {
    const std::optional<Digest> checksum = load_checksum_before(segments_[1]);
    const std::lock_guard lock(mutex_);
    checkpoint_.trimmed_checksum = checksum;
    trimmed_segments.push_back(segments_.front());
    segments_.pop_front();
    checkpoint_.retained_begin = segments_.front();
  }
  // The checkpoint comes first, so that recovery can tell a trimmed segment from a lost one.
  files_.save_checkpoint(get_checkpoint());
  for (const LogPosition segment : trimmed_segments) file_system_.remove(files_.get_segment_path(segment));
}

void Spool::drop_damaged_tail(LogPosition position) {
  SpoolCheckpoint checkpoint = get_checkpoint();
  checkpoint.synced_end = position;
  files_.remove_synced_end();
  files_.save_checkpoint(checkpoint);
  recover();
}

void Spool::skip_to(const FrameHeader& header, uint64_t gap_begin) {
  SpoolCheckpoint checkpoint = get_checkpoint();
  const LogPosition begin = get_begin_position(header);
  if (begin <= checkpoint.retained_begin) return;
  checkpoint.extend_gap({gap_begin, begin.content_offset});
  if (checkpoint.detached.empty()) checkpoint.detached.begin = checkpoint.retained_begin.log_offset;
  checkpoint.detached.end = begin.log_offset;
  checkpoint.retained_begin = begin;
  checkpoint.synced_end = std::max(checkpoint.synced_end, begin);
  checkpoint.release_offset = std::max(checkpoint.release_offset, begin.log_offset);
  checkpoint.trimmed_checksum = header.previous_checksum;
  checkpoint.first_offset = begin.content_offset;
  checkpoint.first_run_id = header.run_id;
  files_.save_checkpoint(checkpoint);
  recover();
}

SpoolCheckpoint Spool::get_checkpoint() const {
  const std::lock_guard lock(mutex_);
  return checkpoint_;
}

std::pair<LogPosition, Offset> Spool::find_segment(Offset offset) const {
  const std::lock_guard lock(mutex_);
  const auto next = std::partition_point(segments_.begin(), segments_.end(),
                                         [&](LogPosition segment) { return segment.log_offset <= offset; });
  return {next == segments_.begin() ? LogPosition{} : *std::prev(next),
          next == segments_.end() ? kMaxOffset : next->log_offset};
}

}  // namespace treecast
