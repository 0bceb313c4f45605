#include "storage/dataset/version_checker.h"

#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/frame_file.h"
#include "storage/fs/io_error.h"
#include "storage/log/trailer.h"

namespace treecast {
namespace {

/// The headers of about 256 chunks.
constexpr uint64_t kPieceHeaderSize = compute_header_size(256);

std::string describe_difference(const TreeDifference& difference) {
  switch (difference.kind) {
    case TreeDifference::Kind::kMissing:
      return "is missing";
    case TreeDifference::Kind::kExtra:
      return "is not in the manifest";
    case TreeDifference::Kind::kWrongType:
      return "has another file type than in the manifest";
    case TreeDifference::Kind::kWrongTarget:
      return "has another link target than in the manifest";
    default:
      return fmt::format("has {} bytes, expected {}", difference.actual_size, difference.expected_size);
  }
}

/// `chunks` are consecutive, and start at `content_offset`.
void check_chunks(const ContentTree& tree, uint64_t content_offset, std::span<const Chunk> chunks, Bytes& buffer,
                  std::vector<Damage>& damages) {
  uint64_t size = 0;
  for (const Chunk& chunk : chunks) size += chunk.size;
  if (buffer.size() < size) buffer.resize(size);
  const MutableByteView content = std::span(buffer).first(size);
  const RangeSet unreadable = tree.read(content_offset, content, OpenMode::kReadUncached);
  std::vector<Chunk> stored_chunks(chunks.begin(), chunks.end());
  hash_chunks(content, stored_chunks);
  Range range;
  for (size_t index = 0; index < chunks.size(); ++index) {
    range = {range.end, range.end + chunks[index].size};
    const bool is_readable = unreadable.find_first_overlap(range).empty();
    if (is_readable && stored_chunks[index] == chunks[index]) continue;
    for (const FileExtent& extent : tree.find_extents({content_offset + range.begin, content_offset + range.end})) {
      const Damage damage{tree.get_manifest().entries[extent.entry_index].path,
                          is_readable ? "differs from the signed digests" : "cannot be read completely"};
      if (damages.empty() || damages.back() != damage) damages.push_back(damage);
    }
  }
}

void check_frame(const ContentTree& tree, const FrameHeader& header, const RangeSet& skipped_content, Bytes& buffer,
                 std::vector<Damage>& damages) {
  Range unchecked{header.content_offset, header.content_offset};
  auto first_chunk = header.chunks.begin();
  for (auto chunk = first_chunk; chunk != header.chunks.end(); ++chunk) {
    const Range range{unchecked.end, unchecked.end + chunk->size};
    if (skipped_content.contains(range)) {
      if (!unchecked.empty()) check_chunks(tree, unchecked.begin, {first_chunk, chunk}, buffer, damages);
      unchecked.begin = range.end;
      first_chunk = chunk + 1;
    }
    unchecked.end = range.end;
  }
  if (!unchecked.empty()) check_chunks(tree, unchecked.begin, {first_chunk, header.chunks.end()}, buffer, damages);
}

}  // namespace

VersionChecker::VersionChecker(FileSystem& file_system, const Path& data_directory, const PublishedVersion& version,
                               const VerifiedStorage* verified) {
  const DatasetLayout layout(data_directory, version.record.transfer.name);
  const Path path = DatasetLayout::get_frame_file_path(layout.get_log_directory(version.record.transfer.id));
  try {
    frame_file_ = file_system.open_file(path, OpenMode::kReadUncached);
    load_metadata(file_system, version, verified);
  } catch (const Error& error) {
    if (is_resource_error(error)) throw;
    metadata_error_ = fmt::format("the frame file {} is damaged: {}", path.string(), error.what());
    tree_.reset();
    pieces_.clear();
  }
}

void VersionChecker::load_metadata(FileSystem& file_system, const PublishedVersion& version,
                                   const VerifiedStorage* verified) {
  const Offset log_begin = version.record.transfer.log_begin;
  Offset log_end = log_begin;
  Digest checksum{};
  Bytes encoded_manifest;
  SegmentBuilder segment_builder;
  scan_frame_file(*frame_file_, [&](const FrameHeader& header, ByteView bytes) {
    if (header.log_offset < log_begin) return;
    const ByteView payload = bytes.subspan(header.get_header_size());
    const bool is_content = header.kind == FrameKind::kContent;
    if (header.log_offset != log_end || !(is_content || verify_frame_payload(header, payload))) {
      throw Error(fmt::format("no valid frame at log offset {}", log_end));
    }
    log_end = header.get_log_end();
    checksum = extend_checksum(checksum, header);
    if (header.kind == FrameKind::kManifest) {
      encoded_manifest.insert(encoded_manifest.end(), payload.begin(), payload.end());
      if (auto manifest = header.is_section_end ? decode_manifest(encoded_manifest) : std::nullopt)
        tree_.emplace(file_system, version.directory, std::make_shared<Manifest>(std::move(*manifest)));
    }
    if (!is_content) return;
    if (verified && tree_) segment_builder.add_frame(tree_->get_manifest(), header);
    const Range file_range = FrameLocation(header).get_file_range();
    if (pieces_.empty() || pieces_.back().file_range.size() >= kPieceHeaderSize)
      pieces_.push_back({file_range, {header.content_offset}});
    pieces_.back().file_range.end = file_range.end;
    pieces_.back().content_range.end = header.get_content_end();
  });
  if (!tree_ || log_end != version.record.log_size || checksum != version.record.checksum) {
    throw Error("its frames do not have the version's checksum");
  }
  if (!verified) return;
  shared_segments_ = segment_builder.finish(*tree_);
  skipped_content_ = verified->find_verified_ranges(shared_segments_);
  std::erase_if(pieces_, [&](const Piece& piece) { return skipped_content_.contains(piece.content_range); });
}

std::vector<Damage> VersionChecker::check_structure() const {
  if (!tree_) return {{"", metadata_error_}};
  std::vector<Damage> damages;
  for (const TreeDifference& difference : tree_->find_differences()) {
    damages.push_back({difference.path, describe_difference(difference)});
  }
  return damages;
}

size_t VersionChecker::get_piece_count() const { return pieces_.size(); }

std::vector<Damage> VersionChecker::check_piece(size_t piece_index) const {
  const Range piece = pieces_.at(piece_index).file_range;
  std::vector<Damage> damages;
  Bytes buffer;
  uint64_t scanned_size = 0;
  const auto visit = [&](const FrameHeader& header, ByteView bytes) {
    check_frame(*tree_, header, skipped_content_, buffer, damages);
    scanned_size += bytes.size();
  };
  scan_frame_file(*frame_file_, visit, piece);
  if (scanned_size != piece.size()) {
    damages.push_back({"", fmt::format("the frame file cannot be read at position {}", piece.begin)});
  }
  return damages;
}

}  // namespace treecast
