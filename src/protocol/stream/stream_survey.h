#pragma once

#include <functional>

#include "protocol/environment.h"
#include "protocol/polling/fleet_poller.h"

namespace treecast {

/// A sender asks this many members for the earlier streams of a name.
constexpr size_t kHistorySampleSize = 64;

/// Orders two announcements of one stream name.
bool is_later_stream_announcement(const Announcement& announcement, const Announcement& other);

/// Sends an ExtentQuery by name to members, until each has answered or timed out.
class StreamSurvey {
 public:
  struct Respondent {
    std::string name;
    Address address;
    std::optional<PublicKey> public_key;
    std::optional<LogExtent> extent;
    std::optional<SpoolSummary> spool;
    std::optional<Announcement> announcement;  ///< Unverified.
    bool has_failed = false;
    Duration round_trip_time{};
  };

  /// Queries up to `max_member_count` members, spread over the roster. Chooses the query's token.
  StreamSurvey(Environment& environment, std::vector<PublicKey> trusted_keys, const Roster& roster, ExtentQuery query,
               NeighbourBudget budget, size_t max_member_count = kMaxMemberCount);

  void handle_message(const Message& message, TimePoint now);
  /// Returns true once every member has answered or timed out.
  bool poll(PollTimer& timer);
  /// Call at every poll, to query the members that satisfy `predicate` again at intervals. Earlier answers stay valid.
  void repeat_queries(const std::function<bool(const Respondent&)>& predicate, PollTimer& timer);

  const std::vector<Respondent>& get_respondents() const { return respondents_; }
  /// Lists the first names of the respondents that satisfy `predicate`. Empty if there are none.
  std::string format_names(const std::function<bool(const Respondent&)>& predicate) const;
  /// The latest announcement that a member holds, among those that a trusted key has signed.
  const std::optional<Announcement>& get_announcement() const { return latest_announcement_; }
  /// The key that has signed get_announcement().
  const PublicKey& get_announcement_key() const { return announcement_key_; }
  /// True if `announcement` is later than get_announcement().
  bool is_later_announcement(const Announcement& announcement) const;

 private:
  ExtentQuery build_query(MemberIndex index) const;

  Environment& environment_;
  const std::vector<PublicKey> trusted_keys_;
  ExtentQuery query_;  ///< Respondent i gets the token query_.token + i.
  std::vector<Respondent> respondents_;
  FleetPoller poller_;
  bool has_ended_ = false;
  TimePoint repetition_time_ = kInfinitePast;
  std::optional<Announcement> latest_announcement_;
  PublicKey announcement_key_{};
};

}  // namespace treecast
