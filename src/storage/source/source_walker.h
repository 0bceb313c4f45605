#pragma once

// The requests that a scan makes to the source's file system. Every function blocks.

#include "storage/source/source_access.h"
#include "storage/source/source_links.h"

namespace treecast {

/// What the file system says about an entry that no pattern excludes.
struct SourceEntry {
  std::string relative_path;
  FileStatus status;
  SourceAccessReader::Access access;
  std::string link_target;
  std::optional<Path> referent_path;  ///< Set for a link that is followed. The other members describe its referent.
  bool may_hide_writes = false;       ///< See SourceTree::untracked_content.
  bool is_unreadable = false;         ///< A directory named "lost+found". Only its path is set.
};

/// Uses the write tracker of `tree`. Throws Error.
SourceEntry inspect_entry(FileSystem& file_system, const SourceTree& tree, std::string relative_path,
                          const LinkReferent& entry);

/// Passes the entries below the directory `tree.root` to `visit`, in manifest order and on the calling thread. Several
/// threads inspect them. Throws the error of the first entry that has one, in that order.
void walk_source(FileSystem& file_system, const SourceTree& tree, const std::function<void(SourceEntry)>& visit);

}  // namespace treecast
