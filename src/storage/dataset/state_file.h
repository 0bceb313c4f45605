#pragma once

#include "storage/dataset/catalog.h"
#include "storage/fs/file_operations.h"
#include "wire/desired_state.h"

namespace treecast {

/// A receiver stores each DesiredState here, under its slot name.
inline Path get_state_directory(const Path& data_directory) { return data_directory / "desired"; }

inline std::optional<DesiredState> load_state_file(FileSystem& file_system, const Path& data_directory,
                                                   const std::string& slot_name) {
  return load_record<DesiredState>(file_system, get_state_directory(data_directory) / slot_name);
}

/// The state to act on: empty if the file is missing. Throws Error if it is damaged, until the receiver has restored
/// it.
inline DesiredState load_intact_state_file(FileSystem& file_system, const Path& data_directory,
                                           const std::string& slot_name) {
  const Path path = get_state_directory(data_directory) / slot_name;
  const LoadedRecord<DesiredState> state = read_record<DesiredState>(file_system, path);
  if (state.is_damaged) throw Error(path.string() + " is damaged");
  return state.value.value_or(DesiredState());
}

/// True if `version` was sent after `entry` had revoked its contents.
inline bool revokes_contents(const LabelEntry& entry, const VersionRecord& version) {
  return entry.is_revocation() && entry.value.has_contents(version.checksum, version.content_hashes) &&
         entry.value.generation < version.generation && !version.allows_revoked;
}

}  // namespace treecast
