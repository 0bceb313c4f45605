#include "storage/replica/damage_scanner.h"

namespace treecast {
namespace {

constexpr uint64_t kScanSize = 64 * kKiB;

/// Returns the first header within `range` that names its own offset.
std::optional<FrameHeader> find_header(const LogWindow& window, Range range) {
  Bytes bytes;
  for (uint64_t scan_size = 1; !range.empty(); range.begin += scan_size, scan_size = kScanSize) {
    bytes.resize(std::min(range.size(), scan_size + kMaxStreamHeaderSize));
    window.read(range.begin, bytes);
    for (size_t index = 0; index < scan_size && index + compute_header_size(1) <= bytes.size(); ++index) {
      if (load_little_endian<Offset>(&bytes[index + kFramePrefixSize]) != range.begin + index) continue;
      if (auto header = decode_frame_header(ByteView(bytes).subspan(index))) return header;
    }
  }
  return std::nullopt;
}

}  // namespace

bool discard_frames_without_headers(LogWindow& window, Range range) {
  const Offset end = std::min({range.end, window.get_resident().get_contiguous_end(range.begin),
                               window.get_stored().get_contiguous_end(range.begin)});
  for (Offset offset = range.begin; offset < end;) {
    const std::optional<FrameHeader> header = find_header(window, {offset, end});
    // The rest may be the start of an intact header.
    if (!header && end - offset < kMaxStreamHeaderSize) break;
    window.discard({offset, header ? header->log_offset : end});
    offset = header ? header->get_log_end() : end;
  }
  return !window.get_received().contains_value(range.begin);
}

}  // namespace treecast
