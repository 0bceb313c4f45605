#pragma once

#include <array>
#include <map>
#include <string>

#include "protocol/environment.h"

namespace treecast {

/// Implements Environment::measure_cpu_load with the scheduler's statistics, which unlike CPU time include the time
/// that a runnable thread has waited. Used on the network thread.
class CpuLoadMeter {
 public:
  /// Returns the load since the previous measurement of `scope`, or repeats that one if it is recent.
  double measure_load(CpuScope scope, TimePoint now);

 private:
  struct ThreadTimes {
    Duration run_time{};
    Duration wait_time{};
  };
  struct Measurement {
    TimePoint time;
    std::map<std::string, ThreadTimes> threads;  ///< By directory in /proc.
    double load = 0;
  };

  std::array<Measurement, 2> measurements_;  ///< By CpuScope.
};

}  // namespace treecast
