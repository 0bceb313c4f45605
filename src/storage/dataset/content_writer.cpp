#include "storage/dataset/content_writer.h"

#include <algorithm>
#include <utility>

#include "storage/common/frame_sink.h"
#include "storage/dataset/hard_link_breaker.h"
#include "storage/fs/bad_blocks.h"

namespace treecast {
namespace {

/// Returns the contents that the entry's file has once `pieces` are written at `file_offset`. Missing bytes are zeros.
Bytes predict_contents(const ContentTree& tree, size_t entry_index, uint64_t file_offset, const Pieces& pieces) {
  const ManifestEntry& entry = tree.get_manifest().entries[entry_index];
  Bytes contents(entry.size);
  if (count_bytes(pieces) < entry.size) tree.read(entry.content_offset, contents, OpenMode::kRead);
  uint8_t* output = contents.data() + file_offset;
  for (const ByteView piece : pieces) output = std::ranges::copy(piece, output).out;
  return contents;
}

/// Bytes beyond the end of `file` count as zeros. Returns false after a read error.
bool has_contents(File& file, const Bytes& expected_contents) try {
  Bytes contents(expected_contents.size());
  file.read(0, contents);
  return contents == expected_contents;
} catch (const IoError&) {
  return false;
}

}  // namespace

ContentWriter::ContentWriter(TreeSnapshot& snapshot, SyncGroup& sync_group)
    : snapshot_(snapshot), sync_group_(sync_group), aligned_buffer_(2 * kHugePageSize, true) {}

void ContentWriter::write(uint64_t content_offset, std::span<const ByteView> content) {
  const ContentTree& tree = snapshot_.get_tree();
  for (const FileExtent& extent : tree.find_extents({content_offset, content_offset + count_bytes(content)})) {
    const bool is_same_file = entry_index_ == extent.entry_index;
    if (!is_same_file || pending_range_.end != extent.file_offset) flush();
    if (!is_same_file) file_.reset();
    entry_index_ = extent.entry_index;
    if (pending_pieces_.empty()) pending_range_.begin = extent.file_offset;
    pending_range_.end = extent.file_offset + extent.content_range.size();
    const Pieces pieces =
        slice_pieces(content, {extent.content_range.begin - content_offset, extent.content_range.end - content_offset});
    pending_pieces_.insert(pending_pieces_.end(), pieces.begin(), pieces.end());
  }
}

void ContentWriter::flush() {
  if (pending_pieces_.empty()) return;
  const Pieces pieces = std::exchange(pending_pieces_, {});
  const uint64_t file_size = snapshot_.get_tree().get_manifest().entries[entry_index_].size;
  if (file_size < kMinAllocatedFileSize || pending_range_.end < file_size) {
    return write_file_range(pending_range_.begin, pieces);
  }
  // Writing the last byte would restore the size of a file that was truncated during the write.
  const uint64_t last_byte_index = pending_range_.size() - 1;
  write_file_range(pending_range_.begin, slice_pieces(pieces, {0, last_byte_index}));
  write_file_range(file_size - 1, slice_pieces(pieces, {last_byte_index, last_byte_index + 1}));
}

void ContentWriter::write_file_range(uint64_t file_offset, const Pieces& pieces) {
  const ContentTree& tree = snapshot_.get_tree();
  const uint64_t file_size = tree.get_manifest().entries[entry_index_].size;
  const Path path = tree.get_path(entry_index_);
  if (!file_) snapshot_.unshare_entry(entry_index_, file_offset);
  const auto write_pieces = [&] {
    snapshot_.require_unchanged_entry(entry_index_);
    if (!file_) file_ = tree.open_for_writing(entry_index_);
    try {
      sync_group_.track_write(path, [&] { file_->write_uncached(file_offset, pieces, aligned_buffer_.get_bytes()); });
    } catch (const IoError& error) {
      if (!is_caused_by_bad_block(error, tree.get_file_system(), path,
                                  {file_offset, file_offset + count_bytes(pieces)}))
        throw;
      replace_with_copy(tree, tree.get_manifest().entries[entry_index_], /*verified_size=*/0);
      throw StoredDataChangedError(path);
    }
  };
  if (file_size < kMinAllocatedFileSize) {
    // The two reads enclose the interval in which a change does not show in the change time.
    const Bytes expected_contents = predict_contents(tree, entry_index_, file_offset, pieces);
    write_pieces();
    if (count_bytes(pieces) == file_size) {
      snapshot_.finish_open_file(entry_index_, *file_);
    } else {
      snapshot_.record_entry(entry_index_, file_->get_status());
    }
    has_unwatched_write_ |= !has_contents(*file_, expected_contents);
    return;
  }
  // The change time does not show a change during the write itself, which takes long for a large file.
  FileStatus status;
  const std::optional<bool> has_other_writer = tree.get_file_system().detect_other_writer(path, [&] {
    write_pieces();
    status = file_->get_status();
  });
  has_unwatched_write_ |= !has_other_writer.has_value();
  if (has_other_writer == true || status.size != file_size) throw StoredDataChangedError(path);
  snapshot_.record_entry(entry_index_, status);
}

}  // namespace treecast
