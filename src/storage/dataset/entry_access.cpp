#include "storage/dataset/entry_access.h"

#include <algorithm>

namespace treecast {

std::vector<size_t> list_visible_entries(const Manifest& manifest, UserClass user_class) {
  const uint32_t listing_mode = user_class == UserClass::kGroup ? 0050 : 0005;
  if ((manifest.root_mode & listing_mode) != listing_mode) return {};
  std::vector<size_t> indexes;
  std::string hidden_prefix = "/";
  for (size_t index = 0; index < manifest.entries.size(); ++index) {
    const ManifestEntry& entry = manifest.entries[index];
    if (entry.path.starts_with(hidden_prefix)) continue;
    indexes.push_back(index);
    if (entry.type == EntryType::kDirectory && (entry.mode & listing_mode) != listing_mode) {
      hidden_prefix = entry.path + "/";
    }
  }
  return indexes;
}

uint32_t compute_metadata_mode(const Manifest& manifest, MetadataScope scope) {
  uint32_t mode = 0600;
  for (const UserClass user_class : {UserClass::kGroup, UserClass::kOther}) {
    const auto read_bit = static_cast<uint32_t>(user_class);
    const auto is_unreadable_file = [&](const ManifestEntry& entry) {
      return entry.type == EntryType::kFile && (entry.mode & read_bit) == 0;
    };
    if (scope == MetadataScope::kNamesAndDigests && std::ranges::any_of(manifest.entries, is_unreadable_file)) continue;
    if (list_visible_entries(manifest, user_class).size() == manifest.entries.size()) mode |= read_bit;
  }
  return mode;
}

}  // namespace treecast
