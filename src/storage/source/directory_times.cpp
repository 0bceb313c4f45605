#include "storage/source/directory_times.h"

#include "crypto/sha256.h"
#include "storage/fs/file_operations.h"
#include "storage/source/source_history.h"

namespace treecast {
namespace {

struct ManifestRecord {
  std::string label;
  Bytes encoded_manifest;

  void visit_fields(auto& visit) { visit(label, encoded_manifest); }
};

Path get_manifest_path(const Path& directory, TransferId id) {
  return get_transfer_directory(directory, id) / "manifest";
}

/// False if `label` is known to name other contents than those of the transfer `id`, or if it names none yet and that
/// transfer cannot be resumed.
bool may_define_label(const SenderStore& state, const std::string& label, TransferId id, const Manifest& manifest) {
  FileSystem& file_system = state.get_file_system();
  if (const auto conflict = load_conflicting_binding(file_system, state.get_directory(), label)) {
    const std::optional<LogSummary> summary = load_log_summary(file_system, state.get_directory(), id);
    return summary && summary->trailer.checksum == conflict->value.checksum;
  }
  if (const auto sent = load_sent_label(file_system, state.get_directory(), label); sent && !sent->is_released) {
    return sent->manifest_digest == compute_sha256(encode_manifest(manifest));
  }
  return id == state.get_transfer()->identity.id && state.get_transfer()->outcome != TransferOutcome::kCancelled;
}

/// Returns the transfers whose manifests the state keeps. It has a current one.
std::vector<TransferId> list_transfer_ids(const SenderStore& state) {
  const TransferRecord& current = state.get_transfer().value();
  std::vector<TransferId> ids = current.delivered_ids;
  ids.insert(ids.begin(), current.identity.id);
  if (current.abandoned_id) ids.push_back(*current.abandoned_id);
  return ids;
}

/// True if the manifests differ at most in the times of directories.
bool has_same_entries(const Manifest& left, const Manifest& right) {
  const auto has_same_time = [](const ManifestEntry& left_entry, const ManifestEntry& right_entry) {
    return left_entry.type == EntryType::kDirectory ||
           left_entry.modification_time_ns == right_entry.modification_time_ns;
  };
  return std::ranges::equal(left.entries, right.entries, has_same_time) &&
         encode_manifest_without_times(left) == encode_manifest_without_times(right);
}

void assign_times(const Manifest& stored, Manifest& manifest) {
  for (size_t index = 0; index < manifest.entries.size(); ++index)
    manifest.entries[index].modification_time_ns = stored.entries[index].modification_time_ns;
}

}  // namespace

std::optional<Manifest> load_transfer_manifest(const SenderStore& state, TransferId id, const std::string& label) {
  if (const auto record = load_record_if_readable<ManifestRecord>(state.get_file_system(),
                                                                  get_manifest_path(state.get_directory(), id))) {
    return record->label == label ? decode_manifest(record->encoded_manifest) : std::nullopt;
  }
  const std::optional<LogSummary> summary = load_log_summary(state.get_file_system(), state.get_directory(), id);
  return summary && summary->identity.version == label ? decode_manifest(summary->encoded_manifest) : std::nullopt;
}

void save_transfer_manifest(const SenderStore& state, const Manifest& manifest) {
  save_transfer_manifest(state.get_file_system(), state.get_directory(), state.get_transfer().value().identity,
                         encode_manifest(manifest));
}

void save_transfer_manifest(FileSystem& file_system, const Path& directory, const TransferIdentity& transfer,
                            const Bytes& encoded_manifest) {
  save_record(file_system, get_manifest_path(directory, transfer.id),
              ManifestRecord{transfer.version, encoded_manifest});
}

bool copy_directory_times(const SenderStore& state, const TransferIdentity& transfer, Manifest& manifest) {
  const std::optional<Manifest> stored = load_transfer_manifest(state, transfer.id, transfer.version);
  if (!stored || !has_same_entries(*stored, manifest)) return false;
  assign_times(*stored, manifest);
  return true;
}

void restore_directory_times(const SenderStore& state, const std::string& label, Manifest& manifest) {
  const std::optional<TransferRecord>& current = state.get_transfer();
  if (!current) return;
  if (current->identity.version != label && !load_sent_label(state.get_file_system(), state.get_directory(), label))
    return;
  for (const TransferId id : list_transfer_ids(state)) {
    const std::optional<Manifest> stored = load_transfer_manifest(state, id, label);
    if (stored && has_same_entries(*stored, manifest) && may_define_label(state, label, id, *stored))
      return assign_times(*stored, manifest);
  }
}

bool differs_only_in_times(const SenderStore& state, const std::string& label, const Manifest& manifest) {
  return state.get_transfer() && std::ranges::any_of(list_transfer_ids(state), [&](TransferId id) {
           const std::optional<Manifest> stored = load_transfer_manifest(state, id, label);
           return stored && may_define_label(state, label, id, *stored) &&
                  encode_manifest_without_times(*stored) == encode_manifest_without_times(manifest);
         });
}

}  // namespace treecast
