#include "storage/dataset/version_sweeper.h"

#include "storage/dataset/version_cleaner.h"

namespace treecast {

std::vector<std::string> retire_all_surplus_versions(FileSystem& file_system, const Path& data_directory,
                                                     uint32_t kept_count, RunningLabels running_labels) {
  std::vector<std::string> names = Catalog(file_system, data_directory).list_datasets();
  for (const std::string& name : names) {
    VersionCleaner(file_system, data_directory, {.name = name})
        .retire_surplus_versions(kept_count, running_labels[name]);
  }
  return names;
}

void VersionSweeper::start_sweep(uint32_t kept_count, RunningLabels running_labels) {
  const auto retire = std::bind_front(retire_all_surplus_versions, std::ref(file_system_), data_directory_, kept_count,
                                      std::move(running_labels));
  jobs_.submit(executors_.sync, retire, [this](const std::vector<std::string>& names) {
    std::erase_if(errors_, [&](const auto& entry) { return std::ranges::count(names, entry.first) == 0; });
    for (const std::string& name : names) {
      if (!active_datasets_.insert(name).second) continue;
      empty_trash(name, std::make_shared<TrashCollector>(file_system_, DatasetLayout(data_directory_, name)));
    }
  });
}

void VersionSweeper::empty_trash(const std::string& name, const std::shared_ptr<TrashCollector>& collector) {
  jobs_.submit(
      executors_.background, [collector] { return collector->delete_batch(); },
      [this, name, collector](bool has_more) {
        if (has_more) return empty_trash(name, collector);
        active_datasets_.erase(name);
        errors_.erase(name);
        if (const std::optional<std::string> error = collector->get_error()) errors_[name] = *error;
      });
}

std::vector<std::string> VersionSweeper::list_warnings() const {
  std::vector<std::string> warnings;
  warnings.reserve(errors_.size());
  for (const auto& [name, error] : errors_) {
    warnings.push_back(fmt::format("old files of dataset {} cannot be deleted: {}", name, error));
  }
  return warnings;
}

}  // namespace treecast
