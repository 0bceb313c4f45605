#pragma once

#include <deque>
#include <optional>

#include "base/rate.h"

namespace treecast {

/// Measures a send's rate, and predicts when it will have sent everything.
class ProgressMeter {
 public:
  /// Totals of this run. Bytes that the members held when it resumed count as neither.
  struct Sample {
    TimePoint time;
    uint64_t sent_size = 0;
    uint64_t reused_size = 0;
  };

  struct RemainingWork {
    uint64_t unsent_size = 0;    ///< Read from the source, and still to be transmitted.
    uint64_t reusable_size = 0;  ///< Read from the source, and still to be skipped.
    uint64_t unread_size = 0;    ///< Its share of reusable bytes is unknown.
  };

  void add_sample(const Sample& sample);
  /// The rate of first transmissions over the last few seconds.
  Rate get_sent_rate() const;
  /// In seconds. Assumes that the unread bytes resemble the recent ones. `spare_rate` is a rate that the network is
  /// known to allow while the source is the limit. Returns nullopt if nothing has progressed lately.
  std::optional<double> estimate_remaining_time(const RemainingWork& work, Rate spare_rate) const;

 private:
  Rate compute_sent_rate(const Sample& first) const;

  std::deque<Sample> samples_;
};

}  // namespace treecast
