#include "protocol/sender/label_election.h"

#include <utility>

#include "base/check.h"
#include "protocol/sender/dropped_fleet_version.h"
#include "protocol/sender/revoked_contents.h"

namespace treecast {
namespace {

constexpr Duration kWaitWarningDelay = 1s;

}  // namespace

LabelElection::LabelElection(const TransferContext& context, const RosterQuorum& quorum, const Signer& signer,
                             const SourceStatus& source, const std::optional<Signed<LabelBinding>>& known_binding)
    : context_(context),
      quorum_(quorum),
      signer_(signer),
      verifier_({signer.get_public_key()}),
      source_(source),
      label_hash_(context.get_announcement().transfer.compute_label_hash()) {
  record_evidence(known_binding);
}

void LabelElection::record_evidence(const std::optional<Signed<LabelBinding>>& binding) {
  if (outranks(binding, evidence_) && binding->value.label_hash == label_hash_ && binding->verify(verifier_)) {
    evidence_ = binding;
  }
}

void LabelElection::count_votes(TimePoint now) {
  for (const LabelEntry& entry : quorum_.get_state().labels) {
    if (entry.value.label_hash == label_hash_) record_evidence(entry);
  }
  for (const Vote& vote : quorum_.get_votes()) record_evidence(vote.binding);
  answered_ = quorum_.find_voters(&Vote::has_label_vote);
  if (quorum_.is_majority(answered_) || (evidence_ && evidence_->value.is_final())) {
    collection_deadline_ = std::min(collection_deadline_, now + RosterQuorum::kAbsentVoterTimeout);
  }
}

std::optional<Signed<LabelBinding>> LabelElection::poll(bool is_nearly_sent, PollTimer& timer) {
  TREECAST_CHECK(!conflict_ && context_.get_announcement().needs_label_votes());
  if (std::exchange(quorum_revision_, quorum_.get_revision()) != quorum_.get_revision()) count_votes(timer.now);
  const std::optional<BindingState> state = select_binding_state(timer);
  const bool lacks_majority = !state && !conflict_ && !quorum_.get_answered_voters().empty() && source_.final_digest &&
                              (!quorum_.is_majority(find_supporters()) || !quorum_.has_read_majority(timer.now));
  const bool was_waiting =
      std::exchange(is_waiting_, wait_timer_.update(lacks_majority, timer.now) > kWaitWarningDelay);
  if (is_waiting_ && !was_waiting) context_.write_log(LogLevel::kWarning, "{}", describe_wait());
  if (!state || (state == BindingState::kProposed && !is_nearly_sent)) return std::nullopt;
  return sign_binding(*state);
}

std::optional<BindingState> LabelElection::select_binding_state(PollTimer& timer) {
  const bool is_contradicted = evidence_ && contradicts_source(evidence_->value);
  if (!source_.final_digest && !is_contradicted) return std::nullopt;
  const bool was_committed = evidence_ && evidence_->value.is_final() && !is_contradicted;
  // A proposal must be in the voters' records too, from which a roster change passes it on.
  const bool is_accepted =
      source_.final_digest && quorum_.is_commit_majority(quorum_.find_voters([&](const Vote& vote) {
        return vote.checksum == source_.final_digest && (was_committed || vote.is_durable);
      }));
  const bool has_read_majority = quorum_.has_read_majority(timer.now);
  if (was_committed && is_accepted && has_read_majority) return BindingState::kCommitted;
  // No absent member holds a label that this run has generated.
  const Announcement& announcement = context_.get_announcement();
  const bool is_label_new = announcement.transfer.has_generated_label && !announcement.is_label_reused;
  if (!is_label_new && !quorum_.contains_all(answered_) && !timer.is_due(collection_deadline_)) return std::nullopt;
  collection_deadline_ = timer.now;

  if (is_contradicted && is_in_force(evidence_->value))
    report_conflict(describe_difference(evidence_->value), evidence_);
  if (conflict_ || !source_.final_digest || !has_read_majority) return std::nullopt;
  if (was_committed || is_accepted) return BindingState::kCommitted;
  RangeSet opponents = answered_;
  opponents.erase_all(get_voters(std::nullopt));
  opponents.erase_all(get_voters(source_.final_digest));
  if (quorum_.is_majority(opponents)) {
    report_conflict(fmt::format("names different contents on {} of the {} members that answer",
                                opponents.count_values(), answered_.count_values()),
                    std::nullopt);
  }
  const bool may_propose =
      !context_.get_announcement().binding && !was_committed && quorum_.is_majority(find_supporters());
  TREECAST_CHECK(!(may_propose && conflict_));
  return may_propose ? std::optional(BindingState::kProposed) : std::nullopt;
}

Signed<LabelBinding> LabelElection::sign_binding(BindingState state) const {
  TREECAST_CHECK(source_.final_digest && !conflict_);
  // A rollback reads no content, and its binding replaces the earlier one.
  const ContentHashes hashes =
      source_.content_hashes.data != 0 ? source_.content_hashes : find_content_hashes(quorum_, *source_.final_digest);
  const Announcement& run = context_.get_announcement();
  return Signed<LabelBinding>::create({label_hash_, state, run.generation, *source_.final_digest, hashes,
                                       should_mark_binding(quorum_, run, *source_.final_digest)},
                                      signer_);
}

std::string LabelElection::describe_wait() const {
  if (quorum_.is_majority(find_supporters())) {
    return fmt::format(
        "waiting up to --eject-after for the absent members before version {} is published, because most "
        "members have no record of this dataset",
        context_.get_announcement().transfer.version);
  }
  std::string text = fmt::format("waiting for a majority of the roster to accept version {}: {}",
                                 context_.get_announcement().transfer.version,
                                 quorum_.describe_shortfall(find_supporters(), "publication"));
  // A damaged vote may have been for other contents, so it cannot be cast again.
  if (const uint64_t count = quorum_.find_voters(std::not_fn(&Vote::has_label_vote)).count_values(); count > 0) {
    text += fmt::format(
        "; {} member(s) cannot read their stored vote on this label yet; if that persists, send with a new --version",
        count);
  }
  return text;
}

RangeSet LabelElection::get_voters(const std::optional<Digest>& checksum) const {
  return quorum_.find_voters([&](const Vote& vote) { return vote.has_label_vote && vote.checksum == checksum; });
}

RangeSet LabelElection::find_supporters() const {
  RangeSet supporters = get_voters(source_.final_digest);
  if (!context_.get_announcement().binding) {
    supporters.insert_all(get_voters(std::nullopt));
  } else {
    supporters.erase_all(quorum_.find_voters(std::not_fn(&Vote::is_durable)));
  }
  return supporters;
}

bool LabelElection::contradicts_source(const LabelBinding& binding) const {
  if (binding.state == BindingState::kRevoked) return true;
  if (source_.final_digest) return binding.checksum != *source_.final_digest;
  const uint64_t layout = source_.content_hashes.layout;
  return layout != 0 && binding.content_hashes.layout != 0 && binding.content_hashes.layout != layout;
}

bool LabelElection::is_in_force(const LabelBinding& binding) const {
  if (binding.is_final() || quorum_.is_majority(get_voters(binding.checksum))) return true;
  return !context_.get_announcement().binding && source_.final_digest &&
         !quorum_.is_majority(get_voters(source_.final_digest));
}

std::string LabelElection::describe_difference(const LabelBinding& binding) const {
  if (binding.state == BindingState::kRevoked) return "was revoked";
  const std::string_view subject = binding.is_final() ? "already names" : "was proposed by an unfinished send for";
  if (!binding.has_contents({}, source_.content_hashes)) {
    return fmt::format("{} different contents", subject);
  }
  return fmt::format("{} the same files: only modification times differ (`cp -a` keeps them)", subject);
}

void LabelElection::report_conflict(std::string_view cause, const std::optional<Signed<LabelBinding>>& evidence) {
  const TransferIdentity& transfer = context_.get_announcement().transfer;
  conflict_ = {fmt::format("version_conflict: version {} of dataset {} {}; send with a new --version", transfer.version,
                           transfer.name, cause),
               evidence};
}

}  // namespace treecast
