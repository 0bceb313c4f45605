#pragma once

#include "runtime/node/stop_event.h"
#include "treecast/sender.h"

namespace treecast {

/// See Sender::preview_dataset().
SendPreview preview_push(const SenderOptions& options, const DatasetInput& input, const StopEvent& stop_event);

}  // namespace treecast
