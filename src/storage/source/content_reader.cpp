#include "storage/source/content_reader.h"

namespace treecast {

bool ContentReader::read(uint64_t content_offset, MutableByteView output) {
  bool has_same_stamps = true;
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
    const FileStatus status = file_->get_status();
    tree_.check_unchanged(entry_index, status);
    has_same_stamps &= SourceTree::ChangeStamp::from_status(status) == tree_.change_stamps[entry_index];
    content_offset += size;
    output = output.subspan(size);
  }
  return has_same_stamps;
}

}  // namespace treecast
