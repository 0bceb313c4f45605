#pragma once

#include "storage/fs/file_decoder.h"
#include "storage/log/manifest.h"

namespace treecast {

/// Decodes a stored manifest in batches of entries. Unlike decode_manifest(), it does not validate their paths, so the
/// bytes must be this host's own. Copies read independently.
class ManifestReader {
 public:
  /// Reads all of `range` once, because the groups follow the entries.
  ManifestReader(const ByteSupplier& supplier, Range range);

  bool is_valid() const { return is_valid_ && entry_decoder_.is_valid() && group_decoder_.is_valid(); }
  /// The manifest without its entries.
  const Manifest& get_root() const { return root_; }
  size_t get_remaining_count() const { return remaining_count_; }
  /// Replaces `entries` with the next ones, at most `max_count`.
  void read_entries(size_t max_count, std::vector<ManifestEntry>& entries);

 private:
  GroupIndex read_group_index();

  FileDecoder entry_decoder_;
  FileDecoder group_decoder_;
  Manifest root_;
  ManifestEntry previous_;
  size_t remaining_count_ = 0;
  bool is_valid_ = true;
};

}  // namespace treecast
