#include "storage/source/content_reader.h"

#include "storage/source/chunker.h"

namespace treecast {

void ContentReader::read(uint64_t content_offset, MutableByteView output) {
  while (!output.empty()) {
    const size_t entry_index = tree_.manifest.find_entry_index(content_offset);
    if (!file_ || entry_index != entry_index_) {
      file_ = file_system_.open_file(tree_.get_path(entry_index), OpenMode::kRead);
      entry_index_ = entry_index;
    }
    const ManifestEntry& entry = tree_.manifest.entries[entry_index];
    const size_t size = std::min<uint64_t>(output.size(), entry.get_content_end() - content_offset);
    if (file_->read(content_offset - entry.content_offset, output.first(size)) != size) {
      throw SourceChangedError(tree_.get_path(entry_index));
    }
    tree_.check_unchanged(entry_index, file_->get_status());
    content_offset += size;
    output = output.subspan(size);
  }
}

std::vector<Chunk> ContentReader::read_chunks(uint64_t content_offset, size_t average_chunk_size,
                                              MutableByteView buffer) {
  const Manifest& manifest = tree_.manifest;
  std::vector<Chunk> chunks;
  size_t pending_size = 0;  // Bytes of one file at the start of `buffer` that are read and not yet in a chunk.
  while (!buffer.empty() && content_offset < manifest.get_content_size() && chunks.size() < kMaxFrameChunkCount) {
    const uint64_t remaining_file_size =
        manifest.entries[manifest.find_entry_index(content_offset)].get_content_end() - content_offset;
    if (pending_size == 0) {
      pending_size = std::min<uint64_t>(buffer.size(), remaining_file_size);
      read(content_offset, buffer.first(pending_size));
    }
    size_t chunk_size = find_chunk_size(buffer.first(pending_size), average_chunk_size);
    if (chunk_size == 0 && pending_size < remaining_file_size) break;
    if (chunk_size == 0) chunk_size = pending_size;
    chunks.push_back({static_cast<uint32_t>(chunk_size)});
    content_offset += chunk_size;
    pending_size -= chunk_size;
    buffer = buffer.subspan(chunk_size);
  }
  return chunks;
}

}  // namespace treecast
