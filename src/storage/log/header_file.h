#pragma once

#include "storage/fs/file_system.h"
#include "storage/log/frame.h"

namespace treecast {

/// Returns the encoded header at `file_offset`, unverified, or no bytes if it is incomplete or its prefix is malformed.
Bytes read_header_bytes(File& file, uint64_t file_offset);

/// Reads consecutive headers from a file that holds nothing else, in large reads and constant memory.
class HeaderScanner {
 public:
  explicit HeaderScanner(File& file, uint64_t file_offset = 0) : file_(file), file_offset_(file_offset) {}

  /// Returns the next header, unverified, or nullopt if it is incomplete or malformed.
  std::optional<FrameHeader> read_next_header();
  /// The encoding of the header that was read last, valid until the next call.
  ByteView get_header_bytes() const { return ByteView(buffer_).subspan(header_.begin, header_.size()); }
  /// Where that header starts in the file.
  uint64_t get_header_offset() const { return file_offset_ + header_.begin; }

 private:
  File& file_;
  uint64_t file_offset_;  ///< Of buffer_.
  Bytes buffer_;
  Range header_;  ///< In buffer_.
};

}  // namespace treecast
