#include "storage/stream/segment_cursor.h"

#include <tuple>

#include "storage/log/header_file.h"
#include "treecast/error.h"

namespace treecast {

std::optional<SegmentCursor> SegmentCursor::open(const SpoolFiles& files, LogPosition begin, LogPosition position) {
  FileSystem& file_system = files.get_file_system();
  const Path path = files.get_segment_path(begin);
  if (!file_system.get_status(path)) return std::nullopt;
  SegmentCursor cursor;
  try {
    cursor.file_ = file_system.open_file(path, OpenMode::kRead);
  } catch (const Error&) {
    if (file_system.get_status(path)) throw;
    return std::nullopt;  // The receiver trimmed it in between.
  }
  cursor.begin_ = begin;
  cursor.position_ = position;
  return cursor;
}

std::optional<FrameHeader> SegmentCursor::read_header() const {
  auto header = decode_frame_header(read_header_bytes(*file_, position_.log_offset - begin_.log_offset));
  if (header && get_begin_position(*header) != position_) return std::nullopt;
  // The only frame without content is the trailer, which ends its section.
  if (header && header->kind != FrameKind::kContent && !header->is_section_end) {
    return std::nullopt;
  }
  return header;
}

bool SegmentCursor::read_frame(const FrameHeader& header, Bytes& frame) const {
  frame.resize(header.get_log_end() - header.log_offset);
  return file_->read(header.log_offset - begin_.log_offset, frame) == frame.size() &&
         verify_frame_payload(header, ByteView(frame).subspan(header.get_header_size()));
}

std::optional<FrameHeader> SegmentCursor::advance_to(Offset end) {
  std::optional<FrameHeader> last_header;
  while (position_.log_offset < end) {
    std::optional<FrameHeader> header = read_header();
    if (!header) break;
    advance_past(*header);
    last_header = std::move(header);
  }
  return last_header;
}

bool SegmentCursor::lock_segment() const {
  std::ignore = file_->try_lock_record(LockMode::kShared);
  return file_->try_lock(LockMode::kShared);
}

bool SegmentCursor::is_unlinked(const SpoolFiles& files) const {
  const std::optional<FileStatus> status = files.get_file_system().get_status(files.get_segment_path(begin_));
  return !status || status->inode != file_->get_status().inode;
}

std::optional<FrameHeader> find_last_header(const SpoolFiles& files, LogPosition begin) {
  for (std::vector<LogPosition> segments = files.list_segments(); !segments.empty() && segments.back() >= begin;
       segments.pop_back()) {
    std::optional<SegmentCursor> cursor = SegmentCursor::open(files, segments.back(), segments.back());
    if (auto header = cursor ? cursor->advance_to(kMaxOffset) : std::nullopt) return header;
  }
  return std::nullopt;
}

std::optional<FrameHeader> find_header_before(const SpoolFiles& files, Offset end) {
  std::vector<LogPosition> segments = files.list_segments();
  std::erase_if(segments, [&](LogPosition segment) { return segment.log_offset >= end; });
  auto cursor = segments.empty() ? std::nullopt : SegmentCursor::open(files, segments.back(), segments.back());
  const std::optional<FrameHeader> header = cursor ? cursor->advance_to(end) : std::nullopt;
  return header && header->get_log_end() >= end ? header : std::nullopt;
}

}  // namespace treecast
