#pragma once

#include "sim/core/network.h"

namespace treecast::sim {

/// The type name of the alternative `index` of MessageBody.
std::string get_message_name(size_t index);

/// One line with the endpoints and the content. A message's fields appear in wire order.
std::string format_batch(const PacketBatch& batch);

}  // namespace treecast::sim
