#pragma once

#include "protocol/head/group_source.h"
#include "protocol/sender/rate_governor.h"
#include "protocol/sender/relay_fallback.h"
#include "protocol/sender/sender_status.h"

namespace treecast {

/// Paces the log out for the first time: sends each run to the group, or releases it to the stripe's child by
/// advancing the sent offset, and adds the source's reusable ranges to the context's reuse map.
class Transmitter {
 public:
  Transmitter(TransferContext& context, const ParentRole& role, const std::vector<MemberRecord>& members,
              LogSource& source);

  /// Until this call only a log of a few runs is released. Continues from what the children hold.
  void start();
  /// Serves the bytes that most children hold on request only.
  void skip_held_bytes();
  void poll(const RateGovernor::Decision& decision, uint32_t min_packet_size, PollTimer& timer);
  /// Call periodically, with the rate at which the log was sent during `interval`.
  void update_fallback(const RateGovernor::Decision& decision, Rate sent_rate, Duration interval, TimePoint now);
  /// Limits a stream to `size` bytes above its release point, or to one frame if that is more.
  void set_spool_window(uint64_t size) { spool_window_ = std::min(size, kMaxOffset); }

  /// True if the roots pull all stripes, so that only --max-rate paces the log.
  bool is_pulled() const { return !group_.has_active_stripes(); }
  bool is_started() const { return is_started_; }
  bool is_group_suspended() const { return fallback_.is_group_suspended(); }
  /// True if the source or the spool window, and not the rate, held back the last poll.
  bool is_idle() const { return is_idle_; }
  /// True if the rate held back the last poll.
  bool is_paced() const { return is_started_ && !is_idle_ && sent_end_ < flow_limit_; }
  /// See SenderState::frame_begin.
  Offset find_live_frame(Rate rate) const;
  bool is_spool_window_full() const { return get_sendable_end() < source_.get_status().produced_end; }
  ServedLog get_served_log() const { return {source_, sent_end_}; }
  /// Log bytes transmitted, not counting skipped ones.
  uint64_t get_sent_byte_count() const { return sent_byte_count_; }

 private:
  /// Returns false if nothing more can be sent in this poll.
  bool send_next(const RateGovernor::Decision& decision, uint32_t min_packet_size, PollTimer& timer);
  void extend_reuse_map();
  Offset get_sendable_end() const;
  void update_flow_limit();
  void count_pulled_bytes();
  void advance(Offset end);

  TransferContext& context_;
  const ParentRole& role_;
  const std::vector<MemberRecord>& members_;
  LogSource& source_;
  GroupSource group_;
  RelayFallback fallback_;
  Pacer pacer_;
  bool is_send_blocked_ = false;  ///< Since the last update_fallback().
  bool is_started_ = false;
  bool is_idle_ = false;
  Offset resume_offset_;  ///< Bytes below it are served on request only.
  Offset sent_end_ = 0;
  Offset mapped_end_ = 0;  ///< The reuse map is final below this offset.
  Offset flow_limit_ = 0;
  uint64_t spool_window_ = kMaxOffset;
  Offset read_ahead_end_ = 0;
  uint64_t sent_byte_count_ = 0;
  uint64_t released_byte_count_ = 0;  ///< The part of sent_byte_count_ that awaited requests.
  uint64_t pulled_byte_count_ = 0;
};

}  // namespace treecast
