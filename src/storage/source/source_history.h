#pragma once

// What the sender remembers about a dataset's sources. `directory` is SenderStore::get_directory().

#include "protocol/log_store.h"
#include "storage/log/frame_builder.h"
#include "storage/log/trailer.h"
#include "storage/source/sender_state.h"

namespace treecast {

/// The contents that a version label names. Durable before the trailer is sent, and so before any receiver publishes.
struct SentLabel {
  Digest manifest_digest{};
  Digest checksum{};
  bool has_current_access_rules = false;  ///< See SourceFingerprint.
  ContentHashes content_hashes;           ///< Zero if a release before 0.4.0 stored the record.
  bool is_released = false;               ///< No run has proposed these contents, so others may take the label.

  bool operator==(const SentLabel&) const = default;
  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) {
    visit(manifest_digest, checksum, has_current_access_rules, content_hashes, is_released);
  }
};

std::optional<SentLabel> load_sent_label(FileSystem& file_system, const Path& directory, const std::string& label);
/// Returns false if `label` is bound to other contents.
[[nodiscard]] bool bind_label(FileSystem& file_system, const Path& directory, const std::string& label,
                              const SentLabel& binding);
/// True if the label of the current transfer has a binding that is not released.
bool is_current_label_bound(const SenderStore& state);
/// Sets SentLabel::is_released for the label of the current transfer, if that is bound.
void release_current_label(const SenderStore& state);

/// Cancels the current transfer because the members hold `binding`, whose contents may then be sent under the label.
void record_label_conflict(SenderStore& state, const Signed<LabelBinding>& binding);
void save_conflicting_binding(const SenderStore& state, const std::string& label, const Signed<LabelBinding>& binding);
/// True if the label's conflicting binding is a revocation.
bool is_label_revoked(const SenderStore& state, const std::string& label);
/// Throws UsageError if is_label_revoked().
void check_label_is_not_revoked(const SenderStore& state, const std::string& label);
std::optional<Signed<LabelBinding>> load_conflicting_binding(FileSystem& file_system, const Path& directory,
                                                             const std::string& label);

/// What a rollback needs of a complete log. Durable before the trailer is sent.
struct LogSummary {
  TransferIdentity identity;
  Digest configuration_digest{};  ///< See TransferRecord.
  Bytes encoded_manifest;
  Trailer trailer;
  LogPosition content_begin;
  LogPosition content_end;
  Offset log_size = 0;
  std::optional<PublicKey> signing_key;  ///< Unset if release 0.1.0 signed the log, or one before 0.5.0 imported it.

  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) {
    visit(identity, configuration_digest, encoded_manifest, trailer, content_begin, content_end, log_size, signing_key);
  }
};

/// The file that holds the content frame headers of a transfer, concatenated.
Path get_header_path(const Path& directory, TransferId transfer_id);

void save_log_summary(FileSystem& file_system, const Path& directory, const LogSummary& summary);
std::optional<LogSummary> load_log_summary(FileSystem& file_system, const Path& directory, TransferId transfer_id);
/// True if the transfer's summary exists, but cannot be read.
bool is_log_summary_damaged(FileSystem& file_system, const Path& directory, TransferId transfer_id);

/// Stores the SHA-256 of each regular file of a complete log, in manifest order.
void save_file_digests(FileSystem& file_system, const Path& directory, TransferId transfer_id,
                       std::vector<Digest> digests);
/// Returns those digests, or else the ones in the log's trailer. Empty if neither has them.
std::vector<Digest> load_file_digests(FileSystem& file_system, const Path& directory, const LogSummary& summary);
/// True if `key` has signed the frame headers that `state` stores for a transfer.
bool is_dataset_signed_by(const SenderStore& state, TransferId transfer_id, const PublicKey& key);
/// True if `summary` names its key, or is_dataset_signed_by() has a header to check. Empty files have none.
bool can_identify_signing_key(const SenderStore& state, const LogSummary& summary);
/// The keys that have signed the transfers of `label` that `state` has delivered.
std::vector<PublicKey> list_signing_keys(const SenderStore& state, const std::string& label);

/// Records that a transfer's source changed, which its fingerprint may not show.
void mark_source_changed(FileSystem& file_system, const Path& directory, TransferId transfer_id);
bool is_source_marked_changed(FileSystem& file_system, const Path& directory, TransferId transfer_id);

}  // namespace treecast
