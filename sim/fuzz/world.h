#pragma once

#include "sim/fuzz/cursor_meter.h"
#include "sim/fuzz/workload.h"

namespace treecast::sim {

/// A cluster that runs the production protocol and storage with real bytes, and checks the promises while it runs.
/// Tests and the fault finder inject faults between calls of the run functions, which throw Violation.
class World {
 public:
  static constexpr Duration kStepInterval = 10ms;

  /// Processes start at the first step.
  explicit World(const WorldOptions& options);

  void run_for(Duration duration);
  /// Throws Violation if `condition` is not true within `timeout`.
  void run_until(const std::function<bool()>& condition, Duration timeout = 60s);
  /// Demands that every send is delivered and that every receiver, ejected or not, gets the data. All faults must
  /// have ended.
  void run_to_completion();

  /// Has the receivers accept a new key too, and restarts the workloads' senders with it.
  void rotate_key();
  /// Has the receivers accept only the latest key.
  void remove_earlier_keys();

  /// Passes each transmission to `filter`, which may change it and drops it by returning false, ahead of the checker.
  void add_send_filter(std::function<bool(Transmission&)> filter);
  /// Hands a recorded transmission to `destination` now.
  void replay_transmission(const Transmission& transmission, NodeIndex destination);

  const WorldOptions& get_options() const { return options_; }
  Cluster& get_cluster() { return cluster_; }
  TimePoint get_time() const { return cluster_.get_time(); }
  Machine& get_receiver(MemberIndex member) { return receivers_[member]; }
  /// The dataset, if there is one, comes first.
  const std::vector<std::unique_ptr<Workload>>& get_workloads() { return workloads_; }
  const CursorCountsByKind& get_cursor_counts() const { return cursor_meter_.get_counts(); }

 private:
  void run_step();
  void reload_receiver_keys();

  WorldOptions options_;
  Random random_;
  Cluster cluster_;
  std::deque<Machine> receivers_;
  LabelChecker label_checker_{cluster_, receivers_};
  CursorMeter cursor_meter_;
  uint64_t step_count_ = 0;
  bool have_faults_ended_ = false;
  std::vector<std::unique_ptr<Workload>> workloads_;
};

}  // namespace treecast::sim
