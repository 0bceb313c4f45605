#pragma once

#include "storage/records/transfer_records.h"
#include "wire/stream_messages.h"

namespace treecast {

/// Answers a query by name from the data directory, so also for a stream whose key the receiver no longer accepts.
/// The reply has an empty extent only if no spool of that name exists. Blocks.
ExtentReply load_extent_reply(FileSystem& file_system, const Path& data_directory, const TransferRecords& records,
                              const ExtentQuery& query);

}  // namespace treecast
