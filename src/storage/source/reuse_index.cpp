#include "storage/source/reuse_index.h"

#include "storage/log/header_file.h"

namespace treecast {
namespace {

uint64_t get_digest_prefix(const Chunk& chunk) { return load_little_endian<uint64_t>(chunk.digest.data()); }

}  // namespace

ReuseIndex::ReuseIndex(FileSystem& file_system, const std::vector<Path>& header_paths) {
  for (const Path& path : header_paths) {
    if (!file_system.get_status(path)) continue;
    const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kRead);
    uint64_t file_offset = 0;
    while (const std::optional<FrameHeader> header = decode_frame_header(read_header_bytes(*file, file_offset))) {
      for (const Chunk& chunk : header->chunks) digest_prefixes_.push_back(get_digest_prefix(chunk));
      file_offset += header->get_header_size();
    }
  }
  std::sort(digest_prefixes_.begin(), digest_prefixes_.end());
}

RangeSet ReuseIndex::find_reusable(const FrameHeader& header) const {
  RangeSet ranges;
  Offset offset = header.get_payload_offset();
  for (const Chunk& chunk : header.chunks) {
    if (std::binary_search(digest_prefixes_.begin(), digest_prefixes_.end(), get_digest_prefix(chunk))) {
      ranges.insert({offset, offset + chunk.size});
    }
    offset += chunk.size;
  }
  return ranges;
}

}  // namespace treecast
