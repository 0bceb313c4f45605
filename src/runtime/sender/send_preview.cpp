// Produces a push's log in a temporary copy of the sender's state, and announces nothing.

#include "runtime/sender/send_preview.h"

#include <fmt/format.h>

#include "crypto/random.h"
#include "protocol/sender/revoked_contents.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "runtime/node/neighbour_budget.h"
#include "runtime/scratch_directory.h"
#include "runtime/sender/dataset_input.h"
#include "runtime/sender/input_watchdog.h"
#include "runtime/sender/scope_check.h"
#include "runtime/sender/send_archive.h"
#include "runtime/sender/state_snapshot.h"

namespace treecast {
namespace {

constexpr Duration kSurveyTimeout = 2s;
constexpr uint64_t kReadAheadSize = 64 * kMiB;

SendConfiguration redirect_configuration(SendConfiguration configuration, const Path& scratch_directory) {
  configuration.state_directory = scratch_directory;
  configuration.endpoint.listen_address.port = 0;  // A running sender may have the port.
  return configuration;
}

std::vector<PreviewedFile> list_files(const DatasetSource& source) {
  RangeSet reused_content;
  for (const Range& range : source.get_reusable().get_ranges()) {
    reused_content.insert({source.get_content_offset(range.begin), source.get_content_offset(range.end)});
  }
  std::vector<PreviewedFile> files;
  for (const ManifestEntry& entry : source.get_manifest().entries) {
    if (entry.type != EntryType::kFile) continue;
    files.push_back(
        {entry.path, entry.size, reused_content.count_values({entry.content_offset, entry.get_content_end()})});
  }
  return files;
}

/// Throws like a send whose label is revoked, or is committed to other contents than those of `checksum`.
void check_label_is_free(const SenderTransfer<DatasetSource>& transfer, const DesiredState& state,
                         const Digest& checksum) {
  const TransferIdentity& identity = transfer.identity;
  std::optional<Signed<LabelBinding>> binding = transfer.known_binding;
  for (const LabelEntry& entry : state.labels) {
    if (entry.label == identity.version && outranks(entry, binding)) binding = entry;
  }
  if (!binding || !binding->value.is_final()) return;
  const bool is_revoked = binding->value.state == BindingState::kRevoked;
  if (!is_revoked && binding->value.checksum == checksum) return;
  throw Error(fmt::format("version_conflict: version {} of dataset {} {}; send with a new --version", identity.version,
                          identity.name, is_revoked ? "was revoked" : "already names different contents"));
}

class PreviewRun final : private PacketSink {
 public:
  PreviewRun(SendConfiguration configuration, const std::string& name, const StopEvent& stop_event)
      : configuration_(std::move(configuration)),
        signer_(configuration_.key.signing_seed),
        archive_(configuration_.state_directory, TransferKind::kDataset, name),
        runtime_(configuration_.endpoint, {derive_receiver_key(configuration_.key)}, *this),
        exchange_(runtime_, configuration_, stop_event),
        history_(runtime_, exchange_, configuration_, archive_.get_store()),
        quorum_(runtime_.get_environment(), {{{TransferKind::kDataset, name}},
                                             configuration_.whole_topology,
                                             signer_,
                                             configuration_.earlier_keys,
                                             /*is_forced=*/false,
                                             configuration_.announcement.dscp,
                                             find_neighbour_budget}) {}

  SendPreview preview_input(const DatasetInput& input, const StopEvent& stop_event) {
    check_scope_at_members(exchange_, configuration_, input.name);
    const TransferRequest request{runtime_.get_workers().get_executors(), signer_, generate_random<TransferId>()};
    const std::optional<ImportedLog> imported_log = import_label_log(input, history_, archive_.get_store(), request);
    const bool has_answer = survey_members();
    if (has_answer) read_member_records(stop_event);
    const SenderRecord sender_record(runtime_.get_environment(), signer_, {}, merge_records());
    const DesiredState& state = sender_record.get_state();
    DatasetRequest dataset = create_dataset_request(input, history_, imported_log);
    dataset.omits_file_digests = true;
    const SenderTransfer<DatasetSource> transfer = open_dataset_transfer(archive_.get_store(), request, dataset);
    const TransferRecord& record = archive_.get_store().get_transfer().value();
    const std::vector<TransferId> base_ids = has_answer ? start_base_imports(history_, record) : record.list_base_ids();
    history_.wait_for_imports();
    transfer.source->start_production(base_ids);
    const Digest checksum = produce_log(*transfer.source, stop_event);
    check_label_is_free(transfer, state, checksum);
    const ContentHashes& hashes = transfer.source->get_status().content_hashes;
    const bool allows_revoked = input.allows_revoked || has_fleet_contents(sender_record, checksum, hashes);
    for (const LabelEntry& entry : state.labels) {
      if (allows_revoked || !entry.is_revocation()) continue;
      const LabelBinding contents =
          entry.value.checksum == Digest{} ? archive_.find_sent_contents(entry.label) : entry.value;
      if (!contents.has_contents(checksum, hashes)) continue;
      throw UsageError(fmt::format("the source has the contents of the revoked version {}, so it needs --allow-revoked",
                                   entry.label));
    }
    return {transfer.identity.version, format_digest(checksum), transfer.is_resumed,
            configuration_.topology->roster.members.size(), list_files(*transfer.source)};
  }

 private:
  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    quorum_.handle_message(message, source_address, now);
    history_.handle_message(message, now);
    exchange_.handle_message(message, now);
  }

  /// Returns false if nobody answers within kSurveyTimeout. Otherwise waits for as many answers as a send does.
  bool survey_members() {
    history_.start_survey(std::nullopt);
    history_.wait_until_idle(TimePoint::clock::now() + kSurveyTimeout);
    if (history_.is_idle()) {
      exchange_.wait_until([this](PollTimer& timer) {
        timer.schedule(history_.poll(timer.now));
        return !history_.is_survey_inconclusive();
      });
      return true;
    }
    history_.cancel_survey();
    write_log(LogSeverity::kWarning, "the members do not answer; assuming that they hold what this sender last sent");
    return false;
  }

  void read_member_records(const StopEvent& stop_event) {
    quorum_.start_vote("", nullptr);
    const TimePoint deadline = TimePoint::clock::now() + kSurveyTimeout;
    runtime_.run_until(stop_event, [&](TimePoint now) {
      PollTimer timer(now);
      quorum_.poll(timer);
      return quorum_.has_read_majority(now) || timer.is_due(deadline) ? std::nullopt
                                                                      : std::optional(timer.get_next_deadline());
    });
  }

  /// The union of the sender's record and the members'.
  StoredSenderRecord merge_records() const {
    StoredSenderRecord merged = archive_.get_record();
    const StoredSenderRecord fetched = quorum_.get_record().build_stored_record();
    merged.state.merge(fetched.state);
    if (!fetched.earlier_announcements.empty()) merged.earlier_announcements = fetched.earlier_announcements;
    return merged;
  }

  /// Returns the checksum.
  Digest produce_log(DatasetSource& source, const StopEvent& stop_event) {
    const SourceStatus& status = source.get_status();
    runtime_.run_until(stop_event, [&](TimePoint) {
      source.set_cache_begin(status.produced_end);
      source.set_read_ahead_end(status.produced_end + kReadAheadSize);
      return status.final_digest || status.error ? std::nullopt : std::optional(kInfiniteFuture);
    });
    runtime_.get_workers().stop();
    if (!status.final_digest) throw Error(status.error.value_or("interrupted"));
    return *status.final_digest;
  }

  const SendConfiguration configuration_;
  const Signer signer_;
  SendArchive archive_;
  NodeRuntime runtime_;
  MemberExchange exchange_;
  MemberHistory history_;
  RosterQuorum quorum_;  ///< Starts without the sender's record, so that it adds no entry to the members'.
};

}  // namespace

SendPreview preview_push(const SenderOptions& options, const DatasetInput& input, const StopEvent& stop_event) try {
  const ScratchDirectory directory(std::filesystem::temp_directory_path() / "treecast-dry-run");
  SendConfiguration configuration = resolve_send_configuration(options);
  apply_key_scopes(configuration, input.name);
  const InputWatchdog watchdog(stop_event, kInfiniteFuture, [&] {
    if (options.on_blocked_input) options.on_blocked_input({.error = "interrupted while the source does not answer"});
  });
  const StateSnapshot snapshot(configuration.state_directory, input.name, directory.get_path());
  return PreviewRun(redirect_configuration(configuration, directory.get_path()), input.name, stop_event)
      .preview_input(input, stop_event);
} catch (const std::filesystem::filesystem_error& error) {
  throw Error(error.what());
}

}  // namespace treecast
