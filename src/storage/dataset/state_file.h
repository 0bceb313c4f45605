#pragma once

#include "storage/fs/file_operations.h"
#include "wire/desired_state.h"

namespace treecast {

/// A receiver stores each DesiredState here, under its slot name.
inline Path get_state_directory(const Path& data_directory) { return data_directory / "desired"; }

inline std::optional<DesiredState> load_state_file(FileSystem& file_system, const Path& data_directory,
                                                   const std::string& slot_name) {
  return load_record<DesiredState>(file_system, get_state_directory(data_directory) / slot_name);
}

}  // namespace treecast
