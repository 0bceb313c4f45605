#pragma once

// Who may read a published dataset and its metadata. Nobody but the owner gets wider access than at the source, and the
// metadata reveals no more than the files do.

#include "storage/fs/file_system.h"
#include "storage/log/manifest.h"

namespace treecast {

/// Replaces the source's permissions with the published ones. Nobody has write access, and the owner has read access.
/// An entry keeps its group if this process can assign the group of that name to `probe_path`, a private file.
/// Otherwise its group and other users get only what both have at the source.
void resolve_published_access(FileSystem& file_system, const Path& probe_path, Manifest& manifest);

/// The indexes of the entries whose ancestors every member of the group can list. With kNoGroup, every user.
std::vector<size_t> list_visible_entries(const Manifest& manifest, GroupIndex group_index);

enum class MetadataScope : uint8_t { kNames, kNamesAndDigests };

/// The group that may read `scope` of all entries: kNoGroup for every user, and nullopt for the owner alone.
std::optional<GroupIndex> find_metadata_readers(const Manifest& manifest, MetadataScope scope);
/// Durably makes the file `path` readable for exactly its owner and `readers`, a result of find_metadata_readers().
void set_metadata_readers(FileSystem& file_system, const Path& path, const Manifest& manifest,
                          std::optional<GroupIndex> readers);

}  // namespace treecast
