#pragma once

#include "storage/fs/file_system.h"
#include "wire/announcement.h"

namespace treecast {

/// What a receiver records when it publishes a version.
struct VersionRecord {
  TransferIdentity transfer;     ///< Holds the dataset's name and the version label.
  uint64_t sequence_number = 0;  ///< Orders the versions by when they became current. Zero if this one never did.
  Digest checksum{};
  Digest manifest_checksum{};  ///< The checksum of the log up to the end of the manifest.
  Offset log_size = 0;
  uint64_t content_size = 0;
  uint64_t file_count = 0;
  uint64_t generation = 0;              ///< Of the announcement at the publication. Zero before release 0.3.0.
  bool allows_revoked = false;          ///< See Announcement.
  uint64_t resumed_generation = 0;      ///< Of the latest run that found this version published already.
  ContentHashes content_hashes;         ///< Of the label's binding. Zero before release 0.4.0.
  uint64_t uncommitted_generation = 0;  ///< Like resumed_generation, but this member has not seen that run's commit.

  uint64_t get_latest_generation() const { return std::max({generation, resumed_generation, uncommitted_generation}); }
  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) {
    visit(transfer, sequence_number, checksum, manifest_checksum, log_size, content_size, file_count, generation,
          allows_revoked, resumed_generation, content_hashes, uncommitted_generation);
  }
};

struct PublishedVersion {
  VersionRecord record;
  Path directory;  ///< The immutable version directory, below the data directory as it was given.
  bool is_current = false;
  bool is_damaged = false;
  bool has_conflict = false;  ///< Release 0.1.0 saw other contents under this label, and no push has settled it since.
  bool is_hook_pending = false;  ///< The on-complete hook has not yet finished for this publication.
};

/// Protects a version from clean-up until it is destroyed.
struct VersionHold {
  PublishedVersion version;
  std::unique_ptr<File> label_lock;
  /// Keeps the directory that a job may be working in, should a new transfer of the same contents replace it.
  std::unique_ptr<File> directory_lock;
};

/// The published versions in a data directory. Works from any process and thread, with or without a running
/// receiver. Functions block and throw Error; an invalid `name` or `label` is a UsageError. Only mark_damaged()
/// and clear_pending_hook() need write access.
class Catalog {
 public:
  Catalog(FileSystem& file_system, Path data_directory);

  std::vector<std::string> list_datasets() const;
  /// In order of publication, damaged versions included.
  std::vector<PublishedVersion> list_versions(const std::string& name) const;
  /// Returns a published version, damaged or not. Without a label, the current version.
  std::optional<PublishedVersion> find_version(const std::string& name, const std::optional<std::string>& label) const;
  /// True if `label` has a directory and a record file. If find_version() omits it, that record is damaged, whereas a
  /// withdrawn version has none.
  bool has_record_file(const std::string& name, const std::string& label) const;
  /// True if `current` names `label`, even if its record or directory is lost.
  bool is_current(const std::string& name, const std::string& label) const;
  /// True if `label` is being published. Its gate opens in the same rename that switches `current`.
  bool is_next(const std::string& name, const std::string& label) const;
  /// The job gate: returns the version if it is published, not damaged, and has `checksum` or else no conflict.
  /// With only a checksum, the newest such version. With neither argument, the current version.
  std::optional<PublishedVersion> find_usable_version(const std::string& name, const std::optional<std::string>& label,
                                                      const std::optional<Digest>& checksum = std::nullopt) const;
  /// Like find_usable_version(), and holds the version.
  std::optional<VersionHold> hold_version(const std::string& name, const std::optional<std::string>& label,
                                          const std::optional<Digest>& checksum = std::nullopt) const;

  /// Durably closes the job gate for a version, until a receiver has re-verified and repaired it. If the mark cannot be
  /// stored, deletes the version's snapshot, which closes the gate without free space, and then throws.
  /// Pass false for `raises_count` if no staged tree can have been verified long before the damage was found.
  void mark_damaged(const std::string& name, const std::string& label, bool raises_count = true) const;
  /// Rises with mark_damaged() for any version of the dataset.
  uint64_t get_damage_count(const std::string& name) const;
  /// Records that the on-complete hook has run.
  void clear_pending_hook(const std::string& name, const std::string& label) const;

 private:
  std::optional<VersionHold> try_hold_version(const std::string& name, const std::string& label,
                                              const std::optional<Digest>& checksum) const;

  FileSystem& file_system_;
  Path data_directory_;
};

}  // namespace treecast
