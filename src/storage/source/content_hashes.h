#pragma once

// Computes a dataset's ContentHashes.

#include "crypto/sha256.h"
#include "storage/log/manifest.h"
#include "storage/source/sender_state.h"

namespace treecast {

uint64_t compute_layout_hash(const Manifest& manifest);
/// `hasher` has received the digest of each content chunk, in log order.
uint64_t finish_data_hash(Sha256& hasher);
/// Reads the frame headers of a delivered transfer with `checksum`. Returns zeros if `state` has no intact ones.
ContentHashes recover_content_hashes(const SenderStore& state, const Digest& checksum);

}  // namespace treecast
