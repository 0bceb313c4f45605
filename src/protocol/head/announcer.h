#pragma once

#include <map>

#include "protocol/head/report_head.h"

namespace treecast {

/// A member's planned parents and children in all stripes, and members at doubling distances in the roster, which
/// stay reachable when a whole host, rack or site is down. The sender's neighbours are the roots and such members.
std::vector<MemberIndex> find_neighbours(const Topology& topology, MemberIndex node);

/// The time to send the roster at the initial rate. A member that accepts an offer fetches the roster from its origin,
/// so offers outside the plan are at least this far apart. See journal/scaling.md.
Duration compute_roster_transmission_time(const Announcement& announcement);

/// Spreads the announcement: quickly to planned children that are silent, and forever, at a low rate, to all
/// neighbours, so that a member that was absent or lost its disk catches up without the sender.
/// Also repeats to a neighbour the notice that the sender left for it: after the verdict, until it is acknowledged.
class Announcer {
 public:
  Announcer(const TransferContext& context, const ReportHead& head);

  /// Call when the announcement changes.
  void restart();
  void handle_refusal(const Refusal& refusal, MemberIndex origin, TimePoint now);
  /// A member that fetches the roster is running, although it has no binding yet.
  void record_object_query(MemberIndex origin, TimePoint now) { object_query_times_[origin] = now; }
  /// A member that pulls a stream needs no offers either.
  void record_holdings_query(const HoldingsQuery& query, MemberIndex origin, TimePoint now);
  /// `notice` must be verified.
  void store_notice(const Signed<Notice>& notice);
  void handle_acknowledgment(const NoticeAcknowledgment& acknowledgment, MemberIndex origin);
  /// Sends `member` its stored notice, if any, at most once a second.
  void repeat_notice(MemberIndex member, TimePoint now);
  void poll(PollTimer& timer);

  /// Appends a fault for each roster address that recently answered with another name or host key, or refused the key's
  /// scope.
  void collect_faults(Summary& summary, TimePoint now);

 private:
  struct StoredNotice {
    Signed<Notice> notice;
    TimePoint send_time = kInfinitePast;
    bool is_acknowledged = false;
  };
  struct RefusalFault {
    Fault fault;
    TimePoint expiry;
  };

  void offer_to_silent_children(TimePoint now);
  void offer_to_next_neighbour(TimePoint now);
  void offer_to_ejected_neighbour(PollTimer& timer);
  void send_offer(MemberIndex member, TimePoint now);

  const TransferContext& context_;
  const ReportHead& head_;
  std::vector<MemberIndex> neighbours_;
  size_t neighbour_offer_count_ = 0;
  uint32_t round_count_ = 0;
  TimePoint round_time_ = kInfinitePast;
  TimePoint neighbour_time_ = kInfinitePast;
  TimePoint notice_time_ = kInfinitePast;
  std::map<MemberIndex, StoredNotice> notices_;
  std::map<MemberIndex, TimePoint> object_query_times_;
  std::map<MemberIndex, TimePoint> holdings_query_times_;  ///< Of the current revision.
  std::map<MemberIndex, RefusalFault> refusal_faults_;
};

}  // namespace treecast
