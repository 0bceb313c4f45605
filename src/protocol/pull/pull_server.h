#pragma once

#include <list>

#include "protocol/pull/pull_client.h"

namespace treecast {

/// Serves the log to the members that request it, and answers their queries. The sender and every receiver have one.
class PullServer {
 public:
  /// Returns where this node fetches the stripe of `offset`.
  using RouteProvider = std::function<StripeRoute(Offset offset, Offset reuse_end)>;

  /// A member's latest query.
  struct Child {
    TimePoint query_time;
    Offset received_end = 0;
    GroupReport group;
  };

  PullServer(const TransferContext& context, RouteProvider get_route);

  /// `origin` must be a roster member. The next poll() replies to its roster address.
  void handle_query(const HoldingsQuery& query, MemberIndex origin, TimePoint now);
  void poll(const ServedLog& log, PollTimer& timer);

  /// The members that have sent a query recently.
  const std::map<MemberIndex, Child>& get_children() const { return children_; }
  std::vector<MemberIndex> list_clients() const;
  bool has_clients() const { return !clients_.empty(); }
  /// One past the highest offset that a member has requested.
  Offset get_requested_end() const { return requested_end_; }
  /// By stripe, the end of the requests that wait for bytes which this node has yet to receive.
  std::span<const Offset> get_awaited_ends() const { return awaited_ends_; }

 private:
  void remove_silent_children(TimePoint now);
  /// Gives the clients one record each in turn.
  void send_records(const ServedLog& log, PollTimer& timer);
  void sample_uplink(TimePoint now);
  /// See StripeHoldings.
  bool is_full(MemberIndex origin, StripeIndex stripe, TimePoint now) const;
  Offset find_served_end(MemberIndex origin, StripeIndex stripe, TimePoint now) const;
  void answer_query(const HoldingsQuery& query, MemberIndex origin, const ServedLog& log, TimePoint now) const;
  StripeHoldings build_holdings(const Need& need, Offset reuse_end, MemberIndex origin, const ServedLog& log,
                                TimePoint now) const;
  Offset find_cache_begin(const ServedLog& log, TimePoint now) const;

  const TransferContext& context_;
  RouteProvider get_route_;
  std::unique_ptr<Listener> listener_;
  std::list<PullClient> clients_;
  std::map<MemberIndex, Child> children_;
  TimePoint oldest_query_time_ = kInfiniteFuture;  ///< No query in children_ is older.
  std::vector<std::pair<MemberIndex, HoldingsQuery>> queries_;
  Offset requested_end_ = 0;
  std::array<Offset, kMaxStripeCount> awaited_ends_{};
  UplinkPacer pacer_;  ///< Only the sender's gets samples.
};

}  // namespace treecast
