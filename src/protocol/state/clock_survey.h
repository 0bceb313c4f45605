#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/environment.h"
#include "protocol/timing.h"
#include "topology/roster.h"

namespace treecast {

/// Compares a sender's wall clock with those of up to kMaxSampleSize members, before it selects a generation. A wipe
/// can hide a generation from later senders, so one from a fast clock would outrank their commands.
class ClockSurvey {
 public:
  /// The sender's wall clock showed `wall_time_us` at `start_time`, which is in the past. `is_local_address` is true
  /// for the addresses of the sender's host.
  ClockSurvey(Environment& environment, const Roster& roster, uint8_t dscp, TimePoint start_time, uint64_t wall_time_us,
              const std::function<bool(const Address&)>& is_local_address);

  void handle_message(const Message& message, TimePoint now);
  /// Returns true once a majority of the asked members has answered and the others can hardly change the result, or
  /// the timeout has passed.
  bool poll(PollTimer& timer);
  /// Returns the wall time at `start_time` by the median of the answers and the sender's clock, unless the sender's is
  /// earlier. Clocks that agree never lower it, and neither does one slow clock.
  uint64_t compute_start_time_us() const { return compute_median_us(std::nullopt); }

 private:
  /// Like compute_start_time_us(), but counts `missing_time_us`, if set, for each member that has not answered.
  uint64_t compute_median_us(std::optional<uint64_t> missing_time_us) const;

  Environment& environment_;
  const uint8_t dscp_;
  const TimePoint start_time_;
  const uint64_t wall_time_us_;
  /// The query to member i of the sample in round r has this token plus r times the sample's size plus i.
  const uint64_t base_token_ = environment_.generate_random();
  std::vector<Address> sample_;
  std::set<size_t> local_indexes_;  ///< In sample_, of the members on the sender's host.
  std::vector<TimePoint> round_times_;
  TimePoint next_round_time_ = kInfinitePast;
  std::map<size_t, uint64_t> start_times_us_;  ///< By index in sample_. Upper bounds, on each member's clock.
};

/// Returns the floor for the generation of a run whose start time a survey has lowered from `wall_time_us` to
/// `start_time_us`. That is `start_time_us`, unless exceeding `stored_generation` would raise it above `wall_time_us`
/// although that exceeds it too: after a run that no member has answered, the survey must not add to the clock's lead.
uint64_t select_generation_floor(uint64_t wall_time_us, uint64_t start_time_us, uint64_t stored_generation);

}  // namespace treecast
