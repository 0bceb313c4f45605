#pragma once

#include "protocol/environment.h"
#include "protocol/polling/fleet_poller.h"
#include "protocol/state/voter_list.h"

namespace treecast {

/// Asks for the votes that no report of a running transfer carries.
class VotePoller {
 public:
  struct Answer {
    TimePoint contact_time = kInfiniteFuture;  ///< Of the latest reply, or else of the first request.
    std::optional<VoteReply> reply;            ///< The latest.
  };

  /// Polls `polled_voters` of `voters`, which outlives this object. `budget` uses voter indexes.
  VotePoller(Environment& environment, const VoterList& voters, const RangeSet& polled_voters, VoteRequest request,
             const NeighbourBudget& budget);

  /// Returns the vote, with its voter, if `reply` answers an outstanding request.
  std::optional<Vote> handle_reply(const VoteReply& reply, TimePoint now);
  void poll(PollTimer& timer);
  /// Asks the voters outside `settled_voters` again.
  void repeat_queries(const RangeSet& settled_voters, TimePoint now);

  /// In the order of the polled voters.
  const std::vector<Answer>& get_answers() const { return answers_; }

 private:
  VoteRequest build_request(MemberIndex index) const;

  Environment& environment_;
  const VoterList& voters_;
  VoteRequest request_;  ///< Polled voter i gets the token request_.token + i.
  std::vector<MemberIndex> voter_indexes_;
  std::vector<Answer> answers_;
  std::optional<FleetPoller> poller_;
};

}  // namespace treecast
