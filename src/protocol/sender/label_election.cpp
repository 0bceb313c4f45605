#include "protocol/sender/label_election.h"

#include <utility>

#include "base/check.h"

namespace treecast {
namespace {

constexpr Duration kWaitWarningDelay = 1s;

}  // namespace

bool is_majority(const Roster& roster, const RangeSet& members) {
  const uint64_t doubled_count = 2 * members.count_values({0, roster.members.size()});
  return doubled_count > roster.members.size() ||
         (doubled_count == roster.members.size() && members.contains_value(roster.members_by_name.front()));
}

LabelElection::LabelElection(const TransferContext& context, const Signer& signer, const SourceStatus& source)
    : context_(context),
      signer_(signer),
      verifier_({signer.get_public_key()}),
      source_(source),
      label_hash_(context.get_announcement().transfer.compute_label_hash()) {}

void LabelElection::record_evidence(const std::optional<Signed<LabelBinding>>& binding) {
  if (outranks(binding, evidence_) && binding->value.label_hash == label_hash_ && binding->verify(verifier_)) {
    evidence_ = binding;
  }
}

void LabelElection::record_votes(const std::vector<LabelVote>& votes, TimePoint now) {
  if (votes.empty()) return;
  for (const LabelVote& vote : votes) {
    RangeSet members = vote.members;
    members.erase({context_.get_member_count(), std::numeric_limits<uint64_t>::max()});
    for (auto& [checksum, voters] : voters_) voters.erase_all(members);
    voters_[vote.checksum].insert_all(members);
    answered_.insert_all(members);
    record_evidence(vote.binding);
  }
  std::erase_if(voters_, [](const auto& entry) { return entry.second.empty(); });
  if (is_majority(context_.topology->roster, answered_) || (evidence_ && evidence_->value.is_final())) {
    collection_deadline_ = std::min(collection_deadline_, now + kAbsentVoterTimeout);
  }
}

std::optional<Signed<LabelBinding>> LabelElection::poll(bool is_nearly_sent, PollTimer& timer) {
  TREECAST_CHECK(!conflict_ && context_.get_announcement().needs_label_votes());
  const std::optional<BindingState> state = decide(timer);
  const bool lacks_majority = !state && !conflict_ && !answered_.empty() && source_.final_digest &&
                              !is_majority(context_.topology->roster, find_supporters());
  const bool was_waiting =
      std::exchange(is_waiting_, wait_timer_.update(lacks_majority, timer.now) > kWaitWarningDelay);
  if (is_waiting_ && !was_waiting) context_.write_log(LogLevel::kWarning, "{}", describe_wait());
  if (!state || (state == BindingState::kProposed && !is_nearly_sent)) return std::nullopt;
  return sign_binding(*state);
}

std::optional<BindingState> LabelElection::decide(PollTimer& timer) {
  const Roster& roster = context_.topology->roster;
  const bool is_contradicted = evidence_ && contradicts_source(evidence_->value);
  if (!source_.final_digest && !is_contradicted) return std::nullopt;
  const bool was_committed = evidence_ && evidence_->value.is_final() && !is_contradicted;
  const bool is_accepted = source_.final_digest && is_majority(roster, get_voters(source_.final_digest));
  if (was_committed && is_accepted) return BindingState::kCommitted;
  if (!have_all_answered() && !timer.is_due(collection_deadline_)) return std::nullopt;

  if (is_contradicted && is_in_force(evidence_->value))
    report_conflict(describe_difference(evidence_->value), evidence_);
  if (conflict_ || !source_.final_digest) return std::nullopt;
  if (was_committed || is_accepted) return BindingState::kCommitted;
  RangeSet opponents = answered_;
  opponents.erase_all(get_voters(std::nullopt));
  opponents.erase_all(get_voters(source_.final_digest));
  if (is_majority(roster, opponents)) {
    report_conflict(fmt::format("names different contents on {} of {} members", opponents.count_values(),
                                context_.get_member_count()),
                    std::nullopt);
  }
  const bool may_propose = !context_.get_announcement().binding && is_majority(roster, find_supporters());
  TREECAST_CHECK(!(may_propose && conflict_));
  return may_propose ? std::optional(BindingState::kProposed) : std::nullopt;
}

Signed<LabelBinding> LabelElection::sign_binding(BindingState state) const {
  TREECAST_CHECK(source_.final_digest && !conflict_);
  return Signed<LabelBinding>::create(
      {label_hash_, state, context_.get_announcement().generation, *source_.final_digest, source_.content_hashes},
      signer_);
}

std::string LabelElection::describe_wait() const {
  const Roster& roster = context_.topology->roster;
  const size_t member_count = roster.members.size();
  const std::string tie_rule = member_count % 2 == 0 ? fmt::format(", or {} including {}", member_count / 2,
                                                                   context_.get_name(roster.members_by_name.front()))
                                                     : "";
  return fmt::format(
      "waiting for a majority of the roster to accept version {}: {} of {} members agree, and publication needs {}{}",
      context_.get_announcement().transfer.version, find_supporters().count_values(), member_count,
      member_count / 2 + 1, tie_rule);
}

RangeSet LabelElection::get_voters(const std::optional<Digest>& checksum) const {
  const auto entry = voters_.find(checksum);
  return entry == voters_.end() ? RangeSet{} : entry->second;
}

RangeSet LabelElection::find_supporters() const {
  RangeSet supporters = get_voters(source_.final_digest);
  if (!context_.get_announcement().binding) supporters.insert_all(get_voters(std::nullopt));
  return supporters;
}

bool LabelElection::contradicts_source(const LabelBinding& binding) const {
  if (binding.state == BindingState::kRevoked) return true;
  if (source_.final_digest) return binding.checksum != *source_.final_digest;
  const uint64_t layout = source_.content_hashes.layout;
  return layout != 0 && binding.content_hashes.layout != 0 && binding.content_hashes.layout != layout;
}

bool LabelElection::is_in_force(const LabelBinding& binding) const {
  if (binding.is_final() || is_majority(context_.topology->roster, get_voters(binding.checksum))) return true;
  // An absent member may hold its commit, and the other members of that majority may have lost their disks.
  return !have_all_answered() && !context_.get_announcement().binding;
}

std::string LabelElection::describe_difference(const LabelBinding& binding) const {
  if (binding.state == BindingState::kRevoked) return "was revoked";
  const std::string_view subject = binding.is_final() ? "already names" : "was proposed by an unfinished send for";
  if (binding.content_hashes.data == 0 || binding.content_hashes != source_.content_hashes) {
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
