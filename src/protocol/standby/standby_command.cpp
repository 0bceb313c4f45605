#include "protocol/standby/standby_command.h"

#include <fmt/format.h>

#include "protocol/backoff.h"
#include "protocol/sender/sender_session.h"

namespace treecast {
namespace {

constexpr Duration kMinCandidacyDelay = 1s;
constexpr Duration kMaxCandidacyDelay = 5min;
/// In microseconds. It exceeds the number of the leader's reloads, each of which adds 1 to its generation.
constexpr uint64_t kSuccessorGenerationStep = 4096;

}  // namespace

std::optional<uint64_t> StandbyDecision::select_generation_floor(TransferKind kind, uint64_t stored_generation,
                                                                 uint64_t wall_time_us, uint64_t random_bits) const {
  if (kind == TransferKind::kStream) {
    if (action != StandbyAction::kStart || !latest) return wall_time_us;
    return std::max(get_term_begin(latest->generation) + wall_time_us, latest->generation + 1);
  }
  if (action == StandbyAction::kStart) return std::nullopt;
  // The push keeps the leader's position in the order of commands, so every command that began after it wins.
  return std::max(latest.value().generation + kSuccessorGenerationStep + random_bits % kSuccessorGenerationStep,
                  stored_generation + 1);
}

LeaderOutcome LeaderOutcome::from_run(const SenderSession& session, const Verdict& verdict) {
  return {.announcement = session.get_announcement(),
          .is_delivered = verdict.is_delivered,
          .is_superseded = verdict.is_superseded || session.get_retry_generation(),
          .is_final = verdict.is_stopped || verdict.is_cancelled || verdict.is_usage_error,
          .has_confirmed_bytes = session.get_progress().confirmed_end > 0};
}

StandbyDecision StandbyCommand::decide_action(const FleetObservation& fleet) {
  if (!initial_generation_) initial_generation_ = fleet.latest ? fleet.latest->generation : 0;
  StandbyDecision decision = inputs_.kind == TransferKind::kStream ? decide_for_stream(fleet) : decide_for_push(fleet);
  decision.latest = fleet.latest;
  return decision;
}

StandbyDecision StandbyCommand::decide_for_push(const FleetObservation& fleet) {
  const std::optional<Announcement>& latest = fleet.latest;
  const bool is_own = latest && is_run_of_this_push(*latest, fleet.is_sender_running);
  if (is_own && (!followed_ || latest->generation >= followed_->generation)) followed_ = latest;
  if (followed_) first_followed_generation_ = std::min(first_followed_generation_, followed_->generation);
  if (is_own && latest->phase == TransferPhase::kConcluded && !fleet.record.is_withdrawn(*latest))
    return {StandbyAction::kReportDelivery};
  const std::string& label = followed_ ? followed_->transfer.version : inputs_.version;
  if (std::string failure = find_later_command(fleet, label); !failure.empty())
    return {StandbyAction::kYield, std::move(failure)};
  if (is_own && latest->generation > failed_generation_) return {StandbyAction::kContinue};
  if (failed_generation_ > 0) return {StandbyAction::kReportOwnFailure};
  if (!latest || !fleet.is_sender_running) return {StandbyAction::kStart};
  return {StandbyAction::kRefuse,
          fmt::format("the sender at {} runs another command, for version {}; --standby continues only a push with the "
                      "same --version and --only, and --no-standby replaces that sender",
                      latest->sender_address.to_string(), latest->transfer.version)};
}

bool StandbyCommand::is_run_of_this_push(const Announcement& run, bool is_sender_running) const {
  const bool is_rollback = run.verification_generation != 0;
  const bool has_same_members =
      inputs_.selection ? run.scope == TransferScope::kPartial &&
                              (run.roster == *inputs_.selection || (followed_ && followed_->transfer == run.transfer))
                        : run.scope != TransferScope::kPartial;
  if (is_rollback || !has_same_members) return false;
  if (followed_) return run.transfer.version == followed_->transfer.version;
  // Without --version, a push that had stopped before this command began is an earlier command.
  return inputs_.version.empty() ? is_sender_running || run.generation > initial_generation_
                                 : run.transfer.version == inputs_.version;
}

std::string StandbyCommand::find_later_command(const FleetObservation& fleet, const std::string& label) const {
  if (fleet.record.is_revoked(label)) return fmt::format("version {} was revoked", label);
  uint64_t own_generation = followed_ ? followed_->generation : 0;
  for (const LabelEntry& entry : fleet.record.labels) {
    if (entry.label == label) own_generation = std::max(own_generation, entry.value.generation);
  }
  // `cancel` may have reached a leader that had not yet noticed its successor.
  const auto is_final_cancellation = [&](const Announcement& run) {
    return run.phase == TransferPhase::kCancelled && run.transfer.version == label &&
           run.generation >= std::min(own_generation, first_followed_generation_);
  };
  if ((followed_ && is_final_cancellation(*followed_)) ||
      std::ranges::any_of(fleet.record.cancellations, is_final_cancellation, &Cancellation::value)) {
    return fmt::format("the push of version {} was cancelled; --no-standby starts it again", label);
  }
  if (own_generation == 0) return "";
  if (const Signed<Decision>* retirement = fleet.record.find_retirement();
      retirement && retirement->value.generation > own_generation) {
    return fmt::format("the dataset was retired after the push of version {} began; --no-standby sends it again",
                       label);
  }
  // A standby that has followed no run may promote a canary of its label.
  const std::optional<Announcement>& latest = fleet.latest;
  if (!latest || latest->generation <= own_generation || (!followed_ && latest->transfer.version == label)) return "";
  return fmt::format(
      "a later command, for version {}, has superseded the push of version {}; --no-standby overrules it",
      latest->transfer.version, label);
}

StandbyDecision StandbyCommand::decide_for_stream(const FleetObservation& fleet) {
  if (!fleet.latest) return {StandbyAction::kStart};
  const Announcement& latest = *fleet.latest;
  const bool is_stored = latest.transfer.id == inputs_.stored_transfer_id;
  if ((followed_ && followed_->transfer.id != latest.transfer.id) || (has_other_base(latest) && fleet.is_base_used)) {
    return {StandbyAction::kYield,
            fmt::format("a later stream, with the base {:?}, has replaced this one", latest.transfer.base)};
  }
  if (has_other_base(latest)) {
    if (latest.phase != TransferPhase::kActive) return {StandbyAction::kStart};
    if (inputs_.ends_previous) return {StandbyAction::kEndPrevious};
    return {StandbyAction::kRefuse,
            fmt::format("the unfinished stream has the base {:?}, not --base {}; --end-previous ends it first",
                        latest.transfer.base, inputs_.base)};
  }
  constexpr std::string_view kAdvice = "a new stream needs another --base, or --no-standby on one host";
  if (latest.phase == TransferPhase::kCancelled || (is_stored && inputs_.is_stored_transfer_cancelled))
    return {StandbyAction::kYield, fmt::format("the stream was cancelled; {}", kAdvice)};
  if (latest.phase == TransferPhase::kActive) {
    followed_ = latest;
    return {StandbyAction::kContinue};
  }
  if (followed_ || is_stored || latest.generation > initial_generation_) return {StandbyAction::kReportDelivery};
  return {StandbyAction::kYield, fmt::format("the stream had ended before this command began; {}", kAdvice)};
}

bool StandbyCommand::record_run(const StandbyDecision& decision, const LeaderOutcome& outcome) {
  failed_take_over_count_ = 0;
  if (outcome.is_final) return false;
  if (decision.action == StandbyAction::kEndPrevious) return outcome.is_delivered || outcome.is_superseded;
  if (outcome.is_delivered) return false;
  if (inputs_.kind == TransferKind::kStream) {
    // The loser of two concurrent starts follows the winner's stream.
    if (outcome.has_confirmed_bytes) followed_ = outcome.announcement;
    return outcome.is_superseded;
  }
  // A push that has failed for a partition may have a successor.
  followed_ = outcome.announcement;
  failed_generation_ = outcome.announcement.generation;
  return true;
}

Duration StandbyCommand::compute_candidacy_delay() const {
  if (failed_take_over_count_ == 0) return 0s;
  return compute_backoff(kMinCandidacyDelay, kMaxCandidacyDelay, failed_take_over_count_ - 1);
}

}  // namespace treecast
