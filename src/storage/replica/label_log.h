#pragma once

#include "storage/fs/file_system.h"
#include "wire/history_messages.h"

namespace treecast {

/// Answers a request that has KeptLogsRequest::is_label_search. `seed` selects KeptLogs::selected_names. Blocks, and
/// throws Error.
KeptLogs find_label_log(FileSystem& file_system, const Path& data_directory, const KeptLogsRequest& request,
                        uint64_t seed);

}  // namespace treecast
