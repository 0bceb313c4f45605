#pragma once

#include "protocol/head/query_echo.h"
#include "protocol/head/repair_queue.h"
#include "protocol/pull/served_log.h"
#include "protocol/rate/pacer.h"

namespace treecast {

/// A parent's end of the binding with one child in one stripe: paces out what the child requests.
class ChildBinding {
 public:
  ChildBinding(const TransferContext& context, MemberIndex member, const Request& request, TimePoint now);

  void handle_request(const Request& request, TimePoint now);
  void handle_arrival(Range offsets);
  /// Sends one batch, if one is available and this binding's rate and `head_ready_time` allow it. Returns its size.
  uint64_t send_batch(const ServedLog& log, TimePoint head_ready_time, PollTimer& timer);
  bool is_heartbeat_due(PollTimer& timer) const { return is_reply_due_ || timer.is_due(burst_end_time_); }
  void send_heartbeat(const HeadState& head, TimePoint now);

  Rate get_rate() const;
  MemberIndex get_member() const { return member_; }
  Token get_parent_token() const { return parent_token_; }
  /// The latest request. Until is_confirmed() it may be a replay.
  const Request& get_request() const { return request_; }
  /// True once the child has echoed the parent's token.
  bool is_confirmed() const { return request_.parent_token == parent_token_; }
  Duration get_silence(TimePoint now) const { return now - request_time_; }
  /// For how long the child's requests have shown that nothing of this binding reaches it.
  Duration get_unacknowledged_time() const { return request_time_ - echo_time_; }
  Duration get_age(TimePoint now) const { return now - creation_time_; }

 private:
  /// Returns the log offsets that can be sent next.
  std::optional<Range> find_transmission(const ServedLog& log, uint64_t from_position);
  /// Starts to load the transmissions that follow `offsets`.
  void read_ahead(const ServedLog& log, Range offsets);
  /// Continues the child's reuse map.
  void send_skips();
  uint64_t send_bytes(LogReader& reader, Range offsets, TimePoint now);
  void send_mtu_probes();
  void mark_burst(TimePoint now);
  uint32_t get_payload_size() const;

  const TransferContext* context_;
  MemberIndex member_;
  Token parent_token_;
  Request request_;
  RepairQueue queue_;
  QueryEcho query_echo_;
  Pacer pacer_;
  TimestampSequence timestamps_;
  uint64_t sent_byte_count_ = 0;
  Offset sent_end_ = 0;
  /// The first half of the latest read-ahead. Loads start in groups, so that they share their wake-ups.
  Range read_ahead_offsets_;
  Offset skip_end_ = 0;          ///< The child's reuse_end once the skips in flight have arrived.
  size_t skip_range_count_ = 0;  ///< Sent since the latest request.
  uint32_t mtu_probe_count_ = 0;
  bool is_reply_due_ = true;
  TimePoint creation_time_;
  TimePoint request_time_;
  TimePoint echo_time_ = request_time_;  ///< Of the latest request that echoed a new timestamp.
  TimePoint reply_time_ = kInfinitePast;
  TimePoint data_time_ = kInfinitePast;
  TimePoint cache_miss_time_ = kInfinitePast;
  TimePoint burst_end_time_ = kInfiniteFuture;
};

}  // namespace treecast
