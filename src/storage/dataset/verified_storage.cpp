#include "storage/dataset/verified_storage.h"

#include <algorithm>

#include "base/codec.h"
#include "crypto/sha256.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// A reflinked file that was changed in a few ranges still shares its other segments.
constexpr uint64_t kSegmentSize = 16 * kMiB;

StorageSegment::Fingerprint compute_fingerprint(ByteView input) {
  const Digest digest = compute_sha256(input);
  return {load_little_endian<uint64_t>(digest.data()), load_little_endian<uint64_t>(&digest[sizeof(uint64_t)])};
}

/// Returns nothing if no other file shares the storage of `content_range`.
Bytes describe_storage(const ContentTree& tree, Range content_range) try {
  const std::vector<FileExtent> extents = tree.find_extents(content_range);
  const std::optional<FileStatus> status = extents.size() == 1 ? tree.get_status(extents[0].entry_index) : std::nullopt;
  if (!status || status->type != FileType::kRegular) return {};
  const Range file_range{extents[0].file_offset, extents[0].file_offset + content_range.size()};
  Bytes description;
  if (status->link_count > 1) {
    // The change time tells the inode from a later one with its number.
    Encoder{description}(status->inode, static_cast<uint64_t>(status->change_time_ns));
  } else if (status->size >= file_range.end) {
    description = tree.get_file_system()
                      .open_file(tree.get_path(extents[0].entry_index), OpenMode::kRead)
                      ->describe_shared_extents(file_range);
  }
  if (!description.empty()) Encoder{description}(file_range.begin, status->link_count > 1);
  return description;
} catch (const IoError&) {
  return {};  // The re-hash reports the file.
}

}  // namespace

void SegmentBuilder::add_frame(const Manifest& manifest, const FrameHeader& header) {
  for (const Chunk& chunk : header.chunks) {
    const uint64_t offset = content_range_.end;
    if (offset >= segment_end_ && offset < manifest.get_content_size()) {
      finish_segment();
      const ManifestEntry& entry = manifest.entries[manifest.find_entry_index(offset)];
      segment_end_ =
          std::min(entry.get_content_end(), offset - (offset - entry.content_offset) % kSegmentSize + kSegmentSize);
    }
    Encoder{encoded_chunks_}(chunk);
    content_range_.end += chunk.size;
  }
}

void SegmentBuilder::finish_segment() {
  if (!content_range_.empty()) segments_.push_back({content_range_, compute_fingerprint(encoded_chunks_)});
  content_range_.begin = content_range_.end;
  encoded_chunks_.clear();
}

std::vector<StorageSegment> SegmentBuilder::finish(const ContentTree& tree) {
  finish_segment();
  tree.get_file_system().run_concurrently(segments_.size(), [&](size_t index) {
    StorageSegment& segment = segments_[index];
    Bytes input = describe_storage(tree, segment.content_range);
    if (input.empty()) segment.content_range = {};
    Encoder{input}(Fixed{segment.fingerprint[0]}, Fixed{segment.fingerprint[1]});
    segment.fingerprint = compute_fingerprint(input);
  });
  std::erase_if(segments_, [](const StorageSegment& segment) { return segment.content_range.empty(); });
  return std::move(segments_);
}

void VerifiedStorage::add_segments(std::span<const StorageSegment> segments) {
  for (const StorageSegment& segment : segments) fingerprints_.push_back(segment.fingerprint);
  std::ranges::sort(fingerprints_);
  fingerprints_.erase(std::unique(fingerprints_.begin(), fingerprints_.end()), fingerprints_.end());
}

RangeSet VerifiedStorage::find_verified_ranges(std::span<const StorageSegment> segments) const {
  RangeSet ranges;
  for (const StorageSegment& segment : segments) {
    if (std::ranges::binary_search(fingerprints_, segment.fingerprint)) ranges.insert(segment.content_range);
  }
  return ranges;
}

}  // namespace treecast
