#include "storage/dataset/chunk_index.h"

#include <utility>

#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/frame_file.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

/// Precedes ChunkLocator::encode_table() in the body of the stored record.
struct IndexHeader {
  static constexpr size_t kSize = 3 * sizeof(uint64_t);

  uint64_t frame_file_size = 0;  ///< With the time, tells whether the frame file has been repaired since.
  uint64_t frame_file_time_ns = 0;
  uint64_t manifest_end = 0;  ///< In the frame file.

  void visit_fields(auto& visit) { visit(Fixed{frame_file_size}, Fixed{frame_file_time_ns}, Fixed{manifest_end}); }
};

}  // namespace

/// The chunks of one version. See journal/many-files.md.
class ChunkIndex::VersionIndex {
 public:
  VersionIndex(FileSystem& file_system, const BaseVersion& version, uint64_t min_stored_frame_file_size)
      : file_system_(file_system),
        content_directory_(version.content_directory),
        path_(version.log_directory / "chunk-index"),
        frame_file_(file_system.open_file(DatasetLayout::get_frame_file_path(version.log_directory), OpenMode::kRead)) {
    const FileStatus status = frame_file_->get_status();
    header_ = {status.size, static_cast<uint64_t>(status.modification_time_ns)};
    locator_.add_log(frame_file_);
    const bool is_stored = status.size >= min_stored_frame_file_size;
    if (is_stored && try_open_stored_index()) return;
    scan_frame_file(*frame_file_, [this](const FrameHeader& header, ByteView) {
      const Range file_range = FrameLocation(header).get_file_range();
      if (header.kind == FrameKind::kManifest && header.is_section_end) header_.manifest_end = file_range.end;
      if (header.kind == FrameKind::kContent && header_.manifest_end > 0)
        locator_.add_frame(0, file_range.begin, header);
    });
    if (is_stored) try_store_index();
  }

  ChunkLocations locate_chunks(const FrameHeader& header) const try {
    return locator_.locate_chunks(header);
  } catch (const Error&) {
    return ChunkLocations(header.chunks.size());
  }

  void read(uint64_t content_offset, MutableByteView output) {
    std::unique_lock lock(mutex_);
    if (!std::exchange(is_tree_loaded_, true)) load_tree();
    lock.unlock();
    if (tree_) tree_->read(content_offset, output, OpenMode::kReadUncached);
  }

 private:
  /// Checking the record also brings it into the page cache, in large reads.
  bool try_open_stored_index() try {
    const std::shared_ptr<File> file = file_system_.open_file(path_, OpenMode::kRead);
    const std::optional<Range> body = find_record_body(*file);
    Bytes bytes(IndexHeader::kSize);
    if (!body || file->read(body->begin, bytes) < bytes.size()) return false;
    const IndexHeader header = decode<IndexHeader>(bytes).value();
    if (header.frame_file_size != header_.frame_file_size || header.frame_file_time_ns != header_.frame_file_time_ns)
      return false;
    locator_.use_stored_table(file, {body->begin + IndexHeader::kSize, body->end});
    header_ = header;
    return true;
  } catch (const Error&) {
    return false;
  }

  void try_store_index() try {
    Bytes body = locator_.encode_table();
    const Bytes header = encode(header_);
    body.insert(body.begin(), header.begin(), header.end());
    replace_file(file_system_, path_, wrap_record(body), /*mode=*/0600);  // It reveals parts of the digests.
    try_open_stored_index();
  } catch (const Error&) {
    // On a full disk, the table stays in memory.
  }

  void load_tree() {
    Bytes encoded_manifest;
    const auto append_payload = [&](const FrameHeader& header, ByteView bytes) {
      if (header.kind == FrameKind::kManifest)
        encoded_manifest.insert(encoded_manifest.end(), bytes.begin() + header.get_header_size(), bytes.end());
    };
    scan_frame_file(*frame_file_, append_payload, {0, header_.manifest_end});
    if (std::optional<Manifest> manifest = decode_manifest(encoded_manifest))
      tree_.emplace(file_system_, content_directory_, std::make_shared<Manifest>(std::move(*manifest)));
  }

  FileSystem& file_system_;
  const Path content_directory_;
  const Path path_;
  const std::shared_ptr<File> frame_file_;
  IndexHeader header_;
  ChunkLocator locator_;
  std::mutex mutex_;  ///< Guards the loading of tree_.
  bool is_tree_loaded_ = false;
  std::optional<ContentTree> tree_;  ///< Unset if the manifest is damaged.
};

ChunkIndex::ChunkIndex(FileSystem& file_system, const std::vector<BaseVersion>& versions,
                       uint64_t min_stored_frame_file_size) {
  for (const BaseVersion& version : versions) {
    try {
      versions_.push_back(std::make_unique<VersionIndex>(file_system, version, min_stored_frame_file_size));
    } catch (const Error&) {
      // Its chunks are fetched.
    }
  }
}

ChunkIndex::~ChunkIndex() = default;

ChunkLocations ChunkIndex::locate_chunks(const FrameHeader& header) const {
  ChunkLocations locations(header.chunks.size());
  for (size_t log_index = 0; log_index < versions_.size(); ++log_index) {
    FrameHeader missing;
    for (size_t index = 0; index < locations.size(); ++index) {
      if (!locations[index]) missing.chunks.push_back(header.chunks[index]);
    }
    const ChunkLocations found = versions_[log_index]->locate_chunks(missing);
    auto next = found.begin();
    for (std::optional<ChunkLocation>& location : locations) {
      if (location) continue;
      location = *next++;
      if (location) location->log_index = log_index;
    }
  }
  return locations;
}

void ChunkIndex::read(ChunkLocation location, MutableByteView output) const {
  versions_[location.log_index]->read(location.content_offset, output);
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
