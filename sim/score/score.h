#pragma once

#include <array>
#include <ostream>

#include "sim/scale/scenario.h"

namespace treecast::sim {

/// The figures of one run. Ratios are over the lower bound. NaN marks a figure that does not apply.
/// Trivially copyable, so that a child process can return it in shared memory.
struct Score {
  static constexpr double kAbsent = std::numeric_limits<double>::quiet_NaN();

  bool is_delivered = false;  ///< Otherwise the verdict, and each incomplete member, counts with the time limit.
  double verdict_seconds = kAbsent;
  double verdict_ratio = kAbsent;
  double healthy_seconds = kAbsent;  ///< Until the last member that no fault targeted is complete.
  double healthy_ratio = kAbsent;
  double shared_link_ratio = kAbsent;  ///< The most bytes offered to a site's or rack's input.
  double host_link_ratio = kAbsent;    ///< The same for a host's input.
  double sender_link_ratio = kAbsent;  ///< The same for the sender's output.
  double wrong_ejection_count = kAbsent;
  double stall_seconds = kAbsent;
  double flood_seconds = kAbsent;  ///< The longest time for which a link was offered far more than its capacity.
  double peak_memory_megabytes = kAbsent;  ///< Of one receiver's unwritten frames.
  double parent_changes_per_member = kAbsent;
  double sender_packet_rate = kAbsent;
  double tcp_share = kAbsent;    ///< The slowest TCP flow's throughput over its fair share.
  double cpu_seconds = kAbsent;  ///< Of the simulation.
  uint32_t member_count = 0;
  std::array<char, 32> bottleneck{};
};

/// Runs `scenario` for at most `time_limit_factor` times its bound. Writes the bounds, the last members to complete and
/// the result of the run to `details`, unless that is null.
Score score_scenario(Scenario scenario, double time_limit_factor, std::ostream* details = nullptr);

}  // namespace treecast::sim
