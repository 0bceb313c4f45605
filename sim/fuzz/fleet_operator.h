#pragma once

#include "sim/fuzz/fleet_model.h"
#include "sim/fuzz/world.h"

namespace treecast::sim {

class CommandProcess;

/// Runs commands on two sender hosts with separate state directories, injects faults, and compares every member with a
/// FleetModel at each step. The run functions throw Violation.
class FleetOperator {
 public:
  static constexpr size_t kHostCount = 2;

  explicit FleetOperator(const WorldOptions& options);

  /// Requires an idle host. Returns the label that the sender has selected, or nullopt if it exits at once.
  std::optional<std::string> start_command(size_t host, Command command);
  bool is_running(size_t host) const { return get_process(host) != nullptr; }
  /// These three functions have no effect on an idle host.
  void cancel_command(size_t host);
  void kill_command(size_t host);
  void reload_roster(size_t host, NodeSet roster);

  /// Requires an idle host.
  void restore_host(size_t host, const MemoryFileSystem& backup);
  /// The model orders commands by their starts, which overlapping commands keep only with equal offsets.
  void set_clock_offset(size_t host, Duration offset);
  void set_member_clock_offset(Duration offset);
  void set_host_isolated(size_t host, bool is_isolated);
  /// Starts the receivers of `nodes`, and cuts the power of all others.
  void set_running_nodes(NodeSet nodes);
  void wipe_member(size_t node);
  /// Restarts the receiver with an unreadable record, until the next set_running_nodes().
  void make_record_unreadable(size_t node);

  /// Commands that start later sign with a new key, and know the earlier ones.
  void rotate_key();
  void remove_earlier_keys();

  void run_for(Duration duration);
  void run_until_exit(size_t host);
  /// Ends all outages, and demands that the commands exit and that the members follow the decisions.
  void run_until_settled();

  NodeSet get_all_nodes() const { return (1U << world_.get_options().cluster.receiver_count) - 1; }
  World& get_world() { return world_; }
  MemoryFileSystem& get_host_disk(size_t host) { return hosts_[host].machine.file_system; }
  const MemberView& get_view(size_t node) const { return model_.get_view(node); }
  NodeSet get_running_nodes() const { return running_nodes_; }
  /// Of the latest command that `host` has finished.
  const CommandResult& get_result(size_t host) const { return hosts_[host].result; }

 private:
  struct Host {
    Host(Node& node, Duration max_job_latency) : machine(node, max_job_latency) {}

    Machine machine;
    std::optional<size_t> command_index;  ///< Set until the model has the command's result.
    CommandResult result;
    std::vector<Callback> partition_removals;
  };

  void run_step();
  void check_members();
  NodeSet find_healthy_nodes();
  void record_result(Host& host, const CommandResult& result);
  void write_log(const std::string& text) const;
  CommandProcess* get_process(size_t host) const;

  World world_;
  FleetModel model_;
  std::deque<Host> hosts_;
  NodeSet running_nodes_ = get_all_nodes();
  NodeSet nodes_with_read_errors_;  ///< At any time so far.
  uint64_t step_count_ = 0;
  std::map<size_t, uint64_t> checked_change_counts_;  ///< By node.
};

}  // namespace treecast::sim
