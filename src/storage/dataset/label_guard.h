#pragma once

#include "storage/dataset/catalog.h"
#include "storage/dataset/dataset_layout.h"

namespace treecast {

/// Compares a transfer, as it arrives, with the contents that this receiver has published under the same label.
/// At the first difference, a function closes the label's job gate and throws VersionConflictError. `record` describes
/// the frames that are committed so far.
class LabelGuard {
 public:
  LabelGuard(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer);

  /// Call at the end of the manifest.
  void check_manifest(const VersionRecord& record);
  /// Call after each content frame. Finds a difference only while the published version's frame file is kept.
  void check_content_frame(const VersionRecord& record);
  /// Call with the checksum of the whole log. Thread-safe.
  void check_checksum(const Digest& checksum) const;
  /// The checksum that another transfer has published under the label.
  std::optional<Digest> find_earlier_checksum() const;

 private:
  std::optional<VersionRecord> load_published_record() const;
  /// The checksum after each content frame; none if the frame file is missing or damaged.
  std::vector<Digest> load_content_checksums(const VersionRecord& published) const;
  [[noreturn]] void report_conflict() const;

  FileSystem& file_system_;
  Catalog catalog_;
  DatasetLayout layout_;
  TransferIdentity transfer_;
  std::vector<Digest> content_checksums_;
  size_t content_frame_index_ = 0;
};

}  // namespace treecast
