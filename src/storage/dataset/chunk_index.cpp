#include "storage/dataset/chunk_index.h"

#include <utility>

#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/frame_file.h"

namespace treecast {

ChunkIndex::ChunkIndex(FileSystem& file_system, const std::vector<BaseVersion>& versions) {
  for (const BaseVersion& version : versions) {
    try {
      add_version(file_system, version);
    } catch (const Error&) {
      // Its chunks are fetched.
    }
  }
}

void ChunkIndex::add_version(FileSystem& file_system, const BaseVersion& version) {
  const std::shared_ptr<File> file =
      file_system.open_file(DatasetLayout::get_frame_file_path(version.log_directory), OpenMode::kRead);
  const size_t log_index = locator_.add_log(file);
  std::optional<ContentTree>& tree = trees_.emplace_back();
  Bytes encoded_manifest;
  scan_frame_file(*file, [&](const FrameHeader& header, ByteView bytes) {
    if (header.kind == FrameKind::kContent && tree) {
      locator_.add_frame(log_index, FrameLocation(header).get_file_range().begin, header);
    }
    if (header.kind != FrameKind::kManifest) return;
    encoded_manifest.insert(encoded_manifest.end(), bytes.begin() + header.get_header_size(), bytes.end());
    if (auto manifest = header.is_section_end ? decode_manifest(encoded_manifest) : std::nullopt) {
      tree.emplace(file_system, version.content_directory, std::make_shared<Manifest>(std::move(*manifest)));
    }
  });
}

void ChunkIndex::read(ChunkLocation location, MutableByteView output) const {
  trees_[location.log_index]->read(location.content_offset, output, OpenMode::kReadUncached);
}

OwnChunkIndex::OwnChunkIndex(std::shared_ptr<File> frame_file) : frame_file_(std::move(frame_file)) {
  locator_.add_log(frame_file_);
}

ChunkLocations OwnChunkIndex::locate_chunks(const FrameHeader& header) {
  const std::lock_guard lock(mutex_);
  const uint64_t end_position = FrameLocation(header).get_file_range().begin;
  const auto add_frame = [this](const FrameHeader& stored, ByteView) {
    if (stored.kind == FrameKind::kContent) locator_.add_frame(0, FrameLocation(stored).get_file_range().begin, stored);
  };
  if (end_position > indexed_size_)
    scan_frame_file(*frame_file_, add_frame, {std::exchange(indexed_size_, end_position), end_position});
  return locator_.locate_chunks(header, end_position);
}

}  // namespace treecast
