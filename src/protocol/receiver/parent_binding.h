#pragma once

#include "protocol/receiver/peer_monitor.h"
#include "protocol/transfer_context.h"

namespace treecast {

constexpr Duration compute_silence_timeout(Duration round_trip_time) {
  return 5 * kHeartbeatInterval + 2 * round_trip_time;
}

/// A child's end of the binding that carries its reports: tokens, liveness, the round trip and the packet size.
class ParentBinding {
 public:
  enum class State : uint8_t {
    kRequested,
    kBound,
    kRefused,
    kForgotten,  ///< The parent restarted or expired the binding; a new binding with it may succeed.
  };

  ParentBinding(const TransferContext& context, MemberIndex parent, PeerMonitors& peers)
      : context_(&context), parent_(parent), peer_(&peers[parent]), child_token_(context.generate_token()) {}

  /// Returns false for a heartbeat that is stale or ends the binding.
  bool handle_heartbeat(const Heartbeat& heartbeat, TimePoint now);
  /// Returns true if the packet size increased.
  bool handle_mtu_probe(const MtuProbe& probe);
  /// Fills in the binding's fields of `request` and sends it.
  void send_request(Request request, TimePoint now);
  void send(MessageBody body) const { context_->send(parent_, std::move(body)); }
  void unbind() const;
  /// Raises the round trip estimate, on evidence from an earlier binding.
  void assume_round_trip_time(Duration round_trip_time);

  State get_state() const { return state_; }
  MemberIndex get_parent() const { return parent_; }
  Token get_child_token() const { return child_token_; }
  Token get_parent_token() const { return parent_token_; }
  /// Valid in State::kBound.
  const HeadState& get_head_state() const { return head_state_; }
  uint32_t get_packet_size() const { return packet_size_; }
  /// False while the parent may still repeat lost probes of a larger size.
  bool is_packet_size_final() const { return reply_count_ > kMaxMtuProbeCount; }
  Duration get_round_trip_time() const { return round_trip_time_; }
  Duration get_latest_round_trip_time() const { return latest_round_trip_time_; }
  /// The parent's silence; in State::kRequested, the time since the first request.
  Duration get_silence(TimePoint now) const {
    return state_ == State::kRequested ? request_age_.get_duration(now) : peer_->get_silence(now);
  }

 private:
  const TransferContext* context_;
  MemberIndex parent_;
  PeerMonitor* peer_;
  Token child_token_;
  Token parent_token_ = 0;
  State state_ = State::kRequested;
  HeadState head_state_;
  TimestampSequence timestamps_;
  Timestamp heartbeat_timestamp_ = 0;
  uint32_t packet_size_ = kMinPacketSize;
  uint64_t reply_count_ = 0;
  TimePoint reply_time_ = kInfinitePast;
  Duration round_trip_time_{};
  Duration latest_round_trip_time_{};
  ConditionTimer request_age_;
};

}  // namespace treecast
