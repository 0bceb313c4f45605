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

  /// Deletes a bounded number of entries, and returns true if more may remain. Skips the entries that cannot be
  /// deleted. At the end of a pass with such an entry it returns false, and the next call starts again.
  bool delete_batch();
  /// The first error of the latest pass.
  std::optional<std::string> get_error();

 private:
  struct Pass {
    LinkJournal journal;
    std::vector<std::string> unvisited_paths;
    std::vector<std::string> hard_linked_files;
    std::vector<std::string> directories;  ///< Each precedes its descendants.
  };

  /// Stores an Error that `action` throws in error_.
  void try_action(const std::function<void()>& action);
  /// Sets pass_, unless the trash is empty.
  void start_pass();
  void visit_paths();
  void visit_path(const Path& path, std::vector<uint64_t>& deleted_inodes);
  void delete_hard_linked_files();
  void delete_directories();

  FileSystem& file_system_;
  DatasetLayout layout_;
  std::mutex mutex_;
  std::optional<Pass> pass_;
  std::mutex error_mutex_;  ///< For the concurrent removals of one batch.
  std::optional<std::string> error_;
};

}  // namespace treecast
