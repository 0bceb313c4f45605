#pragma once

#include <mutex>

#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/link_journal.h"

namespace treecast {

/// Deletes a dataset's trash in small steps. Hard-linked files come after the others, because their removal writes to
/// the LinkJournal, which a full disk would refuse. Thread-safe.
class TrashCollector {
 public:
  TrashCollector(FileSystem& file_system, DatasetLayout layout)
      : file_system_(file_system), layout_(std::move(layout)) {}

  /// Deletes a bounded number of entries, and returns true if more may remain. After an error it returns false, and
  /// the next call starts again.
  bool delete_batch();

 private:
  struct Pass {
    LinkJournal journal;
    std::vector<std::string> unvisited_paths;
    std::vector<std::string> hard_linked_files;
    std::vector<std::string> directories;  ///< Each precedes its descendants.
  };

  /// Returns false if the trash is empty.
  bool start_pass();
  void visit_paths();
  void delete_hard_linked_files();
  void delete_directories();

  FileSystem& file_system_;
  DatasetLayout layout_;
  std::mutex mutex_;
  std::optional<Pass> pass_;
};

}  // namespace treecast
