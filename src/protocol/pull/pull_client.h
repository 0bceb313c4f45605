#pragma once

#include <deque>

#include "protocol/pull/served_log.h"
#include "protocol/pull/uplink_pacer.h"
#include "wire/pull_records.h"

namespace treecast {

/// A server's end of one connection: sends what the member has requested, in the order in which it became available.
class PullClient {
 public:
  PullClient(const TransferContext& context, std::unique_ptr<Connection> connection, TimePoint now)
      : context_(context), connection_(std::move(connection)), activity_time_(now), sample_time_(now) {}

  /// Takes the member's requests. Returns false once the connection is of no further use.
  bool poll(const ServedLog& log, PollTimer& timer);
  bool has_backlog() const { return !ready_.empty(); }
  bool can_send() const { return !ready_.empty() && !is_reading_ && connection_->is_writable(); }
  /// Requires can_send(). Returns the payload's size, which is 0 if the bytes must be read from the disk first.
  uint64_t send_record(const ServedLog& log, uint64_t max_size);
  /// Call at the end of each of the server's polls.
  void update_record_size(TimePoint now);
  /// Covers the time since the previous call.
  UplinkPacer::Sample take_sample();
  /// The member is alive.
  void record_activity(TimePoint now) { activity_time_ = now; }

  /// Unset until the first request.
  std::optional<MemberIndex> get_member() const { return member_; }
  bool is_fetching(StripeIndex stripe, TimePoint now) const;
  /// What the connection carries while it is full.
  Rate get_path_rate() const { return path_rate_; }
  const RangeSet& get_pending() const { return pending_; }
  /// The requests for bytes that this node has yet to receive.
  const RangeSet& get_waiting() const { return waiting_; }
  /// The lowest offset at which the member is likely to continue a stripe, or kMaxOffset.
  Offset predict_next_request(TimePoint now) const;
  /// One past the highest offset that the member has requested.
  Offset get_requested_end() const { return requested_end_; }
  /// The end of the latest payload, or the first pending offset if that is lower.
  Offset get_served_end() const {
    return pending_.empty() ? served_end_ : std::min(served_end_, pending_.get_ranges().front().begin);
  }

 private:
  /// Returns false for an invalid request.
  bool handle_request(const Record& record, const ServedLog& log, TimePoint now);
  /// Drops the requests for bytes that the member will find in the reuse map, and sends it the map.
  void answer_skipped_ranges();
  void queue_available_ranges(const ServedLog& log);
  /// Returns false if the next range must be read from the disk first.
  bool send_next_range(const ServedLog& log, uint64_t max_size);
  void send_reply(const PullReply& reply, Payload payload = {});

  const TransferContext& context_;
  std::unique_ptr<Connection> connection_;
  std::optional<MemberIndex> member_;
  RangeSet pending_;         ///< Requested, and neither sent nor cancelled.
  RangeSet waiting_;         ///< The part of pending_ that is not in ready_.
  std::deque<Range> ready_;  ///< Each lies within a block. May have bytes that are no longer pending.
  bool is_reading_ = false;  ///< The first of ready_ awaits the disk.
  Offset requested_end_ = 0;
  Offset served_end_ = 0;
  uint32_t group_stripes_ = 0;
  Offset known_reuse_end_ = 0;    ///< PullRequest::reuse_end.
  Offset checked_reuse_end_ = 0;  ///< pending_ has no skipped bytes from known_reuse_end_ up to this offset.
  Offset sent_reuse_end_ = 0;
  TimePoint activity_time_;

  Rate path_rate_ = kUnlimitedRate;
  TimePoint sample_time_;
  TimePoint block_time_ = kInfiniteFuture;  ///< Since when the connection has not been writable.
  Duration blocked_duration_{};             ///< Since sample_time_.
  bool has_undelivered_bytes_ = false;      ///< While it is false, a poll does not touch the connection.
  uint64_t sent_size_ = 0;
  uint64_t sampled_size_ = 0;    ///< sent_size_ at sample_time_.
  uint64_t delivered_size_ = 0;  ///< The part of sent_size_ that had arrived at the latest take_sample().
  bool has_drained_ = false;     ///< Since then, the connection was idle when it was given a record.

  // These come last, because most polls read neither.
  std::array<Offset, kMaxStripeCount> request_ends_{};  ///< Of the latest request in each stripe.
  std::array<TimePoint, kMaxStripeCount> request_times_ = [] {
    std::array<TimePoint, kMaxStripeCount> times;
    times.fill(kInfinitePast);
    return times;
  }();
};

}  // namespace treecast
