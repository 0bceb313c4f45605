#pragma once

#include "protocol/environment.h"
#include "protocol/polling/fleet_poller.h"

namespace treecast {

/// Sends an ExtentQuery by name to members, until each has reported its extent or timed out.
class StreamSurvey {
 public:
  struct Respondent {
    Address address;
    std::optional<LogExtent> extent;
    Duration round_trip_time{};
  };

  /// Queries up to `max_member_count` members, spread over the roster. Chooses the query's token.
  StreamSurvey(Environment& environment, const Signer& signer, const Roster& roster, ExtentQuery query,
               NeighbourBudget budget, size_t max_member_count = kMaxMemberCount);

  void handle_message(const Message& message, TimePoint now);
  /// Returns true once the survey has ended.
  bool poll(PollTimer& timer);

  const std::vector<Respondent>& get_respondents() const { return respondents_; }
  /// The latest announcement that a member holds, among those that `signer` has signed.
  const std::optional<Announcement>& get_announcement() const { return latest_announcement_; }

 private:
  Environment& environment_;
  const Verifier verifier_;
  ExtentQuery query_;  ///< Respondent i gets the token query_.token + i.
  std::vector<Respondent> respondents_;
  FleetPoller poller_;
  std::optional<Announcement> latest_announcement_;
};

}  // namespace treecast
