#include "protocol/state/vote_poller.h"

#include <utility>

#include "protocol/identity/statements.h"

namespace treecast {

VotePoller::VotePoller(Environment& environment, const VoterList& voters, const RangeSet& polled_voters,
                       VoteRequest request, const NeighbourBudget& budget)
    : environment_(environment), voters_(voters), request_(std::move(request)), answers_(polled_voters.count_values()) {
  request_.token = environment.generate_random();
  NeighbourBudget polled_budget{.entry_count = budget.entry_count};
  for (const Range range : polled_voters.get_ranges()) {
    for (auto voter = static_cast<MemberIndex>(range.begin); voter < range.end; ++voter) {
      if (budget.members.contains_value(voter)) polled_budget.members.insert_value(voter_indexes_.size());
      voter_indexes_.push_back(voter);
    }
  }
  poller_.emplace(answers_.size(), kUnlimitedRate, std::move(polled_budget));
}

std::optional<Vote> VotePoller::handle_reply(const VoteReply& reply, TimePoint now) {
  if (reply.token - request_.token >= answers_.size()) return std::nullopt;
  const auto index = static_cast<MemberIndex>(reply.token - request_.token);
  const bool is_authentic =
      is_reply_authentic(environment_, voters_.get_public_key(voter_indexes_[index]), build_request(index), reply);
  // A forged reply neither ends the query nor replaces the member's own answer.
  if (!is_authentic) {
    const Fault fault{0, EjectionReason::kWrongName, kWrongIdentityDetail};
    if (!answers_[index].reply) answers_[index] = {now, VoteReply{.token = reply.token, .fault = fault}};
    return std::nullopt;
  }
  if (!poller_->accept_reply(index, poller_->get_sequence_number(index), now)) return std::nullopt;
  answers_[index] = {now, reply};
  std::optional<Vote> vote = std::exchange(answers_[index].reply->vote, std::nullopt);
  if (vote) vote->members = {Range::from_value(voter_indexes_[index])};
  return vote;
}

VoteRequest VotePoller::build_request(MemberIndex index) const {
  VoteRequest request = request_;
  request.token += index;
  request.recipient_name = NameHash::compute(voters_.get_voters()[voter_indexes_[index]].name);
  request.sender_key_id = select_sender_key_id(environment_, voters_.get_public_key(voter_indexes_[index]));
  return request;
}

void VotePoller::poll(PollTimer& timer) {
  while (const std::optional<MemberIndex> index = poller_->take_due_member(timer)) {
    answers_[*index].contact_time = std::min(answers_[*index].contact_time, timer.now);
    const Member& voter = voters_.get_voters()[voter_indexes_[*index]];
    if (!voter.has_address()) continue;
    environment_.transport.send_message({.address = voter.address, .channel = {.dscp = request_.dscp}},
                                        {build_request(*index), 0, kSenderIndex});
  }
}

void VotePoller::repeat_queries(const RangeSet& settled_voters, TimePoint now) {
  for (MemberIndex index = 0; index < voter_indexes_.size(); ++index) {
    if (!settled_voters.contains_value(voter_indexes_[index])) poller_->repeat_query(index, now);
  }
}

}  // namespace treecast
