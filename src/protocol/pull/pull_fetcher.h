#pragma once

#include "protocol/pull/host_capacity.h"
#include "protocol/pull/loss_frontier.h"
#include "protocol/pull/neighbour_survey.h"
#include "protocol/pull/puller.h"
#include "protocol/pull/slowdown_detector.h"
#include "protocol/receiver/group_listener.h"
#include "protocol/receiver/progress_monitor.h"
#include "protocol/receiver/receive_window.h"
#include "protocol/timeline/time_accountant.h"

namespace treecast {

/// Takes from the group what it delivers, and pulls the rest. A member that has missed much of the group's data opens
/// a live cursor and back-fills behind it. Without a group, it has one cursor and fetches at its own rate.
class PullFetcher {
 public:
  struct Listener {
    std::function<void(Range offsets)> handle_arrival;  ///< Of new bytes by unicast.
    std::function<void(const Skip& skip)> handle_skip;
  };

  PullFetcher(const TransferContext& context, Replica& replica, SiteBudget& budget, Listener listener, TimePoint now);

  /// Takes any message of this transfer.
  void handle_message(const Message& message, TimePoint now);
  /// `packet_size` arrives on the binding that carries the reports. `is_final`: its probes have finished.
  void set_packet_size(uint32_t packet_size, bool is_final);
  /// Takes an authentic heartbeat of that binding.
  void handle_reply(const Heartbeat& reply, MemberIndex origin, TimePoint now) {
    group_.handle_reply(reply, origin, now);
  }
  /// See CursorDemand.
  void set_awaited_ends(std::span<const Offset> ends) { awaited_ends_ = ends; }
  /// See PullServer::RouteProvider.
  StripeRoute get_route(Offset offset, Offset reuse_end) const;
  /// True if the group's loss may stem from a policer that passes unicast.
  bool is_group_policed() const;
  /// Call while the member risks a violation of --min-rate. Tries the sources that may be faster than the present ones.
  void try_other_sources(TimePoint now);

  /// Takes a packet of the group.
  void handle_data(const DataHeader& header, const Payload& payload, TimePoint now);
  void handle_beacon(const Beacon& beacon, MemberIndex origin, TimePoint now);
  /// `is_background`: the member catches up outside the transfer, at the catch-up rate at most.
  void poll(bool is_background, PollTimer& timer);
  /// Leaves the group and ends all requests.
  void stop(TimePoint now);

  bool needs_data() const;
  std::optional<MemberIndex> get_parent(StripeIndex stripe) const;
  const GroupListener& get_group() const { return group_; }
  Range get_live_window() const { return window_.get_live_window(); }
  /// The rate that the member asks of the sender.
  RateEstimate get_estimate() const;
  Rate get_goodput() const { return progress_.get_goodput(); }
  /// True if the path from a parent does not carry the transfer's packet size.
  bool has_small_path() const;
  /// The packet size that the member asks of the group.
  uint32_t get_group_packet_size() const;
  bool is_data_expired() const { return is_data_expired_ && needs_data(); }
  /// True if the member's own link, CPU or disk limits its rate.
  bool is_slow() const { return (is_offered_data_ || sample_time_ < slow_end_) && needs_data(); }
  bool is_lagging() const { return progress_.is_lagging() && needs_data(); }
  /// True if this member imports data, and mostly waits for its site's ingress rate.
  bool is_budget_limited() const { return account_ && account_->is_limiting(); }
  /// One member would draw all of the group's packets into the site, whatever its budget, so none of them joins.
  bool is_excluded_from_group() const {
    return account_ && account_->is_charged(kSenderIndex) && context_.get_announcement().group.kind != GroupKind::kNone;
  }
  /// Bytes received in this generation.
  uint64_t get_fetched_byte_count() const { return fetched_byte_count_; }
  TimeAccountant::Sample take_time_sample(TimePoint now);

 private:
  /// Returns the part of `offsets` that has a buffer.
  Range accept_range(Range offsets);
  void count_arrival(Range offsets, uint64_t new_size);
  void handle_payload(Offset offset, const Payload& payload);
  uint32_t get_group_stripes() const;
  /// The caps count whole IP packets, and requests count payload.
  double compute_payload_share() const;
  Offset get_known_end(TimePoint now) const;
  /// The end of the sender's data, which a new member learns from its sources before any heartbeat arrives.
  Offset estimate_sent_end(TimePoint now) const;
  void sample_progress(TimePoint now);
  /// The median over the stripes of the missing bytes that other nodes hold, times the stripe count.
  uint64_t count_obtainable_bytes(const Cursor& cursor, TimePoint now) const;
  void detect_own_limit(TimePoint now);
  void move_live_cursor(TimePoint now);
  void poll_group(PollTimer& timer);
  void poll_puller(bool is_background, PollTimer& timer);

  const TransferContext& context_;
  Replica& replica_;
  SiteBudget& budget_;
  Listener listener_;
  GroupListener group_;
  ReceiveWindow window_;
  ProgressMonitor progress_;
  HostCapacity capacity_;
  SlowdownDetector slowdown_;
  MissingBytes missing_;
  LossFrontier losses_;
  std::optional<NeighbourSurvey> survey_;  ///< Unset without --min-rate.
  std::optional<BudgetAccount> account_;   ///< Set together with puller_.
  std::optional<Puller> puller_;           ///< Unset if the member needs no data.
  std::span<const Offset> awaited_ends_;
  TimePoint yield_end_ = kInfinitePast;  ///< Until then, the back-fill yields to relayed live bytes.
  uint32_t packet_size_ = kMaxPacketSize;
  std::optional<uint32_t> final_packet_size_;  ///< Outlasts a change of the parent.
  bool is_group_oversized_ = false;
  bool has_received_group_data_ = false;
  /// The group has passed the live window, so the member's gaps are no losses that its neighbours hardly share.
  bool has_missed_group_ = false;
  bool is_offered_data_ = false;          ///< By a neighbour.
  TimePoint slow_end_ = kInfinitePast;    ///< The other signs of an own limit are intermittent.
  TimePoint trial_time_ = kInfinitePast;  ///< Of the latest try_other_sources() that took effect.
  bool has_retried_group_ = false;
  bool is_data_expired_ = false;
  ConditionTimer backlog_;        ///< Bytes that wait for storage fill half of the window.
  Offset peer_received_end_ = 0;  ///< The highest HoldingsQuery::received_end of a stream.
  const TimePoint start_time_;
  TimePoint sample_time_;
  uint64_t arrived_size_ = 0;  ///< Since sample_time_.
  uint64_t unicast_size_ = 0;  ///< The part of arrived_size_ that was pulled.
  Rate unicast_rate_;
  Rate peak_unicast_rate_;  ///< Of the last seconds.
  uint64_t fetched_byte_count_ = 0;
  TimeAccountant::Sample time_sample_;  ///< The latest.
};

}  // namespace treecast
