#pragma once

#include "protocol/head/repair_head.h"
#include "protocol/sender/capacity_limiter.h"
#include "protocol/sender/sender_status.h"

namespace treecast {

/// The bucket whose rate the sender follows: the lower quartile of the members, leaving out those below a third of
/// the median. Slower members catch up through the tree at their own rate. `rates` is ascending and not empty.
const RateBucket& select_followed_bucket(const std::vector<RateBucket>& rates);

/// Turns the members' rate estimates into the sender's pacing rate, within the configured limits.
class RateGovernor {
 public:
  struct Decision {
    Rate rate = kInitialRate;
    RateLimitCause cause = RateLimitCause::kProbing;
    std::optional<MemberIndex> limiting_member;
    Rate max_rate = kUnlimitedRate;  ///< The payload that --max-rate allows.
  };

  RateGovernor(const TransferContext& context, const RepairHead& head, const std::vector<MemberRecord>& members)
      : context_(context), head_(head), members_(members), capacity_limiter_(context.get_member_count()) {}

  void update(const SubtreeStatistics& statistics, Duration feedback_silence, TimePoint now);
  const Decision& get_decision() const { return decision_; }

 private:
  /// These three apply to the push engine only.
  void apply_root_limits(TimePoint now);
  void spare_slow_members(const SubtreeStatistics& statistics, TimePoint now);
  void apply_minority_limit(const std::vector<RateBucket>& rates);
  Decision describe_bucket(const RateBucket& bucket, Rate rate) const;

  const TransferContext& context_;
  const RepairHead& head_;
  const std::vector<MemberRecord>& members_;
  CapacityLimiter capacity_limiter_;
  Decision followed_;
  Decision decision_;
  ConditionTimer floor_overload_;
  ConditionTimer slow_roots_;  ///< The roots are far slower than the members that the sender follows.
  bool is_breaker_open_ = false;
};

}  // namespace treecast
