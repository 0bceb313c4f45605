#pragma once

#include "protocol/distance.h"
#include "wire/pull_records.h"

namespace treecast {

/// A node that is this much later than the others, beyond its round trips, is overdue, and then silent.
constexpr Duration kOverdueDelay = 300ms;

/// A node from which this member may fetch: its liveness, and the one connection that all stripes share.
class Peer {
 public:
  struct Delivery {
    PullReply reply;
    Payload payload;
  };

  /// See PeerTable for `active_peers`.
  Peer(const TransferContext& context, MemberIndex node, std::vector<Peer*>& active_peers)
      : context_(context),
        active_peers_(active_peers),
        node_(node),
        distance_(compute_supply_distance(context, node)) {}

  /// These take effect in send_messages().
  void add_need(const Need& need, TimePoint now);
  void add_request(Range range, bool may_wait);
  void cancel_request(Range range);
  /// Completes `query` and `request` with what was added, and sends those that are not empty.
  void send_messages(HoldingsQuery query, uint32_t group_stripes, TimePoint now);
  bool has_messages() const { return !needs_.empty() || has_request(); }
  bool has_connection() const { return connection_ != nullptr; }

  void handle_holdings(const Holdings& holdings, TimePoint now);
  /// The node has sent a message that answers no query, so it may have just started. Returns true if a query awaits it.
  bool handle_unsolicited_message(TimePoint now) {
    unsolicited_time_ = now;
    return unanswered_time_ != kInfiniteFuture;
  }
  std::optional<Delivery> receive_delivery(TimePoint now);
  /// Voids the requests. The next one opens a new connection.
  void close_connection();

  /// The node has been too slow in one stripe, so the others do not turn to it until then.
  void set_slow_end(TimePoint time) { slow_end_ = time; }
  TimePoint get_slow_end() const { return slow_end_; }

  MemberIndex get_node() const { return node_; }
  Distance get_distance() const { return distance_; }
  Duration get_round_trip_time() const { return round_trip_time_; }
  /// The least round trip, which excludes the delays of overloaded hosts. Zero before the first reply.
  Duration get_base_round_trip_time() const { return base_round_trip_time_.value_or(0s); }
  /// Increases whenever the requests become void.
  uint64_t get_close_count() const { return close_count_; }
  /// The latest arrival of any bytes on the connection.
  TimePoint get_data_time() const { return data_time_; }
  TimePoint get_reply_time() const { return reply_time_; }
  TimePoint get_silence_deadline() const { return unanswered_time_ + kOverdueDelay + 2 * round_trip_time_; }
  /// False while the node is silent, and for a time after its connection has failed.
  bool is_reachable(TimePoint now) const { return now < get_silence_deadline() && now >= reconnect_time_; }
  /// When to repeat a query that was sent at `query_time` and has no reply.
  TimePoint get_retry_time(TimePoint query_time) const;

 private:
  void mark_active();
  bool has_request() const {
    return !request_.waiting.empty() || !request_.immediate.empty() || !request_.cancelled.empty();
  }

  const TransferContext& context_;
  std::vector<Peer*>& active_peers_;
  const MemberIndex node_;
  const Distance distance_;
  std::vector<Need> needs_;
  PullRequest request_;
  std::unique_ptr<Connection> connection_;
  uint64_t received_size_ = 0;
  uint64_t close_count_ = 0;
  uint32_t failure_count_ = 0;  ///< Connections that have failed since the latest delivery.
  Duration round_trip_time_{};
  std::optional<Duration> base_round_trip_time_;
  TimePoint unanswered_time_ = kInfiniteFuture;  ///< Of the first query since the node was last heard.
  TimePoint slow_end_ = kInfinitePast;
  TimePoint reply_time_ = kInfinitePast;
  TimePoint unsolicited_time_ = kInfinitePast;
  TimePoint offer_time_ = kInfinitePast;
  TimePoint data_time_ = kInfinitePast;
  TimePoint reconnect_time_ = kInfinitePast;
};

}  // namespace treecast
