#pragma once

#include <map>
#include <set>

#include "storage/common/job_scope.h"
#include "storage/dataset/trash_collector.h"

namespace treecast {

/// The labels of the open replicas, by dataset.
using RunningLabels = std::map<std::string, std::set<std::string>>;

/// Calls VersionCleaner::retire_surplus_versions() for every dataset, and returns their names.
/// Must be ordered with publications. Throws Error.
std::vector<std::string> retire_all_surplus_versions(FileSystem& file_system, const Path& data_directory,
                                                     uint32_t kept_count, RunningLabels running_labels);

/// Repeats, in the background, the clean-up that a publication could not finish. Used on the event loop only.
class VersionSweeper {
 public:
  VersionSweeper(FileSystem& file_system, Path data_directory, const Executors& executors)
      : file_system_(file_system), data_directory_(std::move(data_directory)), executors_(executors) {}

  void start_sweep(uint32_t kept_count, RunningLabels running_labels);
  /// One message for each dataset whose trash could not be emptied.
  std::vector<std::string> list_warnings() const;

 private:
  void empty_trash(const std::string& name, const std::shared_ptr<TrashCollector>& collector);

  FileSystem& file_system_;
  Path data_directory_;
  Executors executors_;
  std::set<std::string> active_datasets_;            ///< Their trash is being emptied.
  std::map<std::string, std::string> errors_;        ///< By dataset.
  JobScope jobs_{[](const std::exception_ptr&) {}};  ///< The next sweep repeats a failed one.
};

}  // namespace treecast
