#pragma once

#include "protocol/rate/pacer.h"
#include "protocol/transfer_context.h"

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

  explicit RateGovernor(const TransferContext& context) : context_(context) {}

  void update(const SubtreeStatistics& statistics, Duration feedback_silence, TimePoint now);
  const Decision& get_decision() const { return decision_; }

 private:
  const TransferContext& context_;
  Decision followed_;
  Decision decision_;
  ConditionTimer floor_overload_;
  bool is_breaker_open_ = false;
};

}  // namespace treecast
