#include "storage/source/source_history.h"

#include <fmt/format.h>

#include "storage/fs/file_operations.h"
#include "storage/log/header_file.h"

namespace treecast {
namespace {

Path get_binding_path(const Path& directory, const std::string& label) { return directory / "labels" / label; }

Path get_conflict_path(const Path& directory, const std::string& label) { return directory / "conflicts" / label; }

Path get_mark_path(const Path& directory, TransferId transfer_id) {
  return get_transfer_directory(directory, transfer_id) / "source-changed";
}

Path get_summary_path(const Path& directory, TransferId transfer_id) {
  return get_transfer_directory(directory, transfer_id) / "summary";
}

Path get_digests_path(const Path& directory, TransferId transfer_id) {
  return get_transfer_directory(directory, transfer_id) / "digests";
}

struct FileDigestsRecord {
  std::vector<Digest> digests;

  void visit_fields(auto& visit) { visit(digests); }
};

Bytes read_first_header(const SenderStore& state, TransferId transfer_id) {
  const Path path = get_header_path(state.get_directory(), transfer_id);
  if (!state.get_file_system().get_status(path)) return {};
  return read_header_bytes(*state.get_file_system().open_file(path, OpenMode::kRead), 0);
}

}  // namespace

std::optional<SentLabel> load_sent_label(FileSystem& file_system, const Path& directory, const std::string& label) {
  return load_record_if_readable<SentLabel>(file_system, get_binding_path(directory, label));
}

bool bind_label(FileSystem& file_system, const Path& directory, const std::string& label, const SentLabel& binding) {
  const std::optional<SentLabel> stored = load_sent_label(file_system, directory, label);
  if (stored && !stored->is_released && stored->checksum != binding.checksum) return false;
  const Path path = get_binding_path(directory, label);
  create_directories(file_system, path.parent_path());
  save_record(file_system, path, binding);
  return true;
}

bool is_current_label_bound(const SenderStore& state) {
  const std::string& label = state.get_transfer().value().identity.version;
  const std::optional<SentLabel> binding = load_sent_label(state.get_file_system(), state.get_directory(), label);
  return binding && !binding->is_released;
}

void release_current_label(const SenderStore& state) {
  const std::string& label = state.get_transfer().value().identity.version;
  std::optional<SentLabel> binding = load_sent_label(state.get_file_system(), state.get_directory(), label);
  if (!binding) return;
  binding->is_released = true;
  save_record(state.get_file_system(), get_binding_path(state.get_directory(), label), *binding);
}

void record_label_conflict(SenderStore& state, const Signed<LabelBinding>& binding) {
  const std::string& label = state.get_transfer().value().identity.version;
  save_conflicting_binding(state, label, binding);
  state.get_file_system().remove(get_binding_path(state.get_directory(), label));
  state.record_outcome(TransferOutcome::kCancelled);
}

void save_conflicting_binding(const SenderStore& state, const std::string& label, const Signed<LabelBinding>& binding) {
  const Path path = get_conflict_path(state.get_directory(), label);
  create_directories(state.get_file_system(), path.parent_path());
  save_record(state.get_file_system(), path, binding);
}

bool is_label_revoked(const SenderStore& state, const std::string& label) {
  const auto binding = load_conflicting_binding(state.get_file_system(), state.get_directory(), label);
  return binding && binding->value.state == BindingState::kRevoked;
}

void check_label_is_not_revoked(const SenderStore& state, const std::string& label) {
  if (!is_label_revoked(state, label)) return;
  throw UsageError(
      fmt::format("version {:?} of dataset {:?} was revoked, and cannot be used again", label, state.get_name()));
}

std::optional<Signed<LabelBinding>> load_conflicting_binding(FileSystem& file_system, const Path& directory,
                                                             const std::string& label) {
  return load_record_if_readable<Signed<LabelBinding>>(file_system, get_conflict_path(directory, label));
}

Path get_header_path(const Path& directory, TransferId transfer_id) {
  return get_transfer_directory(directory, transfer_id) / "headers";
}

void save_log_summary(FileSystem& file_system, const Path& directory, const LogSummary& summary) {
  save_record(file_system, get_summary_path(directory, summary.identity.id), summary);
}

std::optional<LogSummary> load_log_summary(FileSystem& file_system, const Path& directory, TransferId transfer_id) {
  return load_record_if_readable<LogSummary>(file_system, get_summary_path(directory, transfer_id));
}

bool is_log_summary_damaged(FileSystem& file_system, const Path& directory, TransferId transfer_id) {
  return read_record_if_readable<LogSummary>(file_system, get_summary_path(directory, transfer_id)).is_damaged;
}

void save_file_digests(FileSystem& file_system, const Path& directory, TransferId transfer_id,
                       std::vector<Digest> digests) {
  save_record(file_system, get_digests_path(directory, transfer_id), FileDigestsRecord{std::move(digests)});
}

std::vector<Digest> load_file_digests(FileSystem& file_system, const Path& directory, const LogSummary& summary) {
  if (!summary.trailer.file_digests.empty()) return summary.trailer.file_digests;
  return load_record_if_readable<FileDigestsRecord>(file_system, get_digests_path(directory, summary.identity.id))
      .value_or(FileDigestsRecord{})
      .digests;
}

bool is_dataset_signed_by(const SenderStore& state, TransferId transfer_id, const PublicKey& key) {
  const Bytes bytes = read_first_header(state, transfer_id);
  const std::optional<FrameHeader> header = decode_frame_header(bytes);
  return header && verify_frame_header(bytes, transfer_id, header->log_offset, Verifier({key}));
}

bool can_identify_signing_key(const SenderStore& state, const LogSummary& summary) {
  return summary.signing_key || decode_frame_header(read_first_header(state, summary.identity.id));
}

std::vector<PublicKey> list_signing_keys(const SenderStore& state, const std::string& label) {
  std::vector<PublicKey> keys;
  if (!state.get_transfer()) return keys;
  for (const TransferId id : state.get_transfer()->delivered_ids) {
    const std::optional<LogSummary> summary = load_log_summary(state.get_file_system(), state.get_directory(), id);
    if (summary && summary->identity.version == label && summary->signing_key) keys.push_back(*summary->signing_key);
  }
  return keys;
}

void mark_source_changed(FileSystem& file_system, const Path& directory, TransferId transfer_id) {
  replace_file(file_system, get_mark_path(directory, transfer_id), {});
}

bool is_source_marked_changed(FileSystem& file_system, const Path& directory, TransferId transfer_id) {
  return file_system.get_status(get_mark_path(directory, transfer_id)).has_value();
}

}  // namespace treecast
