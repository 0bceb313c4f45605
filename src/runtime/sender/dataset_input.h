#pragma once

// The steps that a push shares with its preview. Both use the result of the survey of `history`, if it has one.

#include "runtime/sender/member_history.h"
#include "storage/source/dataset_transfer.h"

namespace treecast {

DatasetRequest create_dataset_request(const DatasetInput& input, const MemberHistory& history);
/// Starts to copy the members' logs that the transfer `record` can reuse, and returns their ids.
std::vector<TransferId> start_base_imports(MemberHistory& history, const TransferRecord& record);

}  // namespace treecast
