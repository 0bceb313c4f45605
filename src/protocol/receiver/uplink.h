#pragma once

#include <map>

#include "protocol/rate/rate_estimator.h"
#include "protocol/receiver/loss_detector.h"
#include "protocol/receiver/parent_selector.h"

namespace treecast {

/// What a member currently asks of one parent.
struct StripeDemand {
  Range window;  ///< Empty if it needs no data.
  Offset literal_end = 0;
  Offset sent_end = 0;         ///< See GroupListener::get_sent_end().
  Offset leading_end = 0;      ///< See HeadState.
  uint64_t margin = 0;         ///< See ParentRequirement.
  uint64_t usual_backlog = 0;  ///< See compute_usual_backlog().
  Rate max_rate;
  Rate min_rate;  ///< Keeps one congested path from stalling a member whose other stripes deliver.
  SiblingPaths siblings;
  Rate path_limit;       ///< See Request.
  Rate other_site_rate;  ///< Of the live data, if it enters the site outside this binding.
  bool is_relay = false;
  bool is_slow = false;
  bool is_lagging = false;
  bool is_dormant = false;
  bool is_idle = false;  ///< The stream has had no new bytes for kDormancyTimeout, and nothing awaits a report.
  GroupReception reception = GroupReception::kUnknown;
  double group_loss = 0;
  Duration repair_delay{};  ///< How long a gap may still be filled from elsewhere.
};

/// The child's role in one stripe of one role: times and builds requests, estimates the path's rate, and replaces
/// the binding when the selector says so.
class Uplink {
 public:
  /// Binds to the planned parent, or for good to `peer`.
  Uplink(const TransferContext& context, const RangeSet& received, StripeIndex stripe, BindingRole role,
         std::optional<MemberIndex> peer = std::nullopt);

  void handle_data(const DataHeader& header, uint64_t size, TimePoint now);
  /// Returns true if the heartbeat is authentic: it carries one of this uplink's tokens.
  bool handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now);
  void handle_mtu_probe(const MtuProbe& probe) { is_request_needed_ |= binding_.handle_mtu_probe(probe); }
  /// An offer shows that `origin` has just become able to answer.
  void handle_offer(MemberIndex origin);
  /// Storage has discarded received bytes.
  void handle_discard() { is_request_needed_ = true; }
  /// See RateEstimator::assume_rate().
  void assume_rate(Rate rate) { estimator_.assume_rate(rate); }
  /// Another member brings this stripe into the site. It repeats its probes while it does.
  void yield_site_share(TimePoint now) { site_yield_end_ = now + kMaxRenewalInterval; }
  void distrust_parent() { selector_.distrust_parent(); }
  void advance_expected_end(Offset offset) { loss_detector_.advance_expected_end(offset); }
  void poll(const StripeDemand& demand, PollTimer& timer);

  const ParentBinding& get_binding() const { return binding_; }
  bool is_relay() const { return demand_.is_relay; }
  /// How long a gap takes to be repaired, at most, if no further packet is lost.
  Duration get_repair_time() const { return 2 * (request_spacing_ + binding_.get_round_trip_time()); }
  bool has_live_parent(TimePoint now) const;
  /// True if the chain of parents reaches the sender.
  bool is_attached(TimePoint now) const;
  /// See HeadState::is_partitioned.
  bool is_partitioned(TimePoint now) const;
  /// True if the parent has long held more requested bytes than the smallest share of --max-site-rate brings in time.
  bool has_capped_gap(TimePoint now) const;
  /// The distance of the nearest parent that has lately answered and sent data of which nothing arrived, if any.
  std::optional<Distance> find_blocked_distance(TimePoint now) const;
  TimePoint get_own_limit_time() const { return selector_.get_own_limit_time(); }
  bool is_data_expired() const { return selector_.is_data_expired(); }
  const RateEstimator& get_estimator() const { return estimator_; }
  /// The requested bytes that the parent held at its latest heartbeat.
  uint64_t get_obtainable_size() const { return obtainable_size_; }

 private:
  /// What had arrived when a request was scheduled. Gaps that remain below it after the reordering delay are losses.
  struct ScheduledRequest {
    TimePoint send_time;
    Offset expected_end = 0;
    Timestamp echoed_timestamp = 0;
  };

  bool is_path_slow(Offset needed_offset) const;
  /// True if any stripe has no gap in the window below `end`.
  bool has_complete_stripe(Offset end) const;
  ParentRequirement build_requirement(TimePoint now) const;
  TrafficClass get_traffic_class() const;
  void record_head_state(const Heartbeat& heartbeat, TimePoint now);
  void count_obtainable_bytes(Range available);
  void check_parent(TimePoint now);
  void update_trailing_time(Offset needed_offset, TimePoint now);
  void rebind(MemberIndex parent);
  /// Makes the next request due at once.
  void expedite_request();
  void schedule_request(PollTimer& timer);
  /// The time from one request to the next if nothing changes.
  Duration get_renewal_interval(TimePoint now) const;
  Duration compute_request_spacing(TimePoint now) const;
  bool has_demand_changed() const;
  Rate get_rate() const;
  /// What --max-site-rate leaves for this binding.
  Rate compute_site_share() const;
  /// Returns the number of datagrams sent.
  uint32_t send_request(const ScheduledRequest& scheduled, TimePoint now);
  /// Calls `visit` with each range of stripe positions that is missing in the window below `end`, while it returns
  /// true.
  void visit_gaps(Offset end, const auto& visit) const;
  Offset find_needed_offset() const {
    return context_.layout.find_first_missing(stripe_, received_, demand_.window.begin);
  }

  const TransferContext& context_;
  const RangeSet& received_;
  StripeIndex stripe_;
  BindingRole role_;
  ParentBinding binding_;
  Token previous_child_token_ = 0;
  RateEstimator estimator_;
  LossDetector loss_detector_;
  ParentSelector selector_;
  StripeDemand demand_;

  bool is_request_needed_ = true;
  std::optional<ScheduledRequest> scheduled_request_;
  StripeDemand requested_demand_;
  Rate requested_rate_;
  /// The sender's rate that this path allows. The sender's link carries all stripes, so the sender paces them together.
  Rate sender_limit_;
  TimePoint request_time_ = kInfinitePast;
  Duration request_spacing_{};  ///< From request_time_ to the next request, if a change calls for one.

  /// What the parent holds, until the next poll(). Only then are the skips that came with its heartbeat applied.
  std::optional<Range> uncounted_range_;
  uint64_t obtainable_size_ = 0;
  TimePoint check_time_ = kInfinitePast;
  TimePoint site_yield_end_ = kInfinitePast;
  TimePoint offer_time_ = kInfinitePast;
  Offset checked_needed_offset_ = 0;
  ConditionTimer stall_;
  Offset trailing_end_ = 0;  ///< Another stripe had reached this offset when trailing_ started.
  ConditionTimer trailing_;  ///< Neither this member nor its parent holds the stripe up to trailing_end_.
  ConditionTimer capped_gap_;
  ConditionTimer data_silence_;                  ///< Heartbeats arrive, and the data that they announce does not.
  std::map<Distance, TimePoint> blocked_times_;  ///< When data_silence_ last exceeded its timeout, by parent distance.
};

}  // namespace treecast
