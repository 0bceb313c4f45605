#pragma once

#include "protocol/receiver/parent_binding.h"

namespace treecast {

/// Times a receiver's reports: periodic, or urgent and rate-limited. Urgency travels up the tree with the report.
class Reporter {
 public:
  explicit Reporter(const TransferContext& context) : context_(context) {}

  void set_urgent() { is_urgent_ = true; }
  /// Makes the next report urgent if `rate` differs much from the one last reported.
  void update_rate(Rate rate);
  bool is_due(const ParentBinding& binding, Duration interval, PollTimer& timer) const;
  void send(Summary summary, const ParentBinding& binding, PollTimer& timer);

 private:
  bool has_urgent_change(const ParentBinding& binding) const {
    return is_urgent_ || binding.get_parent_token() != parent_token_;
  }

  const TransferContext& context_;
  uint64_t sequence_number_ = 0;
  bool is_urgent_ = false;
  uint32_t repetition_count_ = 0;  ///< Further urgent reports, in case the last one is lost.
  Token parent_token_ = 0;         ///< Of the binding that carried the last report.
  Rate rate_;
  Rate reported_rate_;
  TimePoint report_time_ = kInfinitePast;
  TimePoint earliest_time_ = kInfinitePast;
};

}  // namespace treecast
