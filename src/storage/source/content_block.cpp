#include "storage/source/content_block.h"

#include "crypto/sha256.h"
#include "storage/source/chunker.h"

namespace treecast {
namespace {

uint64_t find_file_end(const Manifest& manifest, uint64_t content_offset) {
  return manifest.entries[manifest.find_entry_index(content_offset)].get_content_end();
}

}  // namespace

std::vector<EntryDigest> hash_contained_files(const Manifest& manifest, const ContentPiece& piece,
                                              std::span<const Chunk> chunks) {
  std::vector<EntryDigest> results;
  if (piece.content.empty()) return results;
  std::vector<size_t> hashed_indexes;
  std::vector<ByteView> inputs;
  uint64_t chunk_offset = piece.content.begin;
  for (size_t index = manifest.find_entry_index(piece.content.begin); index < manifest.entries.size(); ++index) {
    const ManifestEntry& entry = manifest.entries[index];
    if (entry.get_content_end() > piece.content.end) break;
    if (entry.size == 0 || entry.content_offset < piece.content.begin) continue;
    for (; !chunks.empty() && chunk_offset < entry.content_offset; chunks = chunks.subspan(1))
      chunk_offset += chunks.front().size;
    if (!chunks.empty() && chunks.front().size == entry.size) {
      results.push_back({index, chunks.front().digest});
    } else {
      hashed_indexes.push_back(index);
      inputs.push_back(piece.memory.bytes.subspan(entry.content_offset - piece.content.begin, entry.size));
    }
  }
  const std::vector<Digest> digests = compute_sha256_batch(inputs);
  for (size_t index = 0; index < digests.size(); ++index) results.push_back({hashed_indexes[index], digests[index]});
  return results;
}

void ContentBlock::read_chunks(ContentReader reader) {
  const uint64_t max_end = range_.end + compute_max_chunk_size(average_chunk_size_);
  const Range content{range_.begin, std::min(max_end, find_file_end(manifest_, range_.end - 1))};
  const Buffer buffer = allocate_buffer(content.size());
  reader.read(content.begin, buffer.bytes);
  piece_ = {content, buffer.share()};
  for (chunk_range_ = {range_.begin, range_.begin}; chunk_range_.end < range_.end;) {
    chunk_range_.end += chunks_.emplace_back(cut_chunk(chunk_range_.end)).size;
  }
  hash_chunks(get_bytes(chunk_range_), chunks_);
}

void ContentBlock::align_chunks(uint64_t content_offset) {
  std::vector<Chunk> chunks;
  Range replaced{content_offset, content_offset};
  auto kept_chunk = chunks_.begin();
  for (uint64_t kept_offset = range_.begin; replaced.end < range_.end;) {
    while (kept_offset < replaced.end) kept_offset += (kept_chunk++)->size;
    if (kept_offset == replaced.end) break;
    replaced.end += chunks.emplace_back(cut_chunk(replaced.end)).size;
  }
  hash_chunks(get_bytes(replaced), chunks);
  const bool keeps_chunks = replaced.end < range_.end;
  if (keeps_chunks) chunks.insert(chunks.end(), kept_chunk, chunks_.end());
  chunk_range_ = {content_offset, keeps_chunks ? chunk_range_.end : replaced.end};
  chunks_ = std::move(chunks);
}

Chunk ContentBlock::cut_chunk(uint64_t content_offset) const {
  const uint64_t end = std::min(find_file_end(manifest_, content_offset), piece_.content.end);
  const size_t size = find_chunk_size(get_bytes({content_offset, end}), average_chunk_size_);
  return {static_cast<uint32_t>(size > 0 ? size : end - content_offset)};
}

}  // namespace treecast
