#pragma once

#include <map>
#include <set>

#include "storage/fs/file_system.h"
#include "storage/log/manifest.h"
#include "storage/source/sender_state.h"
#include "treecast/error.h"

namespace treecast {

/// A source file differs from the scan, or from what an earlier run signed.
class SourceChangedError : public Error {
 public:
  explicit SourceChangedError(const Path& path);
};

/// Throws UsageError.
[[noreturn]] void refuse_path(const Path& path, std::string_view reason);

/// How the source's permissions become those of the manifest.
enum class AccessRules : uint8_t {
  kWithParentModes,
  kWithoutParentModes,
  kRelease020,  ///< Without parent modes, to reproduce a manifest of that release.
  kRelease010,  ///< Also without groups.
};

/// Selects the entries of a source.
struct SourceOptions {
  std::vector<std::vector<std::string>> exclude_lists;  ///< See ExcludeFilter.
  bool copies_links = false;                            ///< Replaces each symbolic link with its referent.
  AccessRules access_rules = AccessRules::kWithParentModes;
};

/// The result of scanning a dataset's source.
struct SourceTree {
  /// The attributes that reveal a write which keeps the size and restores the modification time. A new hard
  /// link changes them too, so only the content can prove a write.
  struct ChangeStamp {
    uint64_t inode = 0;
    uint64_t change_time_ns = 0;

    static ChangeStamp from_status(const FileStatus& status);
    bool operator==(const ChangeStamp&) const = default;
    void visit_fields(auto& visit) { visit(inode, change_time_ns); }
  };

  Path root;  ///< The scanned file or directory.
  SourceOptions options;
  std::shared_ptr<WriteTracker> write_tracker;
  bool is_single_file = false;
  Manifest manifest;
  std::vector<ChangeStamp> change_stamps;  ///< One per manifest entry; zero except for files.
  RangeSet untracked_content;              ///< The content ranges of the files whose status may not show a write.
  std::map<size_t, std::string> source_link_targets;  ///< By entry index, where the manifest has another target.
  std::vector<Path> skipped_directories;              ///< Unreadable directories named "lost+found".
  std::set<Path> restricting_directories;  ///< Ancestors of the root or of a link's referent that narrowed a mode.
  std::set<uint32_t> unnamed_group_ids;    ///< Groups that a mode depends on, and that the group database lacks.

  Path get_path(size_t entry_index) const;
  SourceFingerprint compute_fingerprint() const;
  /// Throws SourceChangedError unless `status` has the file's inode, size and modification time of the scan.
  void check_unchanged(size_t entry_index, const FileStatus& status) const;
};

}  // namespace treecast
