#pragma once

// Both ends of the copy of a member's frame file into a sender's state. Every function blocks and throws Error.

#include <map>

#include "storage/fs/file_system.h"
#include "wire/history_messages.h"
#include "wire/object_messages.h"

namespace treecast {

/// Returns 0 if the file is missing.
uint64_t get_frame_file_size(FileSystem& file_system, const Path& log_directory);
KeptLogs find_kept_logs(FileSystem& file_system, const Path& data_directory, const KeptLogsRequest& request);
/// Returns the queried ranges by offset, up to the size of one reply.
std::map<Offset, Bytes> read_frame_file(FileSystem& file_system, const Path& data_directory, const ObjectQuery& query);

/// Stores the content headers of `frame_file` as those of a transfer in `state_directory`, which is
/// SenderStore::get_directory(). Also stores its LogSummary if a signed trailer confirms the manifest and every header,
/// or else its manifest if `identity` has a label. The signer must be one of `keys`, and `configuration_digest` belongs
/// to the last of them.
void import_frame_file(FileSystem& file_system, const Path& state_directory, File& frame_file,
                       const TransferIdentity& identity, const Digest& configuration_digest,
                       const std::vector<PublicKey>& keys);

}  // namespace treecast
