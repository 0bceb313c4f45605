#pragma once

// The steps that a push shares with its preview. Both use the result of the survey of `history`, if it has one.

#include "runtime/sender/member_history.h"
#include "storage/source/dataset_transfer.h"

namespace treecast {

/// Copies the members' log of the requested label, if another state directory has sent it. Call it before the survey.
/// See InputContext for `is_reopened`.
std::optional<ImportedLog> import_label_log(const DatasetInput& input, MemberHistory& history, const SenderStore& store,
                                            const TransferRequest& request, bool is_reopened = false);
DatasetRequest create_dataset_request(const DatasetInput& input, const MemberHistory& history,
                                      std::optional<ImportedLog> imported_log);
/// Starts to copy the members' logs that the transfer `record` can reuse, and returns their ids.
std::vector<TransferId> start_base_imports(MemberHistory& history, const TransferRecord& record);

}  // namespace treecast
