#pragma once

#include "storage/source/source_tree.h"

namespace treecast {

/// Reads a dataset's content from the source files, keeping one open. Throws SourceChangedError if a file that it
/// reads differs from the scan. Blocks; not thread-safe.
class ContentReader {
 public:
  ContentReader(FileSystem& file_system, const SourceTree& tree) : file_system_(file_system), tree_(tree) {}

  /// Fills `output`, which may span files; many files are read on several threads. Returns false if a file's status
  /// change time differs from the scan.
  bool read(uint64_t content_offset, MutableByteView output);

 private:
  bool read_serially(uint64_t content_offset, MutableByteView output);

  FileSystem& file_system_;
  const SourceTree& tree_;
  std::unique_ptr<File> file_;
  size_t entry_index_ = 0;  ///< Of file_.
};

}  // namespace treecast
