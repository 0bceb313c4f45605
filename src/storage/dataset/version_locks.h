#pragma once

// The receiver's tests of the locks with which jobs hold versions. Functions throw Error.

#include "storage/dataset/dataset_layout.h"

namespace treecast {

/// Locks the open `directory` exclusively. Returns false if a job has a record lock or a flock(2) lock on it.
[[nodiscard]] bool try_lock_unheld_directory(File& directory);
/// True if a process of the dataset's on-complete hook is running.
bool is_hook_locked(FileSystem& file_system, const DatasetLayout& layout);
/// True if a job has locked the label, its version directory, or a copy that this directory has replaced, or if the
/// label's hook is running.
bool is_version_held(FileSystem& file_system, const DatasetLayout& layout, const std::string& label);
/// Call before the directory of `label` moves to the staging directory of the log `id`, where its locks follow it.
void record_replaced_copy(FileSystem& file_system, const DatasetLayout& layout, const std::string& label,
                          TransferId id);

/// The same before it moves to `sibling`, which is in the versions directory.
void record_foreign_copy(FileSystem& file_system, const DatasetLayout& layout, const std::string& label,
                         const Path& sibling);

/// Returns the log directories for which record_replaced_copy() was called with `label`.
std::vector<Path> list_replacing_logs(FileSystem& file_system, const DatasetLayout& layout, const std::string& label);

/// Frees the staging directory of the log `id`, which is a replaced copy of `label` that a job holds. The copy becomes
/// the staging directory of an otherwise empty log, which clean-up retires once the job has ended.
void move_held_copy(FileSystem& file_system, const DatasetLayout& layout, const std::string& label, TransferId id);

}  // namespace treecast
