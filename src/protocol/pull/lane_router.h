#pragma once

#include <deque>

#include "protocol/pull/credit.h"
#include "protocol/pull/peer_table.h"

namespace treecast {

/// Why a member considers a node for a stripe.
enum class CandidateKind : uint8_t {
  kPredecessor,  ///< The planned parent or a backup, which may be the sender.
  kPeer,         ///< The planned parent of another stripe, or an importer.
  kNeighbour,    ///< Is queried only in a search.
};

/// What a member knows of one node, and has requested from it, in one lane.
struct Candidate {
  Peer& peer;
  CandidateKind kind = CandidateKind::kNeighbour;
  bool is_earlier = false;    ///< In the stripe's order.
  bool is_forwarded = false;  ///< Its data would pass through a gateway in envelopes, which is the last resort.

  std::optional<StripeRoute> route;  ///< Unset until the node has answered.
  Range held;                        ///< It holds the stripe's bytes in this range.
  bool is_behind = false;            ///< At its latest answer, this member's other stripes had left it behind.
  Offset served_end = 0;             ///< See StripeHoldings.
  bool is_full = false;              ///< See StripeHoldings.
  TimePoint query_time = kInfinitePast;
  TimePoint reply_time = kInfinitePast;
  TimePoint penalty_end = kInfinitePast;  ///< It has failed to deliver, so others come first until then.
  uint32_t penalty_count = 0;

  RangeSet requested;
  TimePoint request_time;    ///< Since when `requested` is not empty.
  uint64_t close_count = 0;  ///< Peer::get_close_count() for `requested`.
  RangeSet delivered;        ///< Not yet verified.
  Credit credit;

  Distance get_distance() const { return peer.get_distance(); }
  bool is_usable(TimePoint now) const { return route && route->prospect != Prospect::kNone && peer.is_reachable(now); }
  bool holds(Offset offset, TimePoint now) const { return held.contains(offset) && is_usable(now); }
  bool is_penalized(TimePoint now) const { return now < penalty_end; }
  /// Others are preferred.
  bool is_demoted(TimePoint now) const { return is_behind || is_forwarded || is_penalized(now); }
  /// Each further penalty is twice as long.
  void penalize(Duration first_penalty, TimePoint now);
};

/// How much a lane needs to know about its candidates.
enum class Urgency : uint8_t {
  kIdle,     ///< No byte that is known to exist is missing.
  kFlowing,  ///< Bytes arrive in step with the other stripes.
  kOverdue,
  kStarved,  ///< Nothing has arrived for seconds.
};

/// Selects the *parent* of one lane: the node at which its requests wait for bytes that have yet to arrive.
///
/// That is the first predecessor, in the plan's order of preference, that is alive, level with this member and has a
/// route itself. A nearer *importer*, which already fetches the stripe from outside a scope that it shares with this
/// member, takes precedence, so that one copy crosses the scope's link. No cycle forms: a request waits at a later
/// member only inside such a scope, and that member's own requests leave the scope.
///
/// If no predecessor has a route to a stream's released bytes, the nearest archive is the parent, as long as it holds
/// the first missing byte.
class LaneRouter {
 public:
  LaneRouter(const TransferContext& context, PeerTable& peers, StripeIndex stripe);

  /// Returns the node's candidate if `holdings` answers a query.
  Candidate* handle_holdings(MemberIndex node, const StripeHoldings& holdings, TimePoint now);
  /// Selects the parent, and sends the queries that are due.
  void poll(const Need& need, Urgency urgency, PollTimer& timer);
  /// Lets another member of this one's rack or site import the stripe for a time, if this one does so by the plan.
  /// Whether the shared link or this member's own is too slow, only one copy then crosses.
  void resign(TimePoint now);
  bool is_resigned() const { return is_resigned_; }
  /// Returns the first other predecessor, no farther than `slow`, that can supply `offset`, or nullptr.
  Candidate* find_alternative(const Candidate& slow, Offset offset, TimePoint now);

  std::deque<Candidate>& get_candidates() { return candidates_; }
  const std::deque<Candidate>& get_candidates() const { return candidates_; }
  Candidate* find_candidate(MemberIndex node);
  /// May be one without a route, if there is no other.
  Candidate* get_parent() const { return parent_; }
  bool can_wait_at(const Candidate& candidate, TimePoint now) const;
  /// Sets prospect, parent and detours.
  StripeRoute get_route() const;
  /// True if every node that answers has trimmed the needed bytes.
  bool is_data_expired(TimePoint now) const;

 private:
  enum class State : uint8_t {
    kPending,  ///< Awaits the answer of a candidate that would be the parent.
    kRouted,
    kSearching,  ///< No predecessor has a route.
  };

  void add_candidate(MemberIndex node, CandidateKind kind);
  /// Adds the gateways of the node's site instead, if only they may talk to this member.
  void add_direct_candidate(MemberIndex node, CandidateKind kind);
  void add_candidates(CandidateKind kind);
  /// For a site whose gateways run, but cannot supply it, as with full disks.
  void add_forwarded_candidates();
  void select_parent(Offset needed_offset, Urgency urgency, TimePoint now);
  /// True if the ordinary members may have trimmed a stream's byte at `offset`.
  bool may_be_trimmed(Offset offset, TimePoint now) const;
  /// Adds the archives to the candidates, and returns the nearest that holds `offset`, or nullptr.
  Candidate* select_archive(Offset offset, TimePoint now);
  /// True if the candidate's route leads through this member, or may do so once other members have moved.
  bool may_close_cycle(const Candidate& candidate, TimePoint now) const;
  bool is_importer(const Candidate& candidate) const;
  /// Returns nullopt for a candidate that needs no query.
  std::optional<Duration> get_query_interval(const Candidate& candidate, Urgency urgency, TimePoint now) const;
  bool draw_sender_query() const;

  const TransferContext& context_;
  PeerTable& peers_;
  const StripeIndex stripe_;
  std::deque<Candidate> candidates_;  ///< The predecessors come first, in the order of preference.
  std::optional<CandidateKind> added_kind_;
  bool has_forwarded_candidates_ = false;
  Candidate* parent_ = nullptr;
  State state_ = State::kPending;
  std::optional<std::vector<Candidate*>> archives_;  ///< Nearest first. Unset until the lane has needed one.
  bool needs_archive_ = false;
  Candidate* archive_ = nullptr;  ///< Stands in for the predecessors, which have trimmed the needed byte.

  TimePoint change_time_ = kInfinitePast;  ///< Of parent_, or when the lane became overdue.
  Urgency urgency_ = Urgency::kIdle;
  Offset needed_offset_ = 0;
  ConditionTimer idleness_;  ///< A stream has had no new byte for this lane.
  bool is_resigned_ = false;
  TimePoint resignation_end_ = kInfinitePast;
  uint32_t resignation_count_ = 0;
  TimePoint sender_draw_time_ = kInfinitePast;
};

}  // namespace treecast
