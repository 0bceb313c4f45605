#pragma once

#include "sim/fuzz/world.h"

namespace treecast::sim {

/// Runs a world through a random schedule of faults.
class FaultInjector {
 public:
  /// With `fails_heads_only`, each fault stops or isolates receivers, and leaves the sender and shared links intact.
  FaultInjector(World& world, Random& random, bool fails_heads_only);

  /// Starts `fault_count` faults, most within `period`, and returns when all have ended.
  void run_faults(uint32_t fault_count, Duration period);
  /// Makes run_faults() also reload rosters that omit random members, and finally the whole one.
  void schedule_roster_changes(uint32_t change_count, Duration period);
  /// Cuts off one receiver, or one path to it, within `period` and until every workload has a delivery.
  void run_permanent_fault(Duration period);
  /// Cuts off one rack, or stops its storage or its readers, within `period`. The fault lasts until the verdict or, if
  /// nothing ejects that rack, until all other members are complete. Requires one workload and at least 5 receivers.
  void run_permanent_rack_fault(Duration period);
  /// Adds to the next run_faults(): each of these times a receiver is reimaged, or a stream's sender destroyed.
  void schedule_host_losses(uint32_t loss_count, Duration period);
  /// Adds to the next run_faults(): each of these times a sender, usually the leader, crashes, pauses or is cut off.
  void schedule_leader_losses(uint32_t loss_count, Duration period);
  /// Makes run_faults() also stop or isolate one set of receivers repeatedly, for long enough to leave holes in their
  /// logs.
  void schedule_outages(uint32_t outage_count);

 private:
  using Outage = Callback (FaultInjector::*)(Range members);

  // Each of these starts a fault that lasts until end_time_, and returns the function that ends it.
  Callback crash_receivers(Range members);
  Callback pause_receivers(Range members);
  Callback isolate_receivers(Range members);
  Callback hang_storage(Range members);
  Callback stop_readers(Range members);
  Callback isolate_from_sender(Range members);
  Callback lose_receiver_data();
  Callback fail_disk();
  Callback make_record_unreadable();
  Callback interrupt_storage_job();
  Callback crash_sender();
  Callback restore_sender();
  Callback rotate_key();
  Callback suspend_sender();
  Callback partition_randomly();
  Callback degrade_link();
  Callback replay_transmissions();

  /// Sets each sender's wall clock to a random offset, three times within `period`.
  void schedule_clock_steps(Duration period);
  /// Lets one member get ahead of all others, and then destroys the sender while that member is down.
  void start_fork();
  /// Lets one member fall behind, and then has the stream taken over with a roster of only that member.
  void start_minority_take_over();
  void start_random_fault();
  Callback isolate_nodes(Range nodes);
  /// With WorldOptions::uses_basic_faults, returns false and leaves random_ unchanged.
  bool draw_extended_fault(double probability);
  Outage draw_outage();
  Outage draw_storage_outage();
  Domain& draw_domain();
  Range draw_receivers() { return get_receivers(draw_domain()); }
  Range get_receivers(const Domain& domain) const { return domain.nodes.intersect({0, cluster_.get_receiver_count()}); }
  MemberIndex draw_member() { return random_.draw_integer(0, cluster_.get_receiver_count() - 1); }
  Workload& draw_workload();
  Machine& draw_machine();
  void apply_to_receivers(Range members, const std::function<void(Machine&)>& action);
  void mark_unhealthy(Range members);
  void log_fault(Range nodes, std::string_view description);
  void log_fault(const Machine& machine, std::string_view description);

  World& world_;
  Cluster& cluster_;
  Random& random_;
  bool fails_heads_only_;
  std::multimap<TimePoint, Callback> actions_;
  TimePoint end_time_;  ///< Of the fault that is being started.
  std::set<const Link*> degraded_links_;
  std::shared_ptr<std::vector<Transmission>> recorded_transmissions_;
};

}  // namespace treecast::sim
