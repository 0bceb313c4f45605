#pragma once

#include "storage/source/dataset_transfer.h"

namespace treecast {

/// Durably makes the latest delivered transfer of `version` the current one again. Its source serves only the roster:
/// the receivers hold the rest, or fetch it from each other. Blocks. Throws UsageError, and changes nothing, if the
/// state has no such transfer or if `request` differs from the one that it was sent with.
/// `imported_id` names a transfer that was copied from the members, which takes precedence.
SenderTransfer<DatasetSource> open_rollback_transfer(SenderStore& state, const TransferRequest& request,
                                                     const std::string& version,
                                                     std::optional<TransferId> imported_id = std::nullopt);

}  // namespace treecast
