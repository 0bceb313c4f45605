#pragma once

#include "storage/dataset/content_tree.h"
#include "storage/fs/mapped_memory.h"
#include "storage/fs/pieces.h"

namespace treecast {

/// Writes content to the files of a tree, and merges consecutive writes to one file. Not thread-safe. Throws Error.
class ContentWriter {
 public:
  explicit ContentWriter(ContentTree tree);

  /// The memory of `content` must stay valid until flush().
  void write(uint64_t content_offset, std::span<const ByteView> content);
  void flush();

 private:
  ContentTree tree_;
  MappedMemory aligned_buffer_;
  std::unique_ptr<File> file_;
  size_t entry_index_ = 0;  ///< Of file_.
  Range pending_range_;     ///< In file_.
  Pieces pending_pieces_;
};

}  // namespace treecast
