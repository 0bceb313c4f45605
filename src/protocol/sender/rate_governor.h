#pragma once

#include "protocol/rate/send_queue_monitor.h"
#include "protocol/sender/root_limits.h"

namespace treecast {

/// The bucket whose rate the sender follows: the lower quartile of the members, leaving out those below a third of
/// the median or of `usual_rate`, whichever is less. Slower members catch up through the tree at their own rate.
/// `rates` is ascending and not empty.
const RateBucket& select_followed_bucket(const std::vector<RateBucket>& rates, Rate usual_rate = kUnlimitedRate);

/// The controller of the sender's pacing rate. Members only measure. The rate follows the lowest signal of congestion
/// or capacity, and without one probes upwards from what the members receive.
class RateGovernor {
 public:
  struct Decision {
    Rate rate = kInitialRate;
    RateLimitCause cause = RateLimitCause::kProbing;
    std::optional<MemberIndex> limiting_member;
  };

  explicit RateGovernor(const TransferContext& context)
      : context_(context), send_queue_(context.is_stream() ? TrafficClass::kStream : TrafficClass::kSource) {}

  /// See SendQueueMonitor::poll().
  void sample_send_queue(uint64_t sent_byte_count, TimePoint now) {
    send_queue_.poll(context_.environment.transport, sent_byte_count, now);
  }
  void update_pacing_rate(const SubtreeStatistics& statistics, std::vector<RootLimit> roots, Duration feedback_silence,
                          TimePoint now);
  const Decision& get_decision() const { return decision_; }

 private:
  void follow_signals(const SubtreeStatistics& statistics, std::vector<RootLimit>& roots, TimePoint now);
  void apply_minority_limit(const std::vector<RateBucket>& rates, Rate majority_rate);
  Decision describe_bucket(const RateBucket& bucket, Rate rate) const;

  const TransferContext& context_;
  SendQueueMonitor send_queue_;
  ProbeHeadroom headroom_;
  TimePoint update_time_ = kInfinitePast;
  Decision followed_;  ///< Before the configured limits.
  Decision decision_;
  ConditionTimer floor_overload_;
  bool is_breaker_open_ = false;
};

}  // namespace treecast
