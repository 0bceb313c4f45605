#include "storage/log/header_file.h"

namespace treecast {

Bytes read_header_bytes(File& file, uint64_t file_offset) {
  Bytes bytes(compute_header_size(1));
  if (file.read(file_offset, bytes) != bytes.size()) return {};
  const size_t header_size = decode_header_size(bytes).value_or(0);
  if (header_size == bytes.size()) return bytes;
  bytes.resize(header_size);
  if (file.read(file_offset, bytes) != bytes.size()) return {};
  return bytes;
}

std::optional<FrameHeader> HeaderScanner::read_next_header() {
  constexpr size_t kReadSize = 256 * kKiB;
  static_assert(kReadSize >= compute_header_size(kMaxFrameChunkCount, true));
  std::optional<FrameHeader> header = decode_frame_header(ByteView(buffer_).subspan(header_.end));
  if (!header) {
    file_offset_ += header_.end;
    header_ = {};
    buffer_.resize(kReadSize);
    buffer_.resize(file_.read(file_offset_, buffer_));
    header = decode_frame_header(buffer_);
  }
  if (header) header_ = {header_.end, header_.end + header->get_header_size()};
  return header;
}

}  // namespace treecast
