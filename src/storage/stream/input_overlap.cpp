#include "storage/stream/input_overlap.h"

#include <fmt/format.h>

#include "storage/stream/segment_cursor.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// Returns the content in `range`, up to the first missing or damaged frame.
Bytes read_content(const Spool& spool, Range range) {
  const std::deque<LogPosition>& segments = spool.get_segments();
  Bytes content;
  Bytes frame;
  for (size_t index = 0; index < segments.size() && segments[index].content_offset <= range.begin; ++index) {
    if (index + 1 < segments.size() && segments[index + 1].content_offset <= range.begin) continue;
    std::optional<SegmentCursor> cursor = SegmentCursor::open(spool.get_files(), segments[index], segments[index]);
    while (cursor && !range.empty()) {
      const std::optional<FrameHeader> header = cursor->read_header();
      if (!header) break;
      cursor->advance_past(*header);
      if (header->get_content_end() <= range.begin) continue;
      if (!cursor->read_frame(*header, frame)) return content;
      const ByteView rest = ByteView(frame).last(header->get_content_end() - range.begin);
      const ByteView part = rest.first(std::min<uint64_t>(rest.size(), range.size()));
      content.insert(content.end(), part.begin(), part.end());
      range.begin += part.size();
    }
  }
  return content;
}

}  // namespace

void verify_input_overlap(const Spool& spool, uint64_t content_offset, ByteView input) {
  const Bytes content = read_content(spool, {content_offset, content_offset + input.size()});
  if (content.size() < input.size()) {
    throw Error(fmt::format("the spool in {:?} is damaged at offset {}", spool.get_files().get_directory().string(),
                            content_offset + content.size()));
  }
  const auto difference = std::mismatch(content.begin(), content.end(), input.begin()).first;
  if (difference == content.end()) return;
  throw Error(fmt::format("the input differs from the spooled stream at offset {}; check --input-offset",
                          content_offset + static_cast<uint64_t>(difference - content.begin())));
}

}  // namespace treecast
