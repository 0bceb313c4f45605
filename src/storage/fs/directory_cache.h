#pragma once

#include <array>
#include <string>

namespace treecast {

/// While an object exists, its thread looks up the directory of consecutive paths only once, which halves the cost of
/// a short system call (journal/small-files.md). Those calls do not notice if the directory is renamed meanwhile, so an
/// object lives for milliseconds.
class DirectoryCache {
 public:
  /// The first two arguments of openat(2) and its relatives.
  struct Location {
    int directory_descriptor;
    const char* path;
  };

  /// Has no effect unless `path_count` repays the opening of directories.
  explicit DirectoryCache(size_t path_count);
  DirectoryCache(const DirectoryCache&) = delete;
  DirectoryCache& operator=(const DirectoryCache&) = delete;
  ~DirectoryCache();

  static bool is_active();
  /// The result points into `path`, and is valid until the second next call. It is relative to AT_FDCWD unless this
  /// thread has an active cache that holds the directory.
  static Location locate_path(const std::string& path);

 private:
  struct Directory {
    std::string path;
    int descriptor = -1;
  };

  std::array<Directory, 2> directories_;  ///< The latest first. A link has a source and a target.
};

}  // namespace treecast
