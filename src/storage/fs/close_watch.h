#pragma once

#include "storage/fs/file_system.h"

namespace treecast {

/// Implements FileSystem::detect_other_writer() with an inotify watch for IN_CLOSE_WRITE. Returns nullopt if the user's
/// inotify limits are reached. Calls may overlap, also for one file.
std::optional<bool> detect_closed_writer(const Path& path, const std::function<void()>& action);

}  // namespace treecast
