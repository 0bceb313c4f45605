#pragma once

// What users other than the owner may learn about a dataset, so that its metadata reveals no more than its files do.

#include "storage/log/manifest.h"

namespace treecast {

/// Each value is the class's read permission bit.
enum class UserClass : uint8_t { kGroup = 0040, kOther = 0004 };

/// The indexes of the entries all of whose ancestors `user_class` can read and search.
std::vector<size_t> list_visible_entries(const Manifest& manifest, UserClass user_class);

enum class MetadataScope : uint8_t { kNames, kNamesAndDigests };

/// The mode of a file that holds `scope` of all entries.
uint32_t compute_metadata_mode(const Manifest& manifest, MetadataScope scope);

}  // namespace treecast
