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

}  // namespace treecast
