#pragma once

#include <set>

#include "protocol/rate/pacer.h"
#include "protocol/timing.h"
#include "topology/roster.h"

namespace treecast {

/// The kernel keeps a neighbour table entry for each on-link host that it sends to. While that table is full, every
/// process on this host fails to reach further ones.
struct NeighbourBudget {
  RangeSet members;  ///< One member of each on-link host.
  size_t entry_count = SIZE_MAX;
};

/// Schedules a query of one or more requests to each member. A member sends one reply for each request, so pacing the
/// requests also paces the replies.
class FleetPoller {
 public:
  struct ReplyTiming {
    Duration round_trip_time;    ///< From the request's first transmission.
    Duration since_first_reply;  ///< Of this member.
  };

  FleetPoller(size_t member_count, Rate max_rate, NeighbourBudget budget);

  /// Returns a member to which the caller must send a request now. Call until it returns nullopt.
  std::optional<MemberIndex> take_due_member(PollTimer& timer);
  /// Returns nullopt unless the reply answers the member's outstanding request. The query then ends, unless the caller
  /// schedules another request.
  std::optional<ReplyTiming> accept_reply(MemberIndex member, uint32_t sequence_number, TimePoint now);
  void schedule_request(MemberIndex member, TimePoint due_time);
  /// Starts a query again if it has ended.
  void repeat_query(MemberIndex member, TimePoint now);
  /// Counts a packet other than a request towards the rate.
  void record_transmission(uint32_t packet_size, TimePoint now);

  /// Of the outstanding request and its retransmissions.
  uint32_t get_sequence_number(MemberIndex member) const { return queries_[member].sequence_number; }
  uint32_t get_retransmission_count(MemberIndex member) const { return queries_[member].unanswered_count - 1; }
  bool is_finished() const { return next_new_member_ == queries_.size() && schedule_.empty(); }
  Rate get_rate() const { return rate_; }

 private:
  struct Query {
    uint32_t sequence_number = 0;
    uint32_t unanswered_count = 0;
    TimePoint request_time;  ///< Of the first transmission.
    TimePoint first_reply_time = kInfiniteFuture;
    TimePoint due_time = kInfinitePast;
  };
  using Schedule = std::set<std::pair<TimePoint, MemberIndex>>;

  /// Returns the earliest time at which the next query may begin.
  TimePoint get_next_start_time() const;
  MemberIndex begin_query(TimePoint now);

  Rate rate_;
  NeighbourBudget budget_;
  std::vector<Query> queries_;
  Schedule schedule_;        ///< The members whose query has begun and not ended.
  Schedule entry_expiries_;  ///< When the kernel can evict each neighbour entry. At most budget_.entry_count.
  MemberIndex next_new_member_ = 0;
  Pacer pacer_;
};

}  // namespace treecast
