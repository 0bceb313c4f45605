#pragma once

#include "storage/fs/file_system.h"
#include "storage/log/frame.h"

namespace treecast {

/// Returns the encoded header at `file_offset`, unverified, or no bytes if it is incomplete or its prefix is malformed.
Bytes read_header_bytes(File& file, uint64_t file_offset);

}  // namespace treecast
