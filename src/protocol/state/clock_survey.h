#pragma once

#include <map>

#include "protocol/environment.h"
#include "protocol/timing.h"
#include "topology/roster.h"

namespace treecast {

/// Compares a sender's wall clock with those of up to kMaxSampleSize members, before it selects a generation. A wipe
/// can hide a generation from later senders, so one from a fast clock would outrank their commands.
class ClockSurvey {
 public:
  /// The sender's wall clock showed `wall_time_us` at `start_time`, which is in the past.
  ClockSurvey(Environment& environment, const Roster& roster, uint8_t dscp, TimePoint start_time,
              uint64_t wall_time_us);

  void handle_message(const Message& message, TimePoint now);
  /// Returns true once a majority of the asked members has answered, or the timeout has passed.
  bool poll(PollTimer& timer);
  /// Returns the wall time at `start_time` by the median of the answers and the sender's clock, unless the sender's is
  /// earlier. Clocks that agree never lower it, and neither does one slow clock.
  uint64_t compute_start_time_us() const;

 private:
  Environment& environment_;
  const uint8_t dscp_;
  const TimePoint start_time_;
  const uint64_t wall_time_us_;
  /// The query to member i of the sample in round r has this token plus r times the sample's size plus i.
  const uint64_t base_token_ = environment_.generate_random();
  std::vector<Address> sample_;
  std::vector<TimePoint> round_times_;
  TimePoint next_round_time_ = kInfinitePast;
  std::map<size_t, uint64_t> start_times_us_;  ///< By index in sample_. Upper bounds, on each member's clock.
};

}  // namespace treecast
