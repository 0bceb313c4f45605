#pragma once

#include "protocol/receiver/bottleneck_locator.h"
#include "protocol/receiver/flow_controller.h"
#include "protocol/receiver/group_listener.h"
#include "protocol/receiver/uplink.h"

namespace treecast {

/// Brings the log into the replica, from the group and from one parent per stripe.
class Fetcher {
 public:
  Fetcher(const TransferContext& context, Replica& replica, RateControllerKind rate_controller, TimePoint now);

  void handle_offer(MemberIndex origin);
  /// Returns true if any of the bytes were new.
  bool handle_data(const DataHeader& header, uint64_t size, ByteView payload, TimePoint now);
  /// Returns true if the heartbeat is authentic.
  bool handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now);
  void handle_mtu_probe(const MtuProbe& probe);
  void handle_beacon(const Beacon& beacon, MemberIndex origin, TimePoint now);
  void handle_skip(const Skip& skip);
  void handle_report_loss(TimePoint now) {
    if (!uplinks_.empty()) uplinks_[0].handle_report_loss(now);
  }
  /// `is_background`: see FlowController::take_sample().
  void poll(bool is_background, bool is_dormant, PollTimer& timer);
  /// With a single stripe, only another parent can show whether the receiver's own link is the slow one.
  /// Starts such a trial and returns true, unless there are several stripes or a trial was made recently.
  bool try_other_parent(TimePoint now);
  /// Leaves the group and ends all bindings.
  void stop(TimePoint now);

  bool needs_data() const;
  /// Indexed by stripe. A receiver that needs no data keeps only stripe 0, for its reports, until the verdict.
  const std::vector<Uplink>& get_uplinks() const { return uplinks_; }
  const GroupListener& get_group() const { return group_; }
  const FlowController& get_flow() const { return flow_; }
  /// The packet size that all of the receiver's parents have confirmed.
  uint32_t get_packet_size() const;
  /// True if the path from a parent does not carry the transfer's packet size.
  bool has_small_path() const;
  /// True if a parent holds well more than the receiver has, so that only the receiver limits its own rate.
  bool is_data_available(TimePoint now) const;
  /// A slow receiver is unfit as a head.
  bool is_slow() const { return bottleneck_.is_slow() && needs_data(); }
  bool is_lagging() const { return flow_.is_lagging() && needs_data(); }
  /// Bytes received or skipped in this generation.
  uint64_t get_fetched_byte_count() const { return fetched_byte_count_; }

 private:
  void remove_uplinks(size_t kept_count);
  void detect_discards();
  PathSignals take_signals(TimePoint now);

  const TransferContext& context_;
  Replica& replica_;
  GroupListener group_;
  FlowController flow_;
  std::vector<Uplink> uplinks_;
  BottleneckLocator bottleneck_{flow_, uplinks_};
  TimePoint trial_time_ = kInfinitePast;
  uint64_t fetched_byte_count_ = 0;
  uint64_t corrupt_frame_count_;
  Offset literal_end_ = 0;
};

}  // namespace treecast
