#include "storage/source/rollback_transfer.h"

#include <fmt/format.h>

#include "crypto/sha256.h"
#include "protocol/empty_log.h"
#include "storage/source/notice_journal.h"
#include "storage/source/source_history.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// A log that is complete and released, so that the sender transmits none of it and members look elsewhere.
class RollbackSource final : public EmptyLog<DatasetSource> {
 public:
  RollbackSource(const SenderStore& state, LogSummary summary)
      : summary_(std::move(summary)),
        file_digests_(load_file_digests(state.get_file_system(), state.get_directory(), summary_)),
        manifest_(decode_manifest(summary_.encoded_manifest).value()),
        status_{.produced_end = summary_.log_size,
                .release_offset = summary_.log_size,
                .final_digest = summary_.trailer.checksum} {}

  const SourceStatus& get_status() const override { return status_; }
  void set_read_ahead_end(Offset) override {}
  uint64_t get_content_offset(Offset log_offset) const override {
    return interpolate_content_offset(summary_.content_begin, summary_.content_end, log_offset);
  }
  const Manifest& get_manifest() const override { return manifest_; }
  std::optional<Digest> find_file_digest(size_t file_index) const override {
    return file_index < file_digests_.size() ? std::optional(file_digests_[file_index]) : std::nullopt;
  }

 private:
  const LogSummary summary_;
  const std::vector<Digest> file_digests_;
  const Manifest manifest_;
  const SourceStatus status_;
};

LogSummary find_delivered_log(const SenderStore& state, const std::string& version,
                              const std::vector<TransferId>& ids) {
  const std::optional<SentLabel> sent = load_sent_label(state.get_file_system(), state.get_directory(), version);
  std::vector<std::string> labels;
  for (const TransferId id : ids) {
    std::optional<LogSummary> summary = load_log_summary(state.get_file_system(), state.get_directory(), id);
    if (!summary) continue;
    const bool has_sent_checksum = !sent || sent->is_released || sent->checksum == summary->trailer.checksum;
    if (summary->identity.version == version && has_sent_checksum) return std::move(*summary);
    labels.push_back(summary->identity.version);
  }
  throw UsageError(fmt::format(
      "cannot roll back to version {:?}: no member that was asked has an intact copy signed with this --key, and "
      "the delivered versions recorded in {:?} are [{}]",
      version, state.get_directory().string(), fmt::join(labels, ", ")));
}

PublicKey find_signing_key(const SenderStore& state, const TransferRequest& request, const LogSummary& summary) {
  if (summary.signing_key) return *summary.signing_key;
  std::vector<PublicKey> keys = list_signing_keys(state, summary.identity.version);
  keys.insert(keys.end(), request.earlier_keys.begin(), request.earlier_keys.end());
  keys.push_back(request.signer.get_public_key());
  for (const PublicKey& key : keys) {
    if (is_dataset_signed_by(state, summary.identity.id, key)) return key;
  }
  // Only for a log that this state has signed does the configuration show the key. A wrong key would verify no frame,
  // so the members would close the version's gate.
  if (!can_identify_signing_key(state, summary) &&
      load_sent_label(state.get_file_system(), state.get_directory(), summary.identity.version) &&
      summary.configuration_digest == request.build_record(state).configuration_digest) {
    return keys.back();
  }
  throw UsageError(fmt::format(
      "cannot roll back to version {:?}: it was sent with another --key; append that key's line to the file",
      summary.identity.version));
}

}  // namespace

SenderTransfer<DatasetSource> open_rollback_transfer(SenderStore& state, const TransferRequest& request,
                                                     const std::string& version,
                                                     std::optional<TransferId> imported_id) {
  check_label_is_not_revoked(state, version);
  const std::vector<TransferId> delivered_ids = state.get_transfer().value_or(TransferRecord{}).delivered_ids;
  std::vector<TransferId> candidate_ids = delivered_ids;
  if (imported_id) candidate_ids.insert(candidate_ids.begin(), *imported_id);
  LogSummary summary = find_delivered_log(state, version, candidate_ids);
  std::optional<PublicKey> log_key = find_signing_key(state, request, summary);
  if (log_key == request.signer.get_public_key()) log_key.reset();
  // A `send` of this version can resume only a log that has today's key.
  const Digest configuration_digest = log_key ? Digest{} : request.build_record(state).configuration_digest;
  // As a delivered transfer, it readmits its ejected members, and no `send` without --version resumes it.
  state.begin_transfer({.identity = summary.identity,
                        .configuration_digest = configuration_digest,
                        .outcome = TransferOutcome::kDelivered,
                        .source = {.manifest_digest = compute_sha256(summary.encoded_manifest)},
                        .delivered_ids = delivered_ids});
  return {.identity = summary.identity,
          .is_resumed = true,
          .source = std::make_unique<RollbackSource>(state, std::move(summary)),
          .journal = std::make_unique<NoticeJournal>(state, request.executors.sync),
          .known_binding = load_conflicting_binding(state.get_file_system(), state.get_directory(), version),
          .log_key = log_key,
          .is_label_reused = true};
}

}  // namespace treecast
