#pragma once

#include "storage/source/source_tree.h"

namespace treecast {

/// Follows a symbolic link at `path` itself. Throws UsageError, naming the entry, for a device, pipe or socket, an
/// unreadable entry, a link that leaves the dataset or an exceeded limit, and Error for a failure that may be
/// temporary.
SourceTree scan_source(FileSystem& file_system, const Path& path, const SourceOptions& options = {});

/// Scans the source again, and throws SourceChangedError if an entry was added, removed or changed. Returns the content
/// ranges of the files that may have been written without a change of their status.
RangeSet rescan_source(FileSystem& file_system, const SourceTree& tree);

}  // namespace treecast
