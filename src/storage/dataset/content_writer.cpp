#include "storage/dataset/content_writer.h"

#include <utility>

namespace treecast {

ContentWriter::ContentWriter(ContentTree tree) : tree_(std::move(tree)), aligned_buffer_(2 * kHugePageSize, true) {}

void ContentWriter::write(uint64_t content_offset, std::span<const ByteView> content) {
  for (const FileExtent& extent : tree_.find_extents({content_offset, content_offset + count_bytes(content)})) {
    const bool is_same_file = file_ && entry_index_ == extent.entry_index;
    if (!is_same_file || pending_range_.end != extent.file_offset) flush();
    if (!is_same_file) file_ = tree_.open_for_writing(extent.entry_index);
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
  file_->write_uncached(pending_range_.begin, std::exchange(pending_pieces_, {}), aligned_buffer_.get_bytes());
}

}  // namespace treecast
