#include "storage/dataset/chunk_index.h"

#include "storage/dataset/frame_file.h"

namespace treecast {
namespace {

/// 64 MiB of RAM, or 128 GiB of distinct content in chunks of 32 KiB. Further chunks are fetched instead of reused.
constexpr size_t kMaxEntryCount = 4 * 1024 * 1024;

uint64_t get_key(const Digest& digest) { return load_little_endian<uint64_t>(digest.data()); }

}  // namespace

ChunkIndex::ChunkIndex(FileSystem& file_system, const std::vector<BaseVersion>& versions) {
  for (const BaseVersion& version : versions) {
    const size_t entry_count = entries_.size();
    try {
      add_version(file_system, version);
    } catch (const Error&) {
      entries_.resize(entry_count);
    }
  }
}

void ChunkIndex::add_version(FileSystem& file_system, const BaseVersion& version) {
  const std::unique_ptr<File> file = file_system.open_file(version.frame_file, OpenMode::kRead);
  const size_t sorted_count = entries_.size();
  Bytes encoded_manifest;
  scan_frame_file(*file, [&](const FrameHeader& header, ByteView bytes) {
    if (header.kind == FrameKind::kManifest) {
      encoded_manifest.insert(encoded_manifest.end(), bytes.begin() + header.get_header_size(), bytes.end());
    }
    if (header.kind != FrameKind::kContent) return;
    Location location = trees_.size() * kMaxContentSize + header.content_offset;
    for (const Chunk& chunk : header.chunks) {
      const uint64_t key = get_key(chunk.digest);
      if (entries_.size() < kMaxEntryCount && !find_key({entries_.data(), sorted_count}, key)) {
        entries_.push_back({key, location});
      }
      location += chunk.size;
    }
  });
  std::optional<Manifest> manifest = decode_manifest(encoded_manifest);
  if (!manifest) throw Error("the manifest in " + version.frame_file.string() + " is damaged");
  trees_.emplace_back(file_system, version.content_directory, std::make_shared<Manifest>(std::move(*manifest)));
  std::sort(entries_.begin() + sorted_count, entries_.end());
  std::inplace_merge(entries_.begin(), entries_.begin() + sorted_count, entries_.end());
}

std::optional<ChunkBase::Location> ChunkIndex::find_key(std::span<const Entry> entries, uint64_t key) {
  const auto entry = std::lower_bound(entries.begin(), entries.end(), Entry{key, 0});
  return entry != entries.end() && entry->key == key ? std::optional(entry->location) : std::nullopt;
}

std::optional<ChunkBase::Location> ChunkIndex::find_chunk(const Digest& digest) const {
  return find_key(entries_, get_key(digest));
}

void ChunkIndex::read(Location location, MutableByteView output) const {
  const size_t tree_index = location / kMaxContentSize;
  if (tree_index < trees_.size()) trees_[tree_index].read(location % kMaxContentSize, output, OpenMode::kReadUncached);
}

}  // namespace treecast
