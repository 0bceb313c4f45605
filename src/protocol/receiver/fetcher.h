#pragma once

#include "protocol/receiver/fetch_engine.h"
#include "protocol/receiver/progress_monitor.h"
#include "protocol/receiver/receive_window.h"
#include "protocol/receiver/uplink.h"

namespace treecast {

/// Brings the log into the replica: live data from the group and from one parent per stripe, and the hole that a late
/// member has behind it from a second parent per stripe.
///
///   following --has missed much--> back-filling --the hole is filled--> following
///   either --keeps falling behind--> lagging (outside the group, one cursor) --gains on the sender--> either
class Fetcher final : public FetchEngine {
 public:
  Fetcher(const TransferContext& context, Replica& replica, TimePoint now);

  void handle_offer(MemberIndex origin);
  bool handle_data(const DataHeader& header, const Payload& payload, TimePoint now) override;
  /// Returns true if the heartbeat is authentic.
  bool handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now);
  /// Yields --max-site-rate to a replacement entry that has yet to reach this member's live cursor.
  void handle_probe(const Probe& probe, MemberIndex origin, TimePoint now);
  void handle_mtu_probe(const MtuProbe& probe);
  void handle_beacon(const Beacon& beacon, MemberIndex origin, TimePoint now) override;
  void poll(bool is_background, bool is_dormant, PollTimer& timer) override;
  /// Makes a lagging member, which is about to violate --min-rate, join the group again if its data ever arrived.
  void retry_group(TimePoint now);
  /// True until it is clear whether retry_group(), which clears is_slow(), has raised the goodput above --min-rate.
  bool is_group_retry_undecided(TimePoint now) const;
  /// Shows a lagging member that the group still enters its site.
  void set_child_in_group(bool has_child_in_group) { has_child_in_group_ = has_child_in_group; }
  void stop(TimePoint now) override;

  bool needs_data() const override;
  std::optional<MemberIndex> get_parent(StripeIndex stripe) const override {
    return live_uplinks_.empty() ? std::nullopt : std::optional(live_uplinks_[stripe].get_binding().get_parent());
  }
  const GroupListener& get_group() const override { return group_; }
  Range get_live_window() const override { return window_.get_live_window(); }
  /// See HeadState::leading_end.
  Offset find_leading_end(BindingRole role) const;
  RateEstimate get_estimate() const override;
  Rate get_goodput() const override { return progress_.get_goodput(); }
  Rate get_spare_rate() const { return needs_data() ? progress_.get_spare_rate() : kUnlimitedRate; }
  bool has_small_path() const override { return get_packet_size(true) < context_.get_announcement().max_packet_size; }
  uint32_t get_group_packet_size() const override;
  bool is_data_expired() const override;
  /// See HeadState::is_partitioned.
  bool is_partitioned(StripeIndex stripe, TimePoint now) const {
    return !live_uplinks_.empty() && live_uplinks_[stripe].is_partitioned(now);
  }
  /// See SubtreeStatistics::has_capped_gap.
  bool has_capped_gap(TimePoint now) const override;
  /// See ProgressMonitor. False while a shared link may be the limit.
  bool is_slow() const override {
    return (progress_.is_slow() || sample_time_ < slow_backfill_end_) && has_own_limit();
  }
  /// True if this member recently lagged behind a link that loses packets from nearly all of its parents. Most stripes
  /// then wait for a few, so it does not count as slow.
  bool has_lossy_link(TimePoint now) const { return now < lossy_link_end_ && has_own_limit(); }
  bool is_slow_head() const { return progress_.is_slow_head() && needs_data(); }
  std::optional<Rate> get_backlogged_rate() const override { return progress_.get_backlogged_rate(); }
  bool is_lagging() const override { return progress_.is_lagging() && needs_data(); }
  uint64_t get_fetched_byte_count() const override { return fetched_byte_count_; }

 private:
  void visit_uplinks(const auto& visit);
  void set_uplinks_open(std::vector<Uplink>& uplinks, BindingRole role, bool is_open);
  /// Passes the reuse map to the replica, as far as data has arrived.
  void apply_skips();
  /// The packet size that all parents have confirmed. `is_final` leaves out those whose probes are under way.
  uint32_t get_packet_size(bool is_final) const;
  void detect_discards();
  void sample_progress(TimePoint now);
  void detect_lossy_link(TimePoint now);
  void detect_own_limit(TimePoint now);
  void detect_slow_backfill(TimePoint now);
  void detect_congested_backfill(TimePoint now);
  bool has_own_limit() const { return sample_time_ < own_limit_end_ && needs_data(); }
  bool is_own_link_blocked(TimePoint now) const;
  bool has_retried_group() const { return group_retry_time_ != kInfinitePast; }
  void select_peers();
  void move_live_cursor(TimePoint now);
  /// What the paths that bring live data can carry together.
  RateEstimate estimate_network_limit() const;
  void poll_uplinks(bool is_background, bool is_dormant, PollTimer& timer);

  const TransferContext& context_;
  Replica& replica_;
  GroupListener group_;
  ReceiveWindow window_;
  ProgressMonitor progress_;
  std::vector<Uplink> live_uplinks_;
  std::vector<Uplink> backfill_uplinks_;        ///< Empty without a hole.
  std::map<StripeIndex, Uplink> peer_uplinks_;  ///< For the group's stripes whose parent is in another site.
  std::optional<uint32_t> final_packet_size_;   ///< The latest result of finished probes. Outlasts a change of parents.
  bool is_group_oversized_ = false;
  bool has_child_in_group_ = false;
  bool has_received_group_data_ = false;
  TimePoint sample_time_;
  TimePoint group_retry_time_ = kInfinitePast;
  TimePoint lossy_link_end_ = kInfinitePast;
  TimePoint own_limit_end_ = kInfinitePast;      ///< Until then, no shared link explains a low rate.
  TimePoint slow_backfill_end_ = kInfinitePast;  ///< Until then, the member is slow without a live backlog.
  bool was_rack_path_congested_ = false;         ///< Since the goodput last reached --min-rate.
  TimePoint log_time_ = kInfinitePast;
  uint64_t arrived_size_ = 0;       ///< Since sample_time_.
  uint64_t live_arrived_size_ = 0;  ///< The same without back-fill.
  Rate live_goodput_;
  uint64_t fetched_byte_count_ = 0;
  uint64_t corrupt_frame_count_;
  Offset literal_end_ = 0;
  Offset skipped_end_ = 0;  ///< The end of the last range passed to Replica::skip().
  /// The sender is idle, and was over a window ahead, as in a rollback. The group then gives no estimate for repairs.
  bool has_missed_group_ = false;
};

}  // namespace treecast
