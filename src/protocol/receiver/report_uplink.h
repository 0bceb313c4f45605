#pragma once

#include "protocol/receiver/parent_selector.h"

namespace treecast {

/// What a member's requests tell its parent, and how often they are due.
struct UplinkState {
  Offset received_end = 0;        ///< See Request.
  bool is_group_policed = false;  ///< See Request.
  bool is_dormant = false;        ///< The sender has been silent for kDormancyTimeout.
  bool is_idle = false;  ///< The stream has had no new bytes for kDormancyTimeout, and nothing awaits a report.
};

/// A child in the report tree: renews its binding, and replaces it when the selector says so.
class ReportUplink {
 public:
  /// Binds to the planned parent.
  explicit ReportUplink(const TransferContext& context);
  ReportUplink(const ReportUplink&) = delete;
  ReportUplink& operator=(const ReportUplink&) = delete;

  /// Returns true if the heartbeat is authentic: it carries one of this uplink's tokens.
  bool handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now);
  void handle_mtu_probe(const MtuProbe& probe) { is_request_needed_ |= binding_.handle_mtu_probe(probe); }
  void handle_offer(const Offer& offer, MemberIndex origin);
  void poll(const UplinkState& state, PollTimer& timer);

  const ParentBinding& get_binding() const { return binding_; }
  /// True if the chain of parents reaches the sender.
  bool is_attached(TimePoint now) const;

 private:
  void check_parent(bool is_dormant, TimePoint now);
  void rebind(MemberIndex parent);
  /// Makes the next request due at once.
  void expedite_request();
  /// The time from one request to the next if nothing changes.
  Duration get_renewal_interval(const UplinkState& state, TimePoint now) const;
  Duration compute_request_spacing(TimePoint now) const;

  const TransferContext& context_;
  PeerMonitors peers_;
  ParentBinding binding_;
  Token previous_child_token_ = 0;
  ParentSelector selector_;

  bool is_request_needed_ = true;
  TimePoint request_time_ = kInfinitePast;
  Duration request_spacing_{};  ///< From request_time_ to the next request, if a change calls for one.
  TimePoint check_time_ = kInfinitePast;
  TimePoint offer_time_ = kInfinitePast;
};

}  // namespace treecast
