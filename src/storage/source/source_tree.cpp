#include "storage/source/source_tree.h"

#include <fmt/format.h>

#include "crypto/sha256.h"

namespace treecast {

SourceChangedError::SourceChangedError(const Path& path)
    : Error(fmt::format("source {:?} changed after the send of this version began; send it again, with a new --version "
                        "if this one is refused",
                        path.string())) {}

void refuse_path(const Path& path, std::string_view reason) {
  throw UsageError(fmt::format("cannot send {:?}: {}", path.string(), reason));
}

SourceTree::ChangeStamp SourceTree::ChangeStamp::from_status(const FileStatus& status) {
  if (status.type != FileType::kRegular) return {};
  return {status.inode, static_cast<uint64_t>(status.change_time_ns)};
}

Path SourceTree::get_path(size_t entry_index) const {
  return is_single_file ? root : root / manifest.entries[entry_index].path;
}

SourceFingerprint SourceTree::compute_fingerprint() const {
  return {compute_sha256(encode_manifest(manifest)), compute_sha256(encode(change_stamps)),
          options.access_rules < AccessRules::kRelease020};
}

void SourceTree::check_unchanged(size_t entry_index, const FileStatus& status) const {
  const ManifestEntry& entry = manifest.entries[entry_index];
  if (status.size != entry.size || status.modification_time_ns != entry.modification_time_ns ||
      status.inode != change_stamps[entry_index].inode) {
    throw SourceChangedError(get_path(entry_index));
  }
}

}  // namespace treecast
