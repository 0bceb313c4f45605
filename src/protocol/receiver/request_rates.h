#pragma once

#include "protocol/stripe_layout.h"

namespace treecast {

/// Divides a receiver's rate among its parents. Each relayed stripe gets its share of the sender's rate, and the
/// stripes that are behind share the rest.
class RequestRates {
 public:
  struct Inputs {
    Rate total_rate;
    Rate live_rate;  ///< The rate at which new data is being sent.
    double random_loss = 0;
    bool is_repair_urgent = false;  ///< Many bytes are missing, or a gap is old.
    Offset requested_end = 0;
    uint32_t head_stripes = 0;  ///< A mask of the stripes in which the receiver has planned children.
  };

  RequestRates() = default;
  RequestRates(const StripeLayout& layout, const RangeSet& received, const Inputs& inputs);

  Rate get_rate(StripeIndex stripe, bool is_relay) const {
    if (!is_relay) return (head_stripes_ >> stripe & 1) != 0 ? head_repair_rate_ : repair_rate_;
    return (backlogged_stripes_ >> stripe & 1) != 0 ? backlog_rate_ : relay_rate_;
  }

 private:
  uint32_t head_stripes_ = 0;
  uint32_t backlogged_stripes_ = 0;
  Rate backlog_rate_;
  Rate relay_rate_;
  Rate repair_rate_;
  Rate head_repair_rate_;
};

}  // namespace treecast
