#pragma once

#include "protocol/environment.h"
#include "protocol/polling/fleet_poller.h"

namespace treecast {

/// Sends one LeaderQuery to each of the selected members, and collects the replies.
class LeaderSurvey {
 public:
  /// Queries up to `max_member_count` members, spread over the roster from `first_index` on. Chooses the query's token.
  LeaderSurvey(Environment& environment, const Roster& roster, LeaderQuery query, NeighbourBudget budget,
               size_t max_member_count = kMaxMemberCount, size_t first_index = 0);

  void handle_message(const Message& message, TimePoint now);
  /// Returns true once every member has answered or timed out.
  bool poll(PollTimer& timer);

  size_t get_member_count() const { return addresses_.size(); }
  const std::vector<LeaderReply>& get_replies() const { return replies_; }

 private:
  LeaderQuery build_query(MemberIndex index) const;

  Environment& environment_;
  LeaderQuery query_;                                  ///< The member at addresses_[i] gets the token query_.token + i.
  std::vector<std::optional<PublicKey>> public_keys_;  ///< In the order of addresses_.
  std::vector<Address> addresses_;
  FleetPoller poller_;
  std::vector<LeaderReply> replies_;
  TimePoint deadline_ = kInfiniteFuture;
};

/// Renews a candidate's leases while it prepares its run.
class LeaseRenewer {
 public:
  LeaseRenewer(Environment& environment, const Roster& roster, LeaderQuery query, NeighbourBudget budget,
               TimePoint now);

  void poll(PollTimer& timer);

 private:
  Environment& environment_;
  const Roster& roster_;
  LeaderQuery query_;
  const NeighbourBudget budget_;
  const TimePoint end_time_;
  TimePoint renewal_time_ = kInfinitePast;
  std::optional<LeaderSurvey> survey_;
};

}  // namespace treecast
