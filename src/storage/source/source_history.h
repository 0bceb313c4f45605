#pragma once

// What the sender remembers about a dataset's sources. `directory` is SenderStore::get_directory().

#include "protocol/log_store.h"
#include "storage/log/frame_builder.h"
#include "storage/log/trailer.h"
#include "storage/source/sender_state.h"

namespace treecast {

/// The contents that a version label names. Durable before the trailer is sent, and so before any receiver publishes.
struct LabelBinding {
  Digest manifest_digest{};
  Digest checksum{};

  bool operator==(const LabelBinding&) const = default;
  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) { visit(manifest_digest, checksum); }
};

std::optional<LabelBinding> load_label_binding(FileSystem& file_system, const Path& directory,
                                               const std::string& label);
/// Returns false if `label` is bound to other contents.
[[nodiscard]] bool bind_label(FileSystem& file_system, const Path& directory, const std::string& label,
                              const LabelBinding& binding);

struct ReportedLabelsRecord {
  std::vector<ReportedLabel> reports;

  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) { visit(reports); }
};

std::vector<ReportedLabel> load_reported_labels(FileSystem& file_system, const Path& directory,
                                                const std::string& label);
void save_reported_labels(FileSystem& file_system, const Path& directory, const std::string& label,
                          const std::vector<ReportedLabel>& reports);

/// What a rollback needs of a complete log. Durable before the trailer is sent.
struct LogSummary {
  TransferIdentity identity;
  Digest configuration_digest{};  ///< See TransferRecord.
  Bytes encoded_manifest;
  Trailer trailer;
  LogPosition content_begin;
  LogPosition content_end;
  Offset log_size = 0;

  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) {
    visit(identity, configuration_digest, encoded_manifest, trailer, content_begin, content_end, log_size);
  }
};

void save_log_summary(FileSystem& file_system, const Path& directory, const LogSummary& summary);
std::optional<LogSummary> load_log_summary(FileSystem& file_system, const Path& directory, TransferId transfer_id);

/// Records that a transfer's source changed, which its fingerprint may not show.
void mark_source_changed(FileSystem& file_system, const Path& directory, TransferId transfer_id);
bool is_source_marked_changed(FileSystem& file_system, const Path& directory, TransferId transfer_id);

}  // namespace treecast
