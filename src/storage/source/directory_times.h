#pragma once

// A version's checksum covers the times of its directories, which also change when an excluded or temporary entry is
// created or removed. A later run for the same version therefore uses the times of the first.

#include "storage/log/manifest.h"
#include "storage/source/sender_state.h"

namespace treecast {

/// Stores the manifest of the current transfer, whose log summary exists only once the whole source is read.
void save_transfer_manifest(const SenderStore& state, const Manifest& manifest);
/// The same for any transfer. `directory` is SenderStore::get_directory().
void save_transfer_manifest(FileSystem& file_system, const Path& directory, const TransferIdentity& transfer,
                            const Bytes& encoded_manifest);

/// Returns nullopt unless the state has the manifest of the transfer `id`, and that has the label `label`.
std::optional<Manifest> load_transfer_manifest(const SenderStore& state, TransferId id, const std::string& label);

/// Replaces `manifest` with that of `transfer`, and returns true, if they differ at most in the times of directories.
bool copy_directory_times(const SenderStore& state, const TransferIdentity& transfer, Manifest& manifest);

/// Replaces `manifest` with that of a stored transfer of `label` if they differ only in the times of directories.
void restore_directory_times(const SenderStore& state, const std::string& label, Manifest& manifest);

/// True if the state keeps the manifest of `label`, and that equals `manifest` apart from modification times.
bool differs_only_in_times(const SenderStore& state, const std::string& label, const Manifest& manifest);

}  // namespace treecast
