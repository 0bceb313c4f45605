#pragma once

#include "storage/source/sender_transfer.h"
#include "storage/source/source_tree.h"
#include "wire/history_messages.h"

namespace treecast {

/// A dataset's log, produced from the source files while it is sent.
class DatasetSource : public SenderSource {
 public:
  /// A push produces no content before this call. The chunks of the stored transfers `base_ids` become reusable.
  /// Throws Error if has_unnamed_groups(), and a group of a base has lost its name.
  virtual void start_production(const std::vector<TransferId>& /*base_ids*/) {}
  virtual bool has_unnamed_groups() const { return false; }
  /// Manifest::get_content_size() is the dataset's size.
  virtual const Manifest& get_manifest() const = 0;
  /// The SHA-256 of the manifest's regular file with this index, if it is known. Unknown until
  /// SourceStatus::final_digest is set, which does not wait for it.
  virtual std::optional<Digest> find_file_digest(size_t file_index) const = 0;
  /// True from SourceStatus::final_digest until find_file_digest() has its final results.
  virtual bool is_hashing_files() const { return false; }
  /// Explains why a file's digest is unknown, or was not stored. It does not fail the send.
  virtual std::optional<std::string> get_digest_error() const { return std::nullopt; }
};

/// A log of the requested label that was copied from the members into the state.
struct ImportedLog {
  TransferIdentity identity;
  bool is_published = false;
};

struct DatasetRequest {
  Path source_path;                    ///< A file or a directory.
  std::optional<std::string> version;  ///< --version.
  std::string default_version;         ///< Used without `version`, unless an unfinished send has the same source.
  SourceOptions source_options;
  bool allows_shrink = false;  ///< --allow-shrink.
  std::function<void(const std::string&)> log_warning = [](const std::string&) {};
  std::optional<KeptLog> previous_version;  ///< The members' current version. Default: the last one that was delivered.
  bool allows_revoked = false;              ///< --allow-revoked.
  std::optional<ImportedLog> imported_log;
  bool omits_file_digests = false;  ///< --no-file-digests.
  /// If set, called before the transfer is recorded, but after `imported_log` may have been adopted. May throw.
  std::function<void(const SourceTree&)> check_source;
};

/// The version that `state` delivered last. Returns nullopt if there is none, or if its summary is lost or damaged.
std::optional<KeptLog> find_delivered_version(const SenderStore& state);

/// Throws UsageError if `manifest` has no file, no content after a version with some, or under half the content of a
/// large previous version, unless `dataset` allows that.
void check_source_size(const SenderStore& state, const DatasetRequest& dataset, const Manifest& manifest);

/// Scans the source, and resumes the stored transfer or durably records a new one; docs/state-format.md has the rules.
/// Blocks; call it on the event loop's thread. Throws UsageError for an invalid source or label, for a label that
/// names a different source, and for a source that is empty or has shrunk.
SenderTransfer<DatasetSource> open_dataset_transfer(SenderStore& state, const TransferRequest& request,
                                                    const DatasetRequest& dataset);

}  // namespace treecast
