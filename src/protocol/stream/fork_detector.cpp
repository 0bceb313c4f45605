#include "protocol/stream/fork_detector.h"

#include <utility>

namespace treecast {
namespace {

constexpr Duration kQueryInterval = 400ms;
constexpr Duration kConflictDeferral = 3s;

/// Returns the first of `members` after `previous`, in cyclic order. Requires a member.
MemberIndex select_next_member(const RangeSet& members, MemberIndex previous) {
  const Range next = members.find_first_overlap({previous + uint64_t{1}, kMaxOffset});
  return static_cast<MemberIndex>(next.empty() ? members.get_ranges().front().begin : next.begin);
}

}  // namespace

std::string describe_fork(std::string_view member_name) {
  return fmt::format(
      "{} holds other stream contents than --state-dir, as after a restore from a backup. The stream cannot be "
      "resumed from this state; continue it with --take-over, or start a new one",
      member_name);
}

std::vector<BranchMatch> ForkDetector::check_summary(const Summary& summary, TimePoint now) {
  const std::optional<Digest>& final_digest = source_.get_status().final_digest;
  std::vector<BranchMatch> branches;
  branches.reserve(summary.claims.size());
  for (const Claim& claim : summary.claims) {
    branches.push_back(source_.match_branch(claim.durable_end, claim.run_id));
    const bool has_other_digest = final_digest && claim.published_digest && claim.published_digest != final_digest;
    if ((branches.back() == BranchMatch::kForked || has_other_digest) && !claim.members.empty()) {
      add_suspect(select_next_member(claim.members, queried_member_), now);
    }
  }
  for (const Fault& fault : summary.faults) {
    if (fault.reason == EjectionReason::kVersionConflict) add_suspect(fault.member, now);
  }
  return branches;
}

void ForkDetector::handle_message(const Message& message, TimePoint now) {
  const auto* request = std::get_if<Request>(&message.body);
  if (const auto* query = std::get_if<HoldingsQuery>(&message.body); request || query) {
    if ((request ? request->received_end : query->received_end) >
        std::max(initial_produced_end_, context_.sender.sent_end)) {
      add_suspect(message.origin, now);
    }
  } else if (const auto* reply = std::get_if<ExtentReply>(&message.body)) {
    if (header_fetcher_ || reply->token != token_ || !reply->extent) return;
    header_fetcher_.emplace(
        context_.environment,
        describe_header_fetch(context_, queried_member_, reply->extent->last_frame_offset, reply->extent->retained.end),
        now);
  }
}

void ForkDetector::revise_conflicts(std::vector<Fault>& faults, TimePoint now) {
  std::erase_if(faults, [&](const Fault& fault) {
    const auto entry = first_suspicion_times_.find(fault.member);
    return fault.reason == EjectionReason::kVersionConflict && entry != first_suspicion_times_.end() &&
           now - entry->second < kConflictDeferral;
  });
  if (proven_conflict_) faults.push_back(*std::exchange(proven_conflict_, std::nullopt));
}

std::optional<std::string> ForkDetector::poll(PollTimer& timer) {
  if (header_fetcher_) {
    if (!header_fetcher_->poll(timer)) return std::nullopt;
    const auto run_id = source_.find_forked_run(header_fetcher_->get_begin(), header_fetcher_->get_bytes());
    const std::vector<TakeOver>& take_overs = context_.get_announcement().take_overs;
    if (run_id && !take_overs.empty() && !take_overs.back().owns_run(*run_id)) {
      proven_conflict_ = {queried_member_, EjectionReason::kVersionConflict,
                          "holds a branch that a take-over has abandoned"};
    } else if (run_id) {
      forked_members_.insert_value(queried_member_);
      if (2 * forked_members_.count_values() >= context_.get_member_count())
        return describe_fork(context_.get_name(queried_member_));
      proven_conflict_ = {queried_member_, EjectionReason::kVersionConflict,
                          "holds frames that --state-dir lacks, as after a restore from a backup"};
    }
    header_fetcher_.reset();
  }
  if (unqueried_suspects_.empty() || !timer.renew_if_due(query_time_, kQueryInterval)) return std::nullopt;
  // In turn, so that a member that repeats a false report cannot hide the others.
  queried_member_ = select_next_member(unqueried_suspects_, queried_member_);
  unqueried_suspects_.erase(Range::from_value(queried_member_));
  token_ = context_.generate_token();
  context_.send(queried_member_, ExtentQuery{token_});
  return std::nullopt;
}

void ForkDetector::add_suspect(MemberIndex member, TimePoint now) {
  if (!context_.is_stream() || member >= context_.get_member_count()) return;
  first_suspicion_times_.try_emplace(member, now);
  unqueried_suspects_.insert_value(member);
}

}  // namespace treecast
