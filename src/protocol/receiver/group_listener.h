#pragma once

#include <map>

#include "protocol/rate/rate_estimator.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// A receiver's membership of the group, and which stripes it currently receives from it.
class GroupListener {
 public:
  explicit GroupListener(const TransferContext& context) : context_(context) {}
  GroupListener(const GroupListener&) = delete;
  GroupListener& operator=(const GroupListener&) = delete;

  /// Joins or leaves the group, if the transfer has one.
  void set_joined(bool is_joined, TimePoint now);
  /// Returns the stripes for which beacon.sent_end applies: none if the beacon is stale or not from their source.
  uint32_t handle_beacon(const Beacon& beacon, MemberIndex origin, TimePoint now);
  void handle_data(const DataHeader& header, uint64_t size, TimePoint now);
  /// Takes an authentic heartbeat in which a parent replies to a request. The parent may be a source.
  void handle_reply(const Heartbeat& reply, MemberIndex origin, TimePoint now);
  /// Expires silent sources, and renews the membership while the group is silent. While `is_paused`, the group's
  /// packets stay in their socket.
  void poll(bool is_paused, TimePoint now);

  /// How long the group's oldest unread packet has waited.
  Duration get_backlog_delay(TimePoint now) const;
  /// SenderState::sent_end without the bytes whose packets wait to be read, and so are neither lost nor late.
  Offset get_sent_end(TimePoint now) const {
    return find_read_offset(context_.sender.sent_end, &Beacon::sent_end, now);
  }
  Offset get_frame_begin(TimePoint now) const {
    return find_read_offset(context_.sender.frame_begin, &Beacon::frame_begin, now);
  }
  /// The end of what the sources have sent. Gateways behind a narrow link trail the sender.
  Offset get_source_end() const { return find_max_offset(&Beacon::sent_end); }
  /// True until a beacon has arrived, or would have.
  bool is_joining(TimePoint now) const { return sources_.empty() && !has_listened(now); }
  bool is_receiving(StripeIndex stripe) const { return (received_stripes_ >> stripe & 1) != 0; }
  GroupReception get_reception(StripeIndex stripe, MemberIndex parent, TimePoint now) const;
  /// True if the receiver has been a member for long enough to conclude that some stripe has no source that
  /// reaches it, apart from the `gateway_count` stripes that it sends to the group itself.
  bool is_silent(size_t gateway_count, TimePoint now) const;
  /// True if no beacon arrives from a source that takes precedence over this node as the gateway of `stripe`.
  bool needs_gateway(StripeIndex stripe, TimePoint now) const;
  Duration get_reordering_delay() const;
  /// Of the sender's packets.
  double get_loss() const;
  /// The sum over the sources whose data arrives.
  RateEstimate get_estimate() const;
  /// True if a source's beacons arrive and its data does not.
  bool is_data_blocked() const;
  /// True if a source keeps sending far more than its path to this member passes.
  bool is_path_overloaded() const;

 private:
  struct Source {
    MemberIndex origin = 0;
    Beacon beacon;
    RateEstimator estimator;
    TimePoint beacon_time;
    PathMonitor monitor;
    uint64_t undelivered_byte_count = 0;  ///< Sent since the last data packet that arrived.
    bool has_new_data = false;            ///< Since the last beacon.
    ConditionTimer data_silence;
    bool is_data_blocked = false;  ///< Beacons arrive and data does not, as on a path with a small MTU.
  };

  Offset find_max_offset(Offset Beacon::*field) const;
  Offset find_read_offset(Offset announced, Offset Beacon::*field, TimePoint now) const;
  bool has_listened(TimePoint now) const;
  void update_stripes();

  const TransferContext& context_;
  bool is_joined_ = false;
  bool is_paused_ = false;
  TimePoint join_time_;
  TimePoint renewal_time_;
  TimePoint silence_time_ = kInfinitePast;
  TimePoint foreign_beacon_time_ = kInfinitePast;
  std::map<uint8_t, Source> sources_;  ///< By path tag.
  uint32_t offered_stripes_ = 0;
  uint32_t received_stripes_ = 0;
};

}  // namespace treecast
