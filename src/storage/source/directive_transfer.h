#pragma once

#include "storage/source/sender_transfer.h"

namespace treecast {

/// Returns a new transfer that revokes `version`. The state keeps its current transfer.
SenderTransfer<SenderSource> open_revocation_transfer(const SenderStore& state, const TransferRequest& request,
                                                      const std::string& version);
/// Durably forgets the dataset's deliveries, and returns a new transfer that retires it. Blocks.
SenderTransfer<SenderSource> open_retirement_transfer(SenderStore& state, const TransferRequest& request);

}  // namespace treecast
