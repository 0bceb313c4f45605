#include "runtime/node/cpu_load_meter.h"

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "net/usable_cores.h"

namespace treecast {
namespace {

/// Many time slices, because the kernel adds a thread's wait only when the thread runs again.
constexpr Duration kMinPeriod = 400ms;

std::vector<std::string> list_thread_directories(CpuScope scope) {
  if (scope == CpuScope::kNetworkThread) return {"/proc/thread-self"};
  std::vector<std::string> directories;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end; entry.increment(error))
    directories.push_back(entry->path());
  return directories;
}

}  // namespace

double CpuLoadMeter::measure_load(CpuScope scope, TimePoint now) {
  Measurement& previous = measurements_.at(static_cast<size_t>(scope));
  const Duration period = now - previous.time;
  if (period < kMinPeriod) return previous.load;
  Measurement next{now};
  ThreadTimes sum;
  Duration longest_time{};
  for (const std::string& directory : list_thread_directories(scope)) {
    int64_t run_time_ns = 0;
    int64_t wait_time_ns = 0;
    if (!(std::ifstream(directory + "/schedstat") >> run_time_ns >> wait_time_ns)) continue;  // The thread has exited.
    const ThreadTimes& times = next.threads[directory] = {Duration(run_time_ns), Duration(wait_time_ns)};
    const ThreadTimes& earlier = previous.threads[directory];
    const ThreadTimes growth{times.run_time - earlier.run_time, times.wait_time - earlier.wait_time};
    sum = {sum.run_time + growth.run_time, sum.wait_time + growth.wait_time};
    longest_time = std::max(longest_time, growth.run_time + growth.wait_time);
  }
  next.load =
      to_seconds(std::max({longest_time, sum.wait_time, sum.run_time / count_usable_cores()})) / to_seconds(period);
  previous = std::move(next);
  return previous.load;
}

}  // namespace treecast
