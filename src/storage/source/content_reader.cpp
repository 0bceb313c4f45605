#include "storage/source/content_reader.h"

#include <atomic>

namespace treecast {
namespace {

/// Reading this many cached files takes several times as long as starting a thread.
constexpr size_t kSliceEntryCount = 32;
/// The threads mostly wait if the source is remote, so their number does not depend on the cores.
constexpr size_t kMaxThreadCount = 8;

}  // namespace

bool ContentReader::read(uint64_t content_offset, MutableByteView output) {
  if (output.empty()) return true;
  const Range content{content_offset, content_offset + output.size()};
  const Range indexes{tree_.manifest.find_entry_index(content.begin),
                      tree_.manifest.find_entry_index(content.end - 1) + 1};
  if (indexes.size() <= kSliceEntryCount) return read_serially(content_offset, output);
  std::atomic<bool> has_same_stamps = true;
  const auto read_slice = [&](size_t slice_index) {
    const std::vector<ManifestEntry>& entries = tree_.manifest.entries;
    const size_t begin = indexes.begin + slice_index * kSliceEntryCount;
    const size_t last = std::min<size_t>(begin + kSliceEntryCount, indexes.end) - 1;
    const Range slice = content.intersect({entries[begin].content_offset, entries[last].get_content_end()});
    ContentReader reader(file_system_, tree_);
    if (!reader.read_serially(slice.begin, output.subspan(slice.begin - content.begin, slice.size())))
      has_same_stamps = false;
  };
  file_system_.run_in_parallel((indexes.size() + kSliceEntryCount - 1) / kSliceEntryCount, kMaxThreadCount, read_slice);
  return has_same_stamps;
}

bool ContentReader::read_serially(uint64_t content_offset, MutableByteView output) {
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
