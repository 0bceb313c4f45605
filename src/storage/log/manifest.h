#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace treecast {

constexpr size_t kMaxManifestEntryCount = 2'000'000;
constexpr uint64_t kMaxContentSize = uint64_t{1} << 56;
constexpr size_t kMaxEntryNameSize = 255;
/// For a path and for a link target. Leaves 1,023 bytes of PATH_MAX for the receiver's version directory.
constexpr size_t kMaxEntryPathSize = 3072;
/// For an encoded manifest, and for the sum of its paths and link targets.
constexpr uint64_t kMaxManifestSize = 1024 * kMiB;

enum class EntryType : uint8_t { kFile, kDirectory, kSymlink, kMaxValue = kSymlink };

/// An index into Manifest::groups.
using GroupIndex = uint16_t;
constexpr GroupIndex kNoGroup = 0xffff;

struct ManifestGroup {
  std::string name;
  uint32_t id = 0;  ///< On this host. Set by a receiver, and not encoded.

  bool operator==(const ManifestGroup&) const = default;
};

/// True if `mode` gives the group other read or search access than other users.
constexpr bool depends_on_group(uint32_t mode) { return ((mode ^ (mode >> 3)) & 05) != 0; }

struct ManifestEntry {
  std::string path;  ///< Relative to the dataset's root. Components hold any bytes but '/' and NUL.
  EntryType type = EntryType::kFile;
  uint16_t mode = 0;                  ///< Permission bits, at most 0777.
  int64_t modification_time_ns = 0;   ///< Since the Unix epoch.
  uint64_t size = 0;                  ///< Zero unless the entry is a file.
  uint64_t content_offset = 0;        ///< The sum of the sizes of all earlier entries.
  std::string link_target;            ///< Empty unless the entry is a symbolic link.
  GroupIndex group_index = kNoGroup;  ///< Set only if the mode depends on the group, and that has a name.

  uint64_t get_content_end() const { return content_offset + size; }
  bool operator==(const ManifestEntry&) const = default;
};

/// A dataset's entries, without the root directory, in depth-first order: a directory precedes its children, and
/// siblings are sorted bytewise by name. The dataset's content is its files, concatenated in this order.
struct Manifest {
  std::vector<ManifestEntry> entries;
  uint16_t root_mode = 0755;  ///< The permission bits of the root directory, at most 0777.
  GroupIndex root_group_index = kNoGroup;
  std::vector<ManifestGroup> groups;

  /// Has no modification time.
  ManifestEntry get_root_entry() const {
    return {.type = EntryType::kDirectory, .mode = root_mode, .group_index = root_group_index};
  }
  uint64_t get_content_size() const { return entries.empty() ? 0 : entries.back().get_content_end(); }
  /// The number of regular files, empty ones included.
  size_t count_files() const;
  /// Returns the index of the entry that holds the byte at `content_offset`, which is below get_content_size().
  size_t find_entry_index(uint64_t content_offset) const;
  /// Returns the entry with exactly this path, or nullptr.
  const ManifestEntry* find_entry(std::string_view path) const;
  /// Returns the indexes of the links that are absolute or resolve outside the root, also through other links.
  std::vector<size_t> list_escaping_links() const;

  bool operator==(const Manifest&) const = default;
};

Bytes encode_manifest(const Manifest& manifest);
/// The encoding of `manifest` with every modification time set to 0.
Bytes encode_manifest_without_times(const Manifest& manifest);

/// `bytes` is the concatenated payload of the manifest frames. In the result, paths are unique, every parent is a
/// directory entry, and no path or link leaves the root.
[[nodiscard]] std::optional<Manifest> decode_manifest(ByteView bytes);

}  // namespace treecast
