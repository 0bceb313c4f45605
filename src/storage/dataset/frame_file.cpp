#include "storage/dataset/frame_file.h"

#include "storage/fs/io_error.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr uint64_t kScanStepSize = 2 * kMiB;

/// Unreadable bytes are damage like any other, and appear as zeros.
void read_or_clear(File& file, Range range, Bytes& buffer) {
  try {
    buffer.resize(range.size());
    buffer.resize(file.read(range.begin, buffer));
  } catch (const Error& error) {
    if (is_resource_error(error)) throw;
    buffer.clear();
  }
  buffer.resize(range.size());
}

/// Visits the frame that `bytes` starts with, if there is one. Returns the distance to the next candidate.
size_t visit_frame(ByteView bytes, uint64_t position, const FrameVisitor& visit) {
  const std::optional<FrameHeader> header = decode_frame_header(bytes);
  if (!header) return 1;
  const Range file_range = FrameLocation(*header).get_file_range();
  if (file_range.begin != position || file_range.size() > bytes.size()) return 1;
  visit(*header, bytes.first(file_range.size()));
  // A content header with a damaged kind claims a payload in this file, where in fact the next headers are.
  return header->get_header_size();
}

}  // namespace

FrameLocation::FrameLocation(const FrameHeader& header)
    : log_range{header.log_offset, header.get_log_end()},
      content_begin(header.kind == FrameKind::kContent ? header.get_payload_offset() : log_range.end),
      content_offset(header.content_offset) {}

void FrameIndex::insert(const FrameLocation& location) {
  for (const FrameLocation& overlapping : find_frames(location.log_range)) locations_.erase(overlapping.log_range.end);
  locations_.emplace(location.log_range.end, location);
}

std::vector<FrameLocation> FrameIndex::find_frames(Range range) const {
  std::vector<FrameLocation> frames;
  for (auto next = locations_.upper_bound(range.begin);
       next != locations_.end() && next->second.log_range.begin < range.end; ++next) {
    frames.push_back(next->second);
  }
  return frames;
}

void scan_frame_file(File& file, const FrameVisitor& visit, Range file_range) {
  Bytes buffer;
  for (Range rest = file_range.intersect({0, file.get_status().size}); !rest.empty();) {
    read_or_clear(file, rest.intersect({0, rest.begin + kScanStepSize + kMaxFrameSize}), buffer);
    size_t scanned_size = 0;
    while (scanned_size < std::min(kScanStepSize, rest.size())) {
      scanned_size += visit_frame(ByteView(buffer).subspan(scanned_size), rest.begin + scanned_size, visit);
    }
    rest.begin += scanned_size;
  }
}

}  // namespace treecast
