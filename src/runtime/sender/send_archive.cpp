#include "runtime/sender/send_archive.h"

#include "protocol/generation.h"
#include "runtime/json_codec.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "runtime/node/counter_table.h"
#include "runtime/sender/report_summary.h"
#include "runtime/sender/state_owner.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/io_error.h"
#include "storage/fs/posix_file_system.h"
#include "storage/migration/format_check.h"
#include "storage/source/content_hashes.h"
#include "storage/source/notice_journal.h"
#include "storage/source/source_history.h"
#include "storage/stream/stream_transfer.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr char kDesiredStateFileName[] = "desired-state";
constexpr std::string_view kWithdrawalStatusFileName = "withdrawal-status.json";
constexpr char kAbsentMembersFileName[] = "absent-members";
constexpr char kOwnProposalFileName[] = "roster-proposal";
constexpr char kFirstAttemptFileName[] = "first-attempt";

struct OwnProposalRecord {
  std::optional<Signature> signature;

  void visit_fields(auto& visit) { visit(signature); }
};

struct FirstAttemptRecord {
  std::string label;
  uint64_t generation = 0;
  uint64_t wall_time_us = 0;         ///< See SendArchive::save_first_attempt().
  uint64_t previous_generation = 0;  ///< The state's generation before the attempt.

  void visit_fields(auto& visit) { visit(label, generation, wall_time_us, previous_generation); }
};

SenderStore open_store(const Path& state_directory, TransferKind kind, const std::string& name) {
  check_state_owner(state_directory, kind, name);
  return {get_posix_file_system(), state_directory, kind, name};
}

/// Returns nullopt if the file is missing or damaged, and in the latter case sets `damage`.
std::optional<SendStatus> load_status_file(const Path& path, std::optional<std::string>& damage) try {
  const std::optional<Bytes> contents = read_file(get_posix_file_system(), path);
  return contents ? std::optional(parse_send_status(as_text(*contents))) : std::nullopt;
} catch (const Error& error) {
  if (const auto* io_error = dynamic_cast<const IoError*>(&error); io_error && io_error->error_number != EIO) throw;
  damage = fmt::format("{} is damaged: {}", path.string(), error.what());
  write_log(LogSeverity::kWarning, *damage);
  return std::nullopt;
}

std::optional<SendStatus> load_withdrawal_status(const Path& directory) {
  std::optional<std::string> damage;
  return load_status_file(directory / kWithdrawalStatusFileName, damage);
}

}  // namespace

SendArchive::SendArchive(const Path& state_directory, TransferKind kind, const std::string& name)
    : store_(open_store(state_directory, kind, name)) {
  require_known_formats(get_posix_file_system(), get_directory());
  own_proposal_ =
      load_record_if_readable<OwnProposalRecord>(get_posix_file_system(), get_directory() / kOwnProposalFileName)
          .value_or(OwnProposalRecord{})
          .signature;
  const auto stored = load_sender_record(get_directory());
  record_ = stored.value_or(StoredSenderRecord{{kind, name}});
  if (stored) return;
  for (const std::string& label : get_posix_file_system().list_directory(get_directory() / "conflicts")) {
    const auto binding = load_conflicting_binding(get_posix_file_system(), get_directory(), label);
    if (binding) record_.state.labels.push_back({*binding, label});
  }
}

void SendArchive::save_desired_state(StoredSenderRecord record) try {
  if (!has_unsaved_record_ && encode_tagged(record) == encode_tagged(record_)) return;
  has_unsaved_record_ = true;
  record_ = std::move(record);
  save_record(get_posix_file_system(), get_directory() / kDesiredStateFileName, record_);
  has_unsaved_record_ = false;
} catch (const Error& error) {
  write_log(LogSeverity::kWarning, std::string("cannot store the record in the state directory: ") + error.what());
}

void SendArchive::save_own_proposal(const std::optional<Signature>& signature) {
  if (signature == own_proposal_) return;
  save_record(get_posix_file_system(), get_directory() / kOwnProposalFileName, OwnProposalRecord{signature});
  own_proposal_ = signature;
}

std::optional<uint64_t> SendArchive::load_first_attempt(const std::string& label) const {
  const auto record =
      load_record_if_readable<FirstAttemptRecord>(get_posix_file_system(), get_directory() / kFirstAttemptFileName);
  return record && !label.empty() && record->label == label ? std::optional(record->generation) : std::nullopt;
}

void SendArchive::save_first_attempt(const std::string& label, uint64_t generation, uint64_t wall_time_us) const {
  save_record(get_posix_file_system(), get_directory() / kFirstAttemptFileName,
              FirstAttemptRecord{label, generation, wall_time_us, previous_generation_});
}

void SendArchive::correct_first_attempt(uint64_t clock_lead_us) const {
  const Path path = get_directory() / kFirstAttemptFileName;
  auto record = load_record_if_readable<FirstAttemptRecord>(get_posix_file_system(), path);
  if (!record || record->wall_time_us <= clock_lead_us) return;
  // The state's earlier commands precede the attempt, even those that have a generation from the fast clock.
  const uint64_t generation = raise_generation(record->wall_time_us - clock_lead_us, record->previous_generation);
  if (generation >= record->generation) return;
  record->generation = generation;
  save_record(get_posix_file_system(), path, *record);
}

void SendArchive::lower_first_attempt(const std::string& label) const {
  const auto record =
      load_record_if_readable<FirstAttemptRecord>(get_posix_file_system(), get_directory() / kFirstAttemptFileName);
  if (record && record->generation > generation_)
    save_first_attempt(record->label, record->label == label ? generation_ : generation_ - 1);
}

LabelBinding SendArchive::find_sent_contents(const std::string& label) const {
  const SentLabel sent = load_sent_label(get_posix_file_system(), get_directory(), label).value_or(SentLabel{});
  return {.checksum = sent.checksum,
          .content_hashes =
              sent.content_hashes.data != 0 ? sent.content_hashes : recover_content_hashes(store_, sent.checksum)};
}

bool SendArchive::has_sent(const std::string& label) const {
  return label.empty() ? store_.get_transfer().has_value()
                       : load_sent_label(get_posix_file_system(), get_directory(), label).has_value();
}

uint64_t SendArchive::begin_run(bool is_withdrawal, uint64_t generation_floor) {
  if (!is_withdrawal) {
    for (const std::string_view name : {kFinalStatusFileName, kWithdrawalStatusFileName})
      get_posix_file_system().remove(get_directory() / name);
  }
  if (!is_withdrawal && store_.get_kind() == TransferKind::kDataset && !was_label_bound_.has_value()) {
    was_label_bound_ = is_current_label_bound(store_);
  }
  generation_ = store_.advance_generation(generation_floor, !is_withdrawal);
  return generation_;
}

void SendArchive::save_withdrawal_status(const std::string& operation, const std::string& version) {
  if (!earlier_withdrawal_) earlier_withdrawal_.emplace(load_withdrawal_status(get_directory()));
  const SendStatus status{.kind = get_kind_name(store_.get_kind()),
                          .name = store_.get_name(),
                          .version = version,
                          .state = "interrupted",
                          .counters = collect_counters({}, {}, {}),
                          .operation = operation,
                          .generation = generation_};
  replace_file(get_posix_file_system(), get_directory() / kWithdrawalStatusFileName, as_bytes(format_json(status)));
}

void SendArchive::restore_withdrawal_status() const try {
  const Path path = get_directory() / kWithdrawalStatusFileName;
  const std::optional<SendStatus>& status = earlier_withdrawal_.value();
  status ? replace_file(get_posix_file_system(), path, as_bytes(format_json(*status)))
         : get_posix_file_system().remove(path);
} catch (const Error& error) {
  write_log(LogSeverity::kWarning, std::string("cannot restore the status in the state directory: ") + error.what());
}

void SendArchive::record_delivery(bool is_partial) try {
  store_.record_outcome(TransferOutcome::kDelivered, is_partial);
} catch (const Error& error) {
  write_log(LogSeverity::kWarning, std::string("cannot store the verdict in the state directory: ") + error.what());
}

void SendArchive::end_run(const SendReport& report, const Verdict& verdict, const std::string& report_text,
                          SendStatus status, bool is_repeated_on_failure) {
  status.running = false;
  status.rate_bps = 0;
  status.generation = generation_;
  try {
    if (report.operation == "revoke") {
      store_.save_report(generation_, report_text);
      for (const LabelEntry& entry : record_.state.labels) {
        if (entry.is_revocation() && entry.label == report.version)
          save_conflicting_binding(store_, entry.label, entry);
      }
      return;
    }
    const bool is_final = report.result != SendResult::kFailed || report.is_failure_permanent;
    if (is_repeated_on_failure && is_final && load_first_attempt(report.version)) save_first_attempt("", 0);
    if (verdict.superseding_generation) store_.advance_generation(*verdict.superseding_generation);
    const Signed<Decision>* retirement = record_.state.find_retirement();
    if (report.operation == "retire" && (!retirement || retirement->value.generation < generation_))
      return store_.save_report(generation_, report_text);
    if (report.operation == "retire") store_.begin_transfer({.identity = {.name = store_.get_name()}});
    if (report.result != SendResult::kFailed) {
      store_.record_outcome(TransferOutcome::kDelivered, !report.not_selected.empty());
    } else if (verdict.conflicting_binding) {
      record_label_conflict(store_, *verdict.conflicting_binding);
    } else if (verdict.is_state_stale) {
      store_.record_outcome(TransferOutcome::kCancelled);
    } else if (store_.get_kind() == TransferKind::kDataset && report.operation != "retire" && !report.ejected.empty() &&
               report.delivered.empty() && report.unconfirmed.empty()) {
      readmit_journal_members(store_);  // Otherwise every repetition fails at once, because it has no member.
    }
    if (report.result == SendResult::kFailed) release_unproposed_label();
    if (store_.get_kind() == TransferKind::kDataset) update_absent_members(report);
    store_.save_report(generation_, report_text);
    replace_file(get_posix_file_system(), get_directory() / kFinalStatusFileName, as_bytes(format_json(status)));
  } catch (const Error& error) {
    write_log(LogSeverity::kWarning, std::string("cannot store the result in the state directory: ") + error.what());
  }
}

void SendArchive::save_failed_start(const SendReport& report, uint64_t generation_floor) {
  if (report.operation == "revoke") return;
  const Path path = get_directory() / kFinalStatusFileName;
  get_posix_file_system().remove(get_directory() / kWithdrawalStatusFileName);
  get_posix_file_system().remove(path);  // If the disk is full, the run is shown as interrupted.
  const SendStatus status = summarize_report(report, std::max(generation_floor, store_.load_generation() + 1));
  replace_file(get_posix_file_system(), path, as_bytes(format_json(status)));
}

void SendArchive::release_unproposed_label() const {
  if (was_label_bound_.value_or(true) || store_.get_transfer().value().identity.has_generated_label) return;
  const std::string& label = store_.get_transfer().value().identity.version;
  if (std::ranges::count(record_.state.labels, label, &LabelEntry::label) == 0) release_current_label(store_);
}

std::set<std::string, std::less<>> SendArchive::load_absent_member_names() const {
  const auto record =
      load_record_if_readable<AbsentMembersRecord>(get_posix_file_system(), get_directory() / kAbsentMembersFileName)
          .value_or(AbsentMembersRecord{});
  return {record.names.begin(), record.names.end()};
}

// A member that a run neither delivered to nor ejected keeps its entry, as after an interruption.
void SendArchive::update_absent_members(const SendReport& report) const {
  const auto previous_names = load_absent_member_names();
  auto names = previous_names;
  for (const std::string& name : report.delivered) names.erase(name);
  for (const ReportedEjection& ejection : report.ejected) {
    names.erase(ejection.name);
    if (ejection.reason == to_string(EjectionReason::kUnreachable) ||
        ejection.reason == to_string(EjectionReason::kNeverSeen) ||
        ejection.reason == to_string(EjectionReason::kWrongVersion)) {
      names.insert(ejection.name);
    }
  }
  if (names == previous_names) return;
  save_record(get_posix_file_system(), get_directory() / kAbsentMembersFileName,
              AbsentMembersRecord{{names.begin(), names.end()}});
}

std::optional<StoredSenderRecord> load_sender_record(const Path& directory) {
  return load_record_if_readable<StoredSenderRecord>(get_posix_file_system(), directory / kDesiredStateFileName);
}

std::optional<SendStatus> load_interrupted_withdrawal(const SenderStateSummary& summary) {
  const std::optional<SendStatus> status = load_withdrawal_status(summary.directory);
  if (!status) return std::nullopt;
  const bool has_report =
      !summary.report_paths.empty() && get_report_generation(summary.report_paths.back()) >= status->generation;
  return has_report ? std::nullopt : status;
}

SendStatus load_final_status(const SenderStateSummary& summary) {
  FileSystem& file_system = get_posix_file_system();
  const TransferIdentity& transfer = summary.record.identity;
  SendStatus status{.kind = get_kind_name(transfer.kind),
                    .name = transfer.name,
                    .version = transfer.version,
                    .state = "interrupted",
                    .counters = collect_counters({}, {}, {})};
  if (auto stored = load_status_file(summary.directory / kFinalStatusFileName, status.error))
    status = std::move(*stored);
  if (status.generation == 0) {
    const GenerationRecord record = load_generation_record(file_system, summary.directory);
    status.generation = record.transfer_generation > 0 ? record.transfer_generation : record.generation;
  }
  if (transfer.kind == TransferKind::kStream && summary.has_record &&
      summary.record.outcome == TransferOutcome::kUnfinished) {
    status.spooled_offset = status.bytes = read_spooled_offset(file_system, summary);
  }
  return status;
}

}  // namespace treecast
