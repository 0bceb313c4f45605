#pragma once

#include <deque>
#include <memory>

#include "sim/core/random.h"
#include "sim/core/scheduler.h"

namespace treecast::sim {

/// CPU time on a core of speed 1.
struct CpuCost {
  Duration per_gigabyte{};
  Duration per_packet{};

  Duration compute_duration(uint64_t byte_count, uint64_t packet_count) const {
    return scale_duration(per_gigabyte, static_cast<double>(byte_count) / 1e9) +
           per_packet * static_cast<int64_t>(packet_count);
  }
};

/// All cores of a host stop for `duration`, once in each `interval` on average, as under a hypervisor's steal time.
struct HostPauses {
  Duration duration{};
  Duration interval = 1s;  ///< Above `duration`.
};

/// The default costs follow the `unshaped` benchmark.
struct ProcessorOptions {
  uint32_t core_count = 0;  ///< With 0, work takes no time, and the other fields have no effect.
  double speed = 1;         ///< Divides every cost.
  CpuCost receive_cost{500ms, 300ns};
  CpuCost send_cost{700ms, 400ns};
  CpuCost storage_cost{1400ms};  ///< Its packets are frames.
  CpuCost link_cost;             ///< For traffic on the host's link, in either direction: a tunnel, for example.
  CpuCost allocation_cost;       ///< For frames that raise a receiver's peak memory.
  Duration wakeup_cost = 10us;   ///< For each turn of an event loop.
  Duration scheduling_delay{};   ///< The mean of an exponentially distributed delay of each wake-up.
  HostPauses pauses;
};

/// The cores of a host, which its nodes share. Jobs run in order of submission, each for about one time slice at most.
class Processor {
 public:
  static constexpr Duration kTimeSlice = 3ms;

  /// Runs at its start time, and calls charge() once.
  using Job = Callback;

  Processor(Shard& shard, const ProcessorOptions& options, uint64_t seed);
  Processor(const Processor&) = delete;

  bool is_modelled() const { return options_.core_count > 0; }
  const ProcessorOptions& get_options() const { return options_; }
  void set_speed(double speed) { options_.speed = speed; }
  void set_pauses(HostPauses pauses);

  /// Runs `job` as soon as a core is idle, which may be during this call.
  void submit_job(Job job);
  /// Occupies the core that is idle first for `cost`, and returns the time at which that work ends.
  TimePoint charge(Duration cost);
  /// Runs `cost` in time slices, and passes the end time to `handle_end` when the last slice starts.
  void submit_work(Duration cost, std::function<void(TimePoint)> handle_end);
  /// Charges the link cost, ahead of the queued jobs. Returns the time by which the host has moved the packets, which
  /// is after any current pause.
  TimePoint charge_link_traffic(uint64_t byte_count, uint64_t packet_count);
  /// The cost that fills a time slice.
  Duration get_slice_cost() const { return scale_duration(kTimeSlice, options_.speed); }
  Duration draw_scheduling_delay();
  /// The CPU time that the host's processes have used, without link costs and pauses.
  Duration get_process_time() const { return busy_time_ - link_time_; }

 private:
  /// Adds the pauses that have begun to the times below.
  void apply_pauses();
  TimePoint& find_first_idle_time();
  void run_queued_jobs();

  Shard& shard_;
  ProcessorOptions options_;
  std::unique_ptr<Random> random_;     ///< Null unless is_modelled().
  std::vector<TimePoint> idle_times_;  ///< By core.
  std::deque<Job> jobs_;
  TimePoint next_pause_time_ = kInfiniteFuture;
  TimePoint link_ready_time_;
  Duration busy_time_{};
  Duration link_time_{};  ///< Part of busy_time_.
};

}  // namespace treecast::sim
