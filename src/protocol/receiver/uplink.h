#pragma once

#include "protocol/receiver/fetch_lag_detector.h"
#include "protocol/receiver/loss_detector.h"
#include "protocol/receiver/parent_selector.h"

namespace treecast {

/// What the receiver currently asks of one stripe's parent.
struct StripeDemand {
  Offset window_end = 0;  ///< Zero if the receiver needs no data.
  Offset literal_end = 0;
  uint64_t window_size = 0;
  Rate rate;
  Rate path_limit;
  bool is_relay = true;
  bool is_slow = false;
  bool is_in_step = false;
  bool is_path_congested = false;
  bool is_dormant = false;
  GroupReception reception = GroupReception::kUnknown;
  bool is_group_policed = false;
  Duration group_reordering_delay{};
  Duration min_request_interval{};
};

/// The child's role in one stripe: times and builds requests, and replaces the binding when the selector says so.
class Uplink {
 public:
  /// Binds to the planned parent.
  Uplink(const TransferContext& context, const RangeSet& received, StripeIndex stripe);

  void handle_data(const DataHeader& header, uint64_t size, TimePoint now);
  /// Returns true if the heartbeat is authentic: it carries one of this uplink's tokens.
  bool handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now);
  void handle_mtu_probe(const MtuProbe& probe) { is_request_needed_ |= binding_.handle_mtu_probe(probe); }
  /// An offer shows that `origin` has just become able to answer.
  void handle_offer(MemberIndex origin);
  void handle_report_loss(TimePoint now) { selector_.handle_report_loss(now); }
  /// Storage has discarded received bytes.
  void handle_discard(bool is_corrupt);
  void advance_expected_end(Offset offset) { loss_detector_.advance_expected_end(offset); }
  void poll(const StripeDemand& demand, PollTimer& timer);

  ParentBinding& get_binding() { return binding_; }
  const ParentBinding& get_binding() const { return binding_; }
  bool has_live_parent(TimePoint now) const;
  const FetchLagDetector& get_lag() const { return lag_detector_; }
  /// True if the chain of parents reaches the sender.
  bool is_attached(TimePoint now) const;
  bool is_data_expired() const { return selector_.is_data_expired(); }

 private:
  /// What had arrived when a request was scheduled. Gaps that remain below it after the reordering delay are losses.
  struct ScheduledRequest {
    TimePoint send_time;
    Offset expected_end = 0;
    Timestamp echoed_timestamp = 0;
  };

  void check_parent(const StripeDemand& demand, TimePoint now);
  void rebind(MemberIndex parent, const Address& address);
  /// Makes the next request due at once.
  void expedite_request();
  void schedule_request(const StripeDemand& demand, PollTimer& timer);
  /// The time from one request to the next if nothing changes.
  Duration get_renewal_interval(const StripeDemand& demand, TimePoint now) const;
  bool has_changed(const StripeDemand& demand) const;
  /// Returns the number of datagrams sent.
  uint32_t send_request(const StripeDemand& demand, const ScheduledRequest& scheduled, TimePoint now);
  Offset find_needed_offset() const { return context_.layout.find_first_missing(stripe_, received_); }

  const TransferContext& context_;
  const RangeSet& received_;
  StripeIndex stripe_;
  ParentBinding binding_;
  Token previous_child_token_ = 0;
  LossDetector loss_detector_;
  FetchLagDetector lag_detector_;
  ParentSelector selector_;

  bool is_request_needed_ = true;
  std::optional<ScheduledRequest> scheduled_request_;
  StripeDemand requested_demand_;
  TimePoint first_request_time_ = kInfiniteFuture;
  TimePoint request_time_ = kInfinitePast;
  Duration request_spacing_{};  ///< From request_time_ to the next request, if a change calls for one.

  TimePoint check_time_ = kInfinitePast;
  TimePoint offer_time_ = kInfinitePast;
  Offset checked_needed_offset_ = 0;
  bool is_waiting_ = false;
  ConditionTimer stall_;
};

}  // namespace treecast
