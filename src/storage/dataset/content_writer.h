#pragma once

#include "storage/dataset/tree_snapshot.h"
#include "storage/fs/mapped_memory.h"
#include "storage/fs/pieces.h"

namespace treecast {

/// Writes content to the files of a tree, and merges consecutive writes to one file. Not thread-safe. Throws Error.
class ContentWriter {
 public:
  /// Checks each file against `snapshot` before a write, and records it afterwards. The arguments outlive this object.
  ContentWriter(TreeSnapshot& snapshot, SyncGroup& sync_group);

  /// The memory of `content` must stay valid until flush().
  void write(uint64_t content_offset, std::span<const ByteView> content);
  void flush();
  /// True if another process may have written to a file during one of the writes, so that it needs a re-hash.
  bool has_unwatched_write() const { return has_unwatched_write_; }

 private:
  void write_file_range(uint64_t file_offset, const Pieces& pieces);

  TreeSnapshot& snapshot_;
  SyncGroup& sync_group_;
  MappedMemory aligned_buffer_;
  std::unique_ptr<File> file_;  ///< Null until the first flush() for the entry.
  size_t entry_index_ = 0;      ///< Of file_.
  Range pending_range_;         ///< In file_.
  Pieces pending_pieces_;
  bool has_unwatched_write_ = false;
};

}  // namespace treecast
