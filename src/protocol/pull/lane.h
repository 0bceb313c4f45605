#pragma once

#include "protocol/pull/lag_monitor.h"
#include "protocol/pull/lane_router.h"
#include "protocol/pull/missing_bytes.h"

namespace treecast {

/// Leaving a parent may bring a second copy across a link, so it takes more evidence than moving an overdue range.
constexpr Duration kBehindDelay = 3 * kOverdueDelay;

/// What a member asks of one lane.
struct LaneDemand {
  Range window;               ///< It has buffers for these bytes.
  Offset request_end = 0;     ///< At most window.end.
  Offset known_end = 0;       ///< The bytes below this exist.
  Offset overdue_end = 0;     ///< Most stripes passed this offset some time ago.
  Offset behind_end = 0;      ///< The same for a longer time, which justifies a second copy across a link.
  bool is_held_back = false;  ///< The other stripes wait for late ones, and that costs the member much of its rate.
  bool is_repair = false;
  bool is_capped = false;      ///< A rate cap may hold the requests back.
  bool is_backlogged = false;  ///< Bytes wait for this member's storage, so a backlogged parent is no slower than it.
};

/// Fetches one stripe at one cursor. Each missing range goes to the parent, as far as that has credit, unless a nearer
/// node holds it. An overdue range that the parent holds, and has no credit for, goes to a holder that is no farther.
class Lane {
 public:
  struct Assignment {
    Candidate* supplier = nullptr;
    Range range;
  };

  Lane(const TransferContext& context, PeerTable& peers, const MissingBytes& missing, uint32_t cursor_index,
       StripeIndex stripe)
      : context_(context),
        missing_(missing),
        router_(context, peers, stripe),
        cursor_index_(cursor_index),
        stripe_(stripe) {}
  Lane(const Lane&) = delete;

  void set_demand(const LaneDemand& demand) { demand_ = demand; }
  void handle_holdings(MemberIndex node, const StripeHoldings& holdings, TimePoint now);
  void handle_delivery(MemberIndex node, Range range, Offset held_end, TimePoint now);
  void handle_refusal(MemberIndex node, Range range);
  /// Penalizes the suppliers of the bytes that the replica has discarded.
  void handle_corruption(TimePoint now);
  /// Selects the parent, and cancels the requests that are no longer needed or that another node should serve.
  void review_requests(PollTimer& timer);
  void cancel_requests(Range bounds);
  void cancel_all_requests() { cancel_requests({0, kMaxOffset}); }
  /// Makes the next review query the parent.
  void expedite_query();

  /// Returns the lowest range that should be requested now, if any.
  std::optional<Assignment> find_assignment(TimePoint now);
  /// `assignment` comes from find_assignment(), and may have been shortened.
  void send_request(const Assignment& assignment, TimePoint now);

  LaneRouter& get_router() { return router_; }
  const LaneRouter& get_router() const { return router_; }
  /// Sets all fields that concern the stripe alone.
  StripeRoute get_route() const;
  /// The first missing offset, at the latest review.
  Offset get_needed_offset() const { return needed_offset_; }
  /// The end of what the nodes up to `distance` away are known to hold.
  Offset find_held_end(Distance distance, TimePoint now) const;

 private:
  Urgency assess_urgency(TimePoint now);
  /// The node from which the first missing byte is requested, or nullptr.
  Candidate* find_late_supplier();
  /// Penalizes `supplier` if it delivers nothing, although the first missing byte is known to be somewhere.
  void review_stall(Candidate& supplier, TimePoint now);
  /// Finds out whose fault it is if the lane stays behind the others.
  void review_lag(Candidate* supplier, TimePoint now);
  bool is_lag_costly() const { return lag_.is_severe() || demand_.is_held_back; }
  void penalize_supplier(Candidate& supplier, std::string_view cause, Duration first_penalty, TimePoint now);
  void review_candidate(Candidate& candidate, TimePoint now);
  void cancel_requests(Candidate& candidate, Range bounds);
  /// True if `holder` should serve a range that the parent lacks.
  bool may_bypass_parent(const Candidate& holder) const;
  Candidate* select_supplier(Range range, TimePoint now);
  /// The nearest node but `excluded` that holds `offset` and satisfies `predicate`. Penalized ones come last.
  Candidate* find_holder(Offset offset, const Candidate* excluded, TimePoint now, const auto& predicate);
  /// A node of this site that receives the group too, and so has probably not lost the same packets.
  Candidate* find_site_peer(TimePoint now);

  const TransferContext& context_;
  const MissingBytes& missing_;
  LaneRouter router_;
  const uint32_t cursor_index_;
  const StripeIndex stripe_;
  LaneDemand demand_;
  RangeSet requested_;  ///< From all candidates.
  RangeSet refused_;    ///< By find_site_peer().
  Offset needed_offset_ = 0;
  Offset next_offset_ = 0;   ///< The stripe has no missing byte below this that is not requested.
  bool is_blocked_ = false;  ///< Nobody can take the range at next_offset_.
  ConditionTimer stall_;
  TimePoint delivery_time_ = kInfinitePast;
  bool is_stalled_ = false;  ///< See StripeRoute.
  bool is_limited_ = false;  ///< See StripeRoute::limited_offset.
  LagMonitor lag_;
};

}  // namespace treecast
