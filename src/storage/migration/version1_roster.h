#pragma once

// Release 0.1.0 stored the roster in the first frames of each log, made it part of a sender's configuration digest, and
// identified members in notices by their index. Functions block and throw Error.

#include "storage/source/sender_transfer.h"

namespace treecast::version1 {

/// Returns the encoded roster in a receiver's copy of the log, or no bytes if it is missing or damaged.
Bytes read_replica_roster(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer,
                          const Verifier& verifier);

/// If release 0.1.0 began the current transfer with the request's key, makes it resumable with any roster. A dataset's
/// sender stored no roster, so it must also have used `topology`; otherwise a new transfer reuses its chunks.
void upgrade_sender_transfer(SenderStore& state, const TransferRequest& request, const Topology& topology);

}  // namespace treecast::version1
