#include "storage/source/dataset_transfer.h"

#include <fmt/format.h>

#include "storage/source/dataset_pipeline.h"
#include "storage/source/notice_journal.h"
#include "storage/source/source_history.h"
#include "storage/source/source_scanner.h"

namespace treecast {
namespace {

/// Smaller datasets may shrink freely.
constexpr uint64_t kMinProtectedSize = 100'000'000;

std::optional<SentLabel> find_binding(const SenderStore& state, const std::string& label) {
  return load_sent_label(state.get_file_system(), state.get_directory(), label);
}

/// True if the current transfer is unfinished and nothing shows that its source differs from `source`.
bool is_unfinished_source(const SenderStore& state, const SourceFingerprint& source) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  return stored && stored->outcome == TransferOutcome::kUnfinished && stored->source == source &&
         !is_source_marked_changed(state.get_file_system(), state.get_directory(), stored->identity.id);
}

/// True if a send of `source` without --version resumes or promotes the current transfer.
bool continues_transfer(const SenderStore& state, const SourceFingerprint& source) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  return is_unfinished_source(state, source) || (stored && stored->outcome == TransferOutcome::kDelivered &&
                                                 stored->is_delivery_partial && stored->source == source);
}

std::string select_label(const SenderStore& state, const DatasetRequest& dataset, const SourceFingerprint& source) {
  if (dataset.version) return *dataset.version;
  const std::optional<TransferRecord>& stored = state.get_transfer();
  if (continues_transfer(state, source)) return stored->identity.version;
  // Two sends within the resolution of a timestamp get distinct labels.
  std::string label = dataset.default_version;
  for (int suffix = 2; find_binding(state, label) || (stored && stored->identity.version == label); ++suffix) {
    label = fmt::format("{}.{}", dataset.default_version, suffix);
  }
  return label;
}

/// Throws UsageError if the label of `record` names another source. A bound label is compared by content later, while
/// the log is produced, so that an identical copy of its source is accepted.
void check_label_is_usable(const SenderStore& state, const TransferRecord& record) {
  const std::string& label = record.identity.version;
  const std::optional<TransferRecord>& stored = state.get_transfer();
  check_label_is_not_revoked(state, label);
  bool is_changed = false;
  if (const std::optional<SentLabel> binding = find_binding(state, label)) {
    is_changed = binding->manifest_digest != record.source.manifest_digest;
  } else if (stored && stored->identity.version == label && stored->outcome == TransferOutcome::kUnfinished) {
    is_changed = !is_unfinished_source(state, record.source);
  }
  if (!is_changed) return;
  throw UsageError(
      fmt::format("the source changed after the send of version {:?} of dataset {:?} began; "
                  "send it with a new --version",
                  label, record.identity.name));
}

bool is_resumable(const SenderStore& state, const TransferRecord& record) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  if (!stored || stored->identity.version != record.identity.version) return false;
  if (stored->configuration_digest != record.configuration_digest) return false;
  if (stored->source.manifest_digest != record.source.manifest_digest) return false;
  if (stored->outcome != TransferOutcome::kUnfinished) return stored->outcome == TransferOutcome::kDelivered;
  return is_unfinished_source(state, record.source);
}

KeptLog find_delivered_version(const SenderStore& state) {
  const std::optional<TransferRecord>& stored = state.get_transfer();
  if (!stored || stored->delivered_ids.empty()) return {};
  const auto summary = load_log_summary(state.get_file_system(), state.get_directory(), stored->delivered_ids.front());
  return summary ? KeptLog{summary->identity, summary->content_end.content_offset} : KeptLog{};
}

}  // namespace

// An unmounted or half-written source would displace the good versions that the receivers keep.
void check_source_size(const SenderStore& state, const DatasetRequest& dataset, const Manifest& manifest) {
  if (dataset.allows_shrink) return;
  const auto refuse_source = [&](std::string_view reason) {
    throw UsageError(
        fmt::format("source {:?} {}; check that it is mounted and complete, or send it with --allow-shrink",
                    dataset.source_path.string(), reason));
  };
  if (manifest.count_files() == 0) refuse_source("is empty: it has no regular file");
  const KeptLog previous = dataset.previous_version ? *dataset.previous_version : find_delivered_version(state);
  if (previous.content_size < kMinProtectedSize || 2 * manifest.get_content_size() >= previous.content_size) return;
  refuse_source(fmt::format("has {} bytes, less than half of the {} bytes of version {:?}", manifest.get_content_size(),
                            previous.content_size, previous.identity.version));
}

SenderTransfer<DatasetSource> open_dataset_transfer(SenderStore& state, const TransferRequest& request,
                                                    const DatasetRequest& dataset) {
  check_label("version", dataset.version.value_or(dataset.default_version));
  SourceTree tree = scan_source(state.get_file_system(), dataset.source_path, dataset.source_options);
  for (const Path& path : tree.skipped_directories) {
    dataset.log_warning(fmt::format("skipping the unreadable directory {:?}", path.string()));
  }
  check_source_size(state, dataset, tree.manifest);
  TransferRecord record = request.build_record(state);
  record.source = tree.compute_fingerprint();
  record.identity.version = select_label(state, dataset, record.source);
  record.identity.has_generated_label = !dataset.version && (!continues_transfer(state, record.source) ||
                                                             state.get_transfer()->identity.has_generated_label);
  check_label_is_usable(state, record);

  const bool is_resumed = is_resumable(state, record);
  if (!is_resumed) {
    if (const std::optional<TransferRecord>& previous = state.get_transfer()) {
      record.delivered_ids = previous->delivered_ids;
      record.is_delivery_partial = previous->is_delivery_partial;
      if (!previous->was_delivered(previous->identity.id)) record.abandoned_id = previous->identity.id;
    }
    state.begin_transfer(std::move(record));
  }
  return {.identity = state.get_transfer()->identity,
          .is_resumed = is_resumed,
          .source = std::make_unique<DatasetPipeline>(state, request, std::move(tree)),
          .journal = std::make_unique<NoticeJournal>(state, request.executors.sync),
          .known_binding = load_conflicting_binding(state.get_file_system(), state.get_directory(),
                                                    state.get_transfer()->identity.version)};
}

}  // namespace treecast
