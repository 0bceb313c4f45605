#include "storage/fs/directory_cache.h"

#include <fcntl.h>
#include <unistd.h>

#include <string_view>

namespace treecast {
namespace {

constexpr size_t kMinPathCount = 128;

thread_local DirectoryCache* active_cache = nullptr;

}  // namespace

DirectoryCache::DirectoryCache(size_t path_count) {
  if (path_count >= kMinPathCount && active_cache == nullptr) active_cache = this;
}

DirectoryCache::~DirectoryCache() {
  if (active_cache == this) active_cache = nullptr;
  for (const Directory& directory : directories_) {
    if (directory.descriptor >= 0) close(directory.descriptor);
  }
}

bool DirectoryCache::is_active() { return active_cache != nullptr; }

DirectoryCache::Location DirectoryCache::locate_path(const std::string& path) {
  const size_t name_offset = path.rfind('/') + 1;
  if (active_cache == nullptr || name_offset == 0 || name_offset == path.size()) return {AT_FDCWD, path.c_str()};
  const std::string_view directory_path = std::string_view(path).substr(0, name_offset);
  auto& [latest, previous] = active_cache->directories_;
  if (latest.path != directory_path) std::swap(latest, previous);
  if (latest.path != directory_path) {
    if (latest.descriptor >= 0) close(latest.descriptor);
    latest.path = directory_path;
    latest.descriptor = -1;  // Opening a directory for a single path would only add to the cost.
  } else if (latest.descriptor < 0) {
    latest.descriptor = open(latest.path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC);
  }
  return latest.descriptor < 0 ? Location{AT_FDCWD, path.c_str()} : Location{latest.descriptor, &path[name_offset]};
}

}  // namespace treecast
