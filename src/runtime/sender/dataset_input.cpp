#include "runtime/sender/dataset_input.h"

#include <fmt/core.h>

#include <utility>

#include "protocol/receiver/rate_floor_monitor.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "runtime/sender/send_input.h"
#include "storage/source/content_log.h"
#include "storage/source/directory_times.h"
#include "storage/source/rollback_transfer.h"
#include "storage/source/source_history.h"

namespace treecast {
namespace {

/// Added to --eject-after, so that an unreachable member is ejected before a rollback counts as stalled.
constexpr Duration kStallMargin = 10s;
/// A push begins without an answer after this time, so that `status` and `cancel` work while no member runs.
constexpr Duration kPushSurveyTimeout = 500ms;
/// The members that complete a majority get this long to answer the survey too.
constexpr Duration kLateAnswerTimeout = 1s;
constexpr Duration kRollbackSurveyTimeout = 2s;
constexpr size_t kMaxSupplierCount = 3;

/// Lets MemberExchange wait for a conclusive survey.
struct SurveyWaiter {
  MemberHistory& history;
  const std::function<TimePoint(TimePoint now)>& probe_releases;

  void handle_message(const Message&, TimePoint) const {}
  bool poll(PollTimer& timer) const {
    timer.schedule(history.poll(timer.now));
    timer.schedule(probe_releases(timer.now));
    return !history.is_survey_inconclusive();
  }
};

/// Copies the members' log of `version` into the state, unless it is there, and returns its id.
std::optional<TransferId> import_version(const std::string& version, const InputContext& context) {
  check_label("version", version);
  const std::optional<CommonLog>& kept = context.history.get_published_log();
  const bool is_known =
      load_sent_label(context.store.get_file_system(), context.store.get_directory(), version).has_value();
  // Only the selected members keep a canary.
  for (const bool includes_unselected : {true, false}) {
    context.history.start_survey(version, includes_unselected);
    context.history.wait_until_idle(TimePoint::clock::now() + kRollbackSurveyTimeout);
    // Without the label in its state, the sender depends on the members' answers.
    const SurveyWaiter waiter{context.history, context.probe_releases};
    if (!is_known) context.exchange.wait_for_session(waiter, TimePoint::clock::now() + context.eject_after);
    context.history.cancel_survey();
    if (kept || &context.history.get_surveyed_roster() == &context.exchange.get_roster()) break;
  }
  const Digest configuration_digest = context.request.build_record(context.store).configuration_digest;
  if (!kept) {
    if (is_known) return std::nullopt;
    // The survey ignores a single holder, and its sample can miss a canary.
    const auto found = context.history.import_label(version, configuration_digest, kRollbackSurveyTimeout);
    return found && found->is_published ? std::optional(found->log.log.identity.id) : std::nullopt;
  }
  context.history.start_import(*kept, configuration_digest);
  context.history.wait_for_imports();
  return kept->log.identity.id;
}

/// Throws UsageError unless `tree` has the manifest of the leader's push, and the bytes of all frames that were
/// imported.
void check_leader_contents(const SenderStore& store, const StandbyDecision& decision,
                           const std::optional<ImportedLog>& imported_log, const SourceTree& tree) {
  const Announcement& leader = decision.latest.value();
  const std::string& label = leader.transfer.version;
  if (!imported_log || !load_transfer_manifest(store, imported_log->identity.id, label)) {
    if (decision.durable_end == 0 && !leader.binding) return;  // The leader has sent nothing.
    throw Error(
        fmt::format("no member supplies the file list of version {}, so the source cannot be compared with the "
                    "leader's; --no-standby sends it without that check",
                    label));
  }
  const TransferIdentity& log = imported_log->identity;
  // open_dataset_transfer() has compared a log that it has adopted.
  if (imported_log->is_published && store.get_transfer() && store.get_transfer()->identity == log) return;
  Manifest manifest = tree.manifest;
  const bool has_same_entries = copy_directory_times(store, log, manifest);
  if (has_same_entries &&
      matches_stored_headers(store.get_file_system(), tree, get_header_path(store.get_directory(), log.id)))
    return;
  throw UsageError(
      fmt::format("the source differs in {} from version {} as the leader at {} sent it; a standby "
                  "continues only the same contents (`rsync -a` copies them)",
                  has_same_entries ? "its bytes" : "its files' names, sizes, modes or modification times", label,
                  leader.sender_address.to_string()));
}

class DatasetSendInput : public SendInput {
 public:
  explicit DatasetSendInput(SenderTransfer<DatasetSource> transfer) : source_(adopt_transfer(std::move(transfer))) {}

  TimePoint poll(TimePoint) override { return kInfiniteFuture; }
  uint64_t get_content_size() const override { return source_.get_manifest().get_content_size(); }

  bool is_hashing_files() const override { return source_.is_hashing_files(); }

  std::vector<ReportedFile> list_files() const override {
    std::vector<ReportedFile> files;
    files.reserve(source_.get_manifest().count_files());
    for (const ManifestEntry& entry : source_.get_manifest().entries) {
      if (entry.type != EntryType::kFile) continue;
      const std::optional<Digest> digest = source_.find_file_digest(files.size());
      files.push_back({entry.path, entry.size, digest ? std::optional(format_digest(*digest)) : std::nullopt});
    }
    if (const std::optional<std::string> error = source_.get_digest_error())
      write_log(LogSeverity::kWarning, "cannot compute or store the SHA-256 of every file: " + *error);
    return files;
  }

 protected:
  DatasetSource& source_;
};

/// Starts the source once the sender knows what the members hold.
class PushInput final : public DatasetSendInput {
 public:
  PushInput(DatasetRequest request, const InputContext& context)
      : DatasetSendInput(open_dataset_transfer(context.store, context.request, request)),
        request_(std::move(request)),
        store_(context.store),
        history_(context.history),
        quorum_(context.quorum) {
    // After a push with --only, only the members know which version most of them hold.
    if (!store_.get_transfer()->is_delivery_partial) delivered_version_ = find_delivered_version(store_);
    if (delivered_version_) history_.skip_survey_result(TimePoint::clock::now());
  }

  TimePoint poll(TimePoint now) override {
    const std::optional<CommonLog>& published = history_.get_published_log();
    if (!quorum_.has_read_majority(now)) {
      history_.extend_survey(now + kLateAnswerTimeout);
    } else if (delivered_version_ && published && published->log.identity == delivered_version_->identity) {
      history_.cancel_survey();
    }
    if (history_.is_searching() && !quorum_.get_answered_voters().empty())
      history_.limit_search(now + kLateAnswerTimeout);
    const TimePoint deadline = history_.poll(now);
    // Answers may arrive after the transfer was opened.
    if (const std::optional<KeptLog> median = history_.get_median_log();
        median && (!request_.previous_version || request_.previous_version->content_size < median->content_size)) {
      request_.previous_version = median;
      check_source_size(store_, request_, source_.get_manifest());
    }
    if (!history_.is_idle() || (history_.is_searching() && !delivered_version_) || is_started_) return deadline;
    // Only the members' version may show that a group has lost its name.
    if (source_.has_unnamed_groups() && !delivered_version_ && history_.is_survey_inconclusive()) return deadline;
    if (base_ids_) {
      is_started_ = true;
      source_.start_production(base_ids_->empty() ? store_.get_transfer()->list_base_ids() : *base_ids_);
    } else {
      if (history_.has_only_errors() && !request_.allows_shrink && !find_delivered_version(store_)) {
        throw Error(
            "storage_error: no member that answers can read its current version, so the source's size cannot be "
            "compared with it; --allow-shrink skips that check");
      }
      base_ids_ = start_base_imports(history_, *store_.get_transfer());
    }
    return now;
  }

  bool needs_reopening() const override {
    const std::optional<LabelSearch::Result>& found = history_.get_late_search_result();
    return !is_started_ && found && found->log.log.identity.id != get_transfer().identity.id;
  }
  bool is_size_check_pending() const override { return !request_.allows_shrink && history_.is_survey_inconclusive(); }
  bool allows_revoked_contents() const override { return request_.allows_revoked; }

 private:
  DatasetRequest request_;
  const SenderStore& store_;
  MemberHistory& history_;
  const RosterQuorum& quorum_;
  std::optional<KeptLog> delivered_version_;  ///< The latest that this state directory has sent to the whole roster.
  std::optional<std::vector<TransferId>> base_ids_;  ///< Set after the survey.
  bool is_started_ = false;
};

/// Exceeds the time that it takes to eject a member that is silent, or whose disk hangs.
Duration compute_stall_timeout(const InputContext& context) {
  const Announcement& announcement = context.exchange.get_announcement();
  const Duration floor_timeout =
      announcement.min_rate.is_zero() ? Duration() : compute_storage_stall_timeout(announcement.get_rate_window());
  return std::max(context.eject_after, floor_timeout) + kStallMargin;
}

/// The sender has no data, so the rollback can complete only while some member makes progress.
class RollbackSendInput final : public DatasetSendInput {
 public:
  RollbackSendInput(const std::string& version, const InputContext& context)
      : DatasetSendInput(
            open_rollback_transfer(context.store, context.request, version, import_version(version, context))),
        stall_timeout_(compute_stall_timeout(context)) {
    add_suppliers(context.history.get_published_log().value_or(CommonLog()), context);
    if (!supplier_names_.empty() || !context.history.has_unselected_members()) return;
    // The survey ignores a single holder, and its sample can miss a canary.
    const std::optional<LabelSearch::Result> found = context.history.import_label(
        version, context.request.build_record(context.store).configuration_digest, kRollbackSurveyTimeout);
    if (found && found->is_published) add_suppliers(found->log, context);
  }

  std::vector<std::string> list_supplier_names() const override { return supplier_names_; }
  std::string get_operation() const override { return "rollback"; }

  void check_progress(std::span<const MemberRecord> members, TimePoint now) override {
    uint64_t progress = 0;
    for (const MemberRecord& member : members) {
      // Without a holder, members are ejected one after another as they give up their search.
      progress += member.confirmed_end + (has_holder_ && member.is_ejected());
      has_holder_ = has_holder_ || member.published_time;
    }
    if (std::exchange(progress_, progress) != progress) stall_deadline_ = now + stall_timeout_;
    if (now >= stall_deadline_) throw Error(fmt::format("no progress for {:g} s", to_seconds(stall_timeout_)));
  }

  std::string describe_failure(const std::string& cause) const override {
    if (has_holder_) return cause;
    return fmt::format("no receiver has confirmed an intact copy of version {}: {}", get_transfer().identity.version,
                       cause);
  }

 private:
  void add_suppliers(const CommonLog& log, const InputContext& context) {
    for (const LogHolder& holder : log.holders) {
      const std::string& name = context.history.get_surveyed_roster().members[holder.member].name;
      if (supplier_names_.size() < kMaxSupplierCount && !context.exchange.get_roster().find_member(name))
        supplier_names_.push_back(name);
    }
  }

  const Duration stall_timeout_;
  std::vector<std::string> supplier_names_;
  std::optional<uint64_t> progress_;
  TimePoint stall_deadline_;
  bool has_holder_ = false;
};

}  // namespace

std::optional<ImportedLog> import_label_log(const DatasetInput& input, MemberHistory& history, const SenderStore& store,
                                            const TransferRequest& request, bool is_reopened) {
  if (!is_valid_label(input.version)) return std::nullopt;
  const std::optional<TransferRecord>& stored = store.get_transfer();
  const std::optional<SentLabel> sent = load_sent_label(store.get_file_system(), store.get_directory(), input.version);
  const bool is_stored = (sent && !sent->is_released) || (stored && stored->identity.version == input.version &&
                                                          stored->outcome != TransferOutcome::kCancelled);
  if (is_stored && !is_reopened) return std::nullopt;
  const auto result = history.import_label(input.version, request.build_record(store).configuration_digest,
                                           stored && !is_reopened ? kPushSurveyTimeout : kRollbackSurveyTimeout);
  if (!result) return std::nullopt;
  return ImportedLog{result->log.log.identity, result->is_published};
}

DatasetRequest create_dataset_request(const DatasetInput& input, const MemberHistory& history,
                                      std::optional<ImportedLog> imported_log) {
  // A colon in a directory name would break search paths such as PATH.
  std::string timestamp = format_timestamp(std::chrono::system_clock::now());
  std::erase_if(timestamp, [](char character) { return character == ':' || character == '-'; });
  SourceOptions options{input.exclude_lists, input.copies_links,
                        input.ignores_parent_modes ? AccessRules::kWithoutParentModes : AccessRules::kWithParentModes};
  options.exclude_lists.push_back(input.exclude_patterns);
  return {.source_path = input.path,
          .version = input.version.empty() ? std::nullopt : std::optional(input.version),
          .default_version = timestamp,
          .source_options = std::move(options),
          .allows_shrink = input.allows_shrink,
          .log_warning = [](const std::string& message) { write_log(LogSeverity::kWarning, message); },
          .previous_version = history.get_median_log(),
          .allows_revoked = input.allows_revoked,
          .imported_log = std::move(imported_log),
          .omits_file_digests = input.omits_file_digests};
}

std::vector<TransferId> start_base_imports(MemberHistory& history, const TransferRecord& record) {
  std::vector<TransferId> ids;
  for (const std::optional<CommonLog>& base : {history.get_published_log(), history.get_unfinished_log()}) {
    if (!base || base->log.identity.id == record.identity.id) continue;
    history.start_import(*base, record.configuration_digest);
    ids.push_back(base->log.identity.id);
  }
  return ids;
}

std::unique_ptr<SendInput> open_dataset_input(const DatasetInput& input, const InputContext& context) {
  const std::optional<TransferRecord>& stored = context.store.get_transfer();
  const LeaderRun* run = context.leader_run;
  const bool continues_other_host =
      run && run->is_successor() && !(stored && stored->identity == run->decision.latest.value().transfer);
  const std::optional<ImportedLog> imported_log = import_label_log(
      input, context.history, context.store, context.request, context.is_reopened || continues_other_host);
  if (!context.is_reopened) context.history.resume_unanswered_search();
  context.history.start_survey(std::nullopt);
  context.history.wait_until_idle(TimePoint::clock::now() + kPushSurveyTimeout);
  const std::unique_ptr<InputWatchdog> watchdog = context.watch_scan(input.version);
  DatasetRequest request = create_dataset_request(input, context.history, imported_log);
  if (continues_other_host) {
    request.check_source =
        std::bind_front(check_leader_contents, std::cref(context.store), run->decision, imported_log);
  }
  return std::make_unique<PushInput>(std::move(request), context);
}

std::unique_ptr<SendInput> open_rollback_input(const std::string& version, const InputContext& context) {
  return std::make_unique<RollbackSendInput>(version, context);
}

}  // namespace treecast
