#pragma once

#include <filesystem>

namespace treecast {

/// A new private directory, deleted with its contents on destruction.
class ScratchDirectory {
 public:
  /// Its path is `prefix` and a random suffix. Throws UsageError or Error.
  explicit ScratchDirectory(const std::filesystem::path& prefix);
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace treecast
