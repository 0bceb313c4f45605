#pragma once

// A version's checksum covers the times of its directories, which also change when an excluded or temporary entry is
// created or removed. A later run for the same version therefore uses the times of the first.

#include "storage/log/manifest.h"
#include "storage/source/sender_state.h"

namespace treecast {

/// Stores the manifest of the current transfer, whose log summary exists only once the whole source is read.
void save_transfer_manifest(const SenderStore& state, const Manifest& manifest);

/// Returns nullopt unless the state has the manifest of the transfer `id`, and that has the label `label`.
std::optional<Manifest> load_transfer_manifest(const SenderStore& state, TransferId id, const std::string& label);

/// Replaces `manifest` with that of a stored transfer of `label` if they differ only in the times of directories.
void restore_directory_times(const SenderStore& state, const std::string& label, Manifest& manifest);

}  // namespace treecast
