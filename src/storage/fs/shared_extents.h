#pragma once

#include "base/bytes.h"
#include "base/range_set.h"

namespace treecast {

/// See File::describe_shared_extents(). Also returns nothing if the file system cannot list the extents.
Bytes encode_shared_extents(int descriptor, Range range);

}  // namespace treecast
