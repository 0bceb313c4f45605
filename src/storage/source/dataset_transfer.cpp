#include "storage/source/dataset_transfer.h"

#include <fmt/format.h>

#include "crypto/sha256.h"
#include "storage/source/dataset_pipeline.h"
#include "storage/source/directory_times.h"
#include "storage/source/notice_journal.h"
#include "storage/source/source_access.h"
#include "storage/source/source_history.h"
#include "storage/source/source_scanner.h"

namespace treecast {
namespace {

/// Smaller datasets may shrink to any size but 0.
constexpr uint64_t kMinProtectedSize = 100'000'000;

std::optional<SentLabel> find_binding(const SenderStore& state, const std::string& label) {
  return load_sent_label(state.get_file_system(), state.get_directory(), label);
}

/// True if a send of the same source without --version resumes or promotes `stored`.
bool is_continuable(const std::optional<TransferRecord>& stored) {
  return stored && !stored->identity.is_retirement() &&
         (stored->outcome == TransferOutcome::kUnfinished ||
          (stored->outcome == TransferOutcome::kDelivered && stored->is_delivery_partial));
}

/// Returns the manifest digest that release 0.2.0 or earlier stored for the version that `dataset` may continue.
std::optional<Digest> find_earlier_manifest(const SenderStore& state, const DatasetRequest& dataset) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  if (!dataset.version && !is_continuable(stored)) return std::nullopt;
  const std::string& label = dataset.version ? *dataset.version : stored->identity.version;
  const auto get_earlier_digest = [](const auto& record) {
    return record.has_current_access_rules ? std::nullopt : std::optional(record.manifest_digest);
  };
  if (const std::optional<SentLabel> binding = find_binding(state, label)) return get_earlier_digest(*binding);
  return is_continuable(stored) && stored->identity.version == label ? get_earlier_digest(stored->source)
                                                                     : std::nullopt;
}

/// Scans the source, with the directory times of the version that `dataset` may continue.
SourceTree scan_continued_source(const SenderStore& state, const DatasetRequest& dataset,
                                 const SourceOptions& options) {
  SourceTree tree = scan_source(state.get_file_system(), dataset.source_path, options);
  if (dataset.imported_log && copy_directory_times(state, dataset.imported_log->identity, tree.manifest)) return tree;
  if (dataset.version) {
    restore_directory_times(state, *dataset.version, tree.manifest);
  } else if (is_continuable(state.get_transfer())) {
    restore_directory_times(state, state.get_transfer()->identity.version, tree.manifest);
  }
  return tree;
}

/// Returns the source as release 0.2.0 or earlier scanned it, if the label that `dataset` continues needs that in place
/// of `tree`: a checksum covers the permissions. Throws UsageError if those admit a user whom a parent directory
/// denies.
std::optional<SourceTree> scan_earlier_source(const SenderStore& state, const DatasetRequest& dataset,
                                              const SourceTree& tree) {
  const std::optional<Digest> earlier_digest = find_earlier_manifest(state, dataset);
  if (!earlier_digest || earlier_digest == tree.compute_fingerprint().manifest_digest) return std::nullopt;
  for (const AccessRules rules : {AccessRules::kRelease020, AccessRules::kRelease010}) {
    SourceOptions options = dataset.source_options;
    options.access_rules = rules;
    SourceTree earlier_tree = scan_continued_source(state, dataset, options);
    if (earlier_digest != earlier_tree.compute_fingerprint().manifest_digest) continue;
    if (tree.restricting_directories.empty()) return earlier_tree;
    // As for any changed source, the send generates another label.
    if (!dataset.version && state.get_transfer()->identity.has_generated_label) break;
    throw UsageError(
        fmt::format("an earlier release began version {:?} with permissions that admit users whom the parent directory "
                    "{:?} denies; "
                    "send the source with a new --version, or keep those permissions with --ignore-parent-modes",
                    dataset.version ? *dataset.version : state.get_transfer()->identity.version,
                    tree.restricting_directories.begin()->string()));
  }
  return std::nullopt;
}

SourceTree scan_version_source(const SenderStore& state, const DatasetRequest& dataset) {
  SourceTree tree = scan_continued_source(state, dataset, dataset.source_options);
  for (const Path& path : tree.skipped_directories) {
    dataset.log_warning(fmt::format("skipping the unreadable directory {:?}", path.string()));
  }
  if (std::optional<SourceTree> earlier_tree = scan_earlier_source(state, dataset, tree)) {
    dataset.log_warning(
        "this version keeps the permissions that an earlier release sent, which give a group no access "
        "of its own; a new --version does");
    return std::move(*earlier_tree);
  }
  for (const uint32_t group_id : tree.unnamed_group_ids) {
    if (const std::optional<TransferRecord>& previous = state.get_transfer()) {
      const TransferIdentity& identity = previous->identity;
      check_groups_resolve(state.get_file_system(), tree,
                           load_transfer_manifest(state, identity.id, identity.version).value_or(Manifest{}),
                           identity.version);
    }
    dataset.log_warning(fmt::format(
        "the source's group {} has no name on this host, so the copies give it no access of its own", group_id));
  }
  for (const Path& path : tree.restricting_directories) {
    dataset.log_warning(
        fmt::format("the parent directory {:?} denies some users access to the source, so the copies deny it too; "
                    "--ignore-parent-modes lifts that",
                    path.string()));
  }
  return tree;
}

/// True if nothing shows that `tree` differs from the source of the current transfer. May read the source.
bool is_stored_source(const SenderStore& state, const SourceTree& tree, const SourceFingerprint& source) {
  const TransferRecord& stored = state.get_transfer().value();
  if (stored.source.manifest_digest != source.manifest_digest ||
      is_source_marked_changed(state.get_file_system(), state.get_directory(), stored.identity.id)) {
    return false;
  }
  if (stored.source.change_digest == source.change_digest) return true;
  const bool is_rollback = stored.source.change_digest == Digest{};
  return !is_rollback && matches_stored_headers(state.get_file_system(), tree,
                                                get_header_path(state.get_directory(), stored.identity.id));
}

std::string generate_label(const SenderStore& state, const DatasetRequest& dataset) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  // Two sends within the resolution of a timestamp get distinct labels.
  std::string label = dataset.default_version;
  for (int suffix = 2; find_binding(state, label) || (stored && stored->identity.version == label); ++suffix) {
    label = fmt::format("{}.{}", dataset.default_version, suffix);
  }
  return label;
}

/// Throws UsageError if the label of `record` is bound to another source. The content is compared later, while the log
/// is produced, so that an identical copy of the source is accepted.
void check_label_is_usable(const SenderStore& state, const TransferRecord& record, const Manifest& manifest) {
  const std::string& label = record.identity.version;
  const std::optional<SentLabel> binding = find_binding(state, label);
  if (!binding || binding->is_released || binding->manifest_digest == record.source.manifest_digest) return;
  throw UsageError(fmt::format(
      "the source changed after the send of version {:?} of dataset {:?} began, or --exclude, --copy-links or "
      "--ignore-parent-modes did; send it with a new --version{}",
      label, record.identity.name,
      differs_only_in_times(state, label, manifest)
          ? ". In the list of files, only modification times differ (`cp -a` keeps them); contents were not compared"
          : ""));
}

/// Sets and checks the label of `record`, whose source is `tree`.
void assign_label(const SenderStore& state, const DatasetRequest& dataset, const SourceTree& tree,
                  TransferRecord& record) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  if (dataset.version) {
    record.identity.version = *dataset.version;
  } else if (is_continuable(stored) && !(dataset.allows_revoked && is_label_revoked(state, stored->identity.version)) &&
             is_stored_source(state, tree, record.source)) {
    record.identity.version = stored->identity.version;
    record.identity.has_generated_label = stored->identity.has_generated_label;
  } else {
    record.identity.version = generate_label(state, dataset);
    record.identity.has_generated_label = true;
  }
  check_label_is_not_revoked(state, record.identity.version);
  if (dataset.version) check_label_is_usable(state, record, tree.manifest);
}

/// Makes an earlier delivered transfer of the version in `record` the current one, so that its holders fetch nothing.
void restore_delivered_transfer(SenderStore& state, TransferRecord record) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  const std::optional<SentLabel> binding = find_binding(state, record.identity.version);
  if (!stored || !binding || stored->identity.version == record.identity.version) return;
  for (const TransferId id : stored->delivered_ids) {
    const std::optional<LogSummary> summary = load_log_summary(state.get_file_system(), state.get_directory(), id);
    if (!summary || summary->identity.version != record.identity.version ||
        summary->trailer.checksum != binding->checksum ||
        summary->configuration_digest != record.configuration_digest ||
        compute_sha256(summary->encoded_manifest) != record.source.manifest_digest) {
      continue;
    }
    record.identity = summary->identity;
    record.outcome = TransferOutcome::kDelivered;
    record.delivered_ids = stored->delivered_ids;
    record.is_delivery_partial = stored->is_delivery_partial;
    return state.begin_transfer(std::move(record));
  }
}

/// Makes the members' published log of the version in `record` the current transfer if `tree` is its source, so that
/// its holders fetch nothing. Reads the source.
void adopt_imported_log(SenderStore& state, const TransferRequest& request, const ImportedLog& log,
                        const SourceTree& tree, TransferRecord record) {
  const TransferId id = log.identity.id;
  const std::optional<LogSummary> summary = load_log_summary(state.get_file_system(), state.get_directory(), id);
  if (!log.is_published || !summary || summary->identity != log.identity || log.identity.log_begin != 0 ||
      compute_sha256(summary->encoded_manifest) != record.source.manifest_digest ||
      !is_dataset_signed_by(state, id, request.signer.get_public_key()) ||
      !matches_stored_headers(state.get_file_system(), tree, get_header_path(state.get_directory(), id))) {
    return;
  }
  record.identity = log.identity;
  if (const std::optional<TransferRecord>& previous = state.get_transfer()) {
    record.delivered_ids = previous->delivered_ids;
    record.is_delivery_partial = previous->is_delivery_partial;
    // The state has the journal of an earlier command. As a delivered transfer, this one readmits its ejected members.
    if (previous->was_delivered(id) || previous->abandoned_id == id || previous->identity.id == id)
      record.outcome = TransferOutcome::kDelivered;
  }
  state.begin_transfer(std::move(record));
}

bool is_resumable(const SenderStore& state, const TransferRecord& record) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  if (!stored || stored->identity.version != record.identity.version) return false;
  if (stored->configuration_digest != record.configuration_digest) return false;
  if (stored->source.manifest_digest != record.source.manifest_digest) return false;
  // Members may hold a trailer with file digests, which only the summary can reproduce.
  if (is_log_summary_damaged(state.get_file_system(), state.get_directory(), stored->identity.id)) return false;
  if (stored->outcome != TransferOutcome::kUnfinished) return stored->outcome == TransferOutcome::kDelivered;
  // Members may hold frames whose headers a power loss took from the state. Only `change_digest` shows that the source
  // still matches them; otherwise a new transfer reuses the chunks.
  return stored->source.change_digest == record.source.change_digest &&
         !is_source_marked_changed(state.get_file_system(), state.get_directory(), stored->identity.id);
}

}  // namespace

std::optional<KeptLog> find_delivered_version(const SenderStore& state) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  if (!stored || stored->delivered_ids.empty()) return {};
  const auto summary = load_log_summary(state.get_file_system(), state.get_directory(), stored->delivered_ids.front());
  if (!summary) return std::nullopt;
  return KeptLog{summary->identity, summary->content_end.content_offset};
}

// An unmounted or half-written source would displace the good versions that the receivers keep.
void check_source_size(const SenderStore& state, const DatasetRequest& dataset, const Manifest& manifest) {
  if (dataset.allows_shrink) return;
  const auto refuse_source = [&](std::string_view reason) {
    throw UsageError(
        fmt::format("source {:?} {}; check that it is mounted and complete, or send it with --allow-shrink",
                    dataset.source_path.string(), reason));
  };
  if (manifest.count_files() == 0) refuse_source("is empty: it has no regular file");
  const KeptLog previous =
      dataset.previous_version ? *dataset.previous_version : find_delivered_version(state).value_or(KeptLog{});
  const bool is_protected = previous.content_size >= kMinProtectedSize || manifest.get_content_size() == 0;
  if (!is_protected || 2 * manifest.get_content_size() >= previous.content_size) return;
  refuse_source(fmt::format("has {} bytes, less than half of the {} bytes of version {:?}", manifest.get_content_size(),
                            previous.content_size, previous.identity.version));
}

SenderTransfer<DatasetSource> open_dataset_transfer(SenderStore& state, const TransferRequest& request,
                                                    const DatasetRequest& dataset) {
  check_label("version", dataset.version.value_or(dataset.default_version));
  SourceTree tree = scan_version_source(state, dataset);
  check_source_size(state, dataset, tree.manifest);
  TransferRecord record = request.build_record(state);
  record.source = tree.compute_fingerprint();
  assign_label(state, dataset, tree, record);
  restore_delivered_transfer(state, record);
  if (dataset.imported_log) adopt_imported_log(state, request, *dataset.imported_log, tree, record);
  if (dataset.check_source) dataset.check_source(tree);

  const bool is_label_reused =
      state.get_transfer() && state.get_transfer()->identity.version == record.identity.version;
  const bool is_resumed = is_resumable(state, record);
  if (!is_resumed) {
    if (const std::optional<TransferRecord>& previous = state.get_transfer()) {
      record.delivered_ids = previous->delivered_ids;
      record.is_delivery_partial = previous->is_delivery_partial;
      if (!previous->was_delivered(previous->identity.id)) record.abandoned_id = previous->identity.id;
      if (is_label_reused && previous->outcome == TransferOutcome::kUnfinished &&
          previous->configuration_digest == record.configuration_digest) {
        copy_journal(state, record.identity.id);
      }
    }
    state.begin_transfer(std::move(record));
    save_transfer_manifest(state, tree.manifest);
  }
  return {.identity = state.get_transfer()->identity,
          .is_resumed = is_resumed,
          .source = std::make_unique<DatasetPipeline>(state, request, std::move(tree), dataset.omits_file_digests),
          .journal = std::make_unique<NoticeJournal>(state, request.executors.sync),
          .known_binding = load_conflicting_binding(state.get_file_system(), state.get_directory(),
                                                    state.get_transfer()->identity.version),
          .is_label_reused = is_label_reused};
}

}  // namespace treecast
