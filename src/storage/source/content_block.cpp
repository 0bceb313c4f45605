#include "storage/source/content_block.h"

#include "crypto/sha256.h"
#include "storage/source/chunker.h"

namespace treecast {
namespace {

uint64_t find_file_end(const Manifest& manifest, uint64_t content_offset) {
  return manifest.entries[manifest.find_entry_index(content_offset)].get_content_end();
}

}  // namespace

void ContentBlock::read_chunks(ContentReader reader) {
  const uint64_t max_end = range_.end + compute_max_chunk_size(average_chunk_size_);
  bytes_.resize(std::min(max_end, find_file_end(manifest_, range_.end - 1)) - range_.begin);
  reader.read(range_.begin, bytes_);
  for (chunk_range_ = {range_.begin, range_.begin}; chunk_range_.end < range_.end;) {
    chunk_range_.end += chunks_.emplace_back(cut_chunk(chunk_range_.end)).size;
  }
  hash_chunks(slice_buffer(chunk_range_), chunks_);
  hash_contained_files();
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
  hash_chunks(slice_buffer(replaced), chunks);
  const bool keeps_chunks = replaced.end < range_.end;
  if (keeps_chunks) chunks.insert(chunks.end(), kept_chunk, chunks_.end());
  chunk_range_ = {content_offset, keeps_chunks ? chunk_range_.end : replaced.end};
  chunks_ = std::move(chunks);
}

ByteView ContentBlock::get_bytes(Range content) const {
  const Range overlap = content.intersect(chunk_range_);
  return overlap.empty() ? ByteView() : slice_buffer(overlap);
}

Chunk ContentBlock::cut_chunk(uint64_t content_offset) const {
  const uint64_t end = std::min(find_file_end(manifest_, content_offset), range_.begin + bytes_.size());
  const size_t size = find_chunk_size(slice_buffer({content_offset, end}), average_chunk_size_);
  return {static_cast<uint32_t>(size > 0 ? size : end - content_offset)};
}

void ContentBlock::hash_contained_files() {
  std::vector<size_t> entry_indexes;
  std::vector<ByteView> inputs;
  uint64_t offset = range_.begin;
  for (const Chunk& chunk : chunks_) {
    const size_t entry_index = manifest_.find_entry_index(offset);
    const ManifestEntry& entry = manifest_.entries[entry_index];
    const bool starts_contained_file = entry.content_offset == offset && entry.get_content_end() <= range_.end;
    if (starts_contained_file && entry.size == chunk.size) {
      file_digests_.push_back({entry_index, chunk.digest});
    } else if (starts_contained_file) {
      entry_indexes.push_back(entry_index);
      inputs.push_back(slice_buffer({offset, entry.get_content_end()}));
    }
    offset += chunk.size;
  }
  const std::vector<Digest> digests = compute_sha256_batch(inputs);
  for (size_t index = 0; index < digests.size(); ++index)
    file_digests_.push_back({entry_indexes[index], digests[index]});
}

}  // namespace treecast
