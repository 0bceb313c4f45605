#include "sim/fuzz/world.h"

#include "sim/fuzz/dataset_workload.h"
#include "sim/fuzz/disk_receiver.h"
#include "sim/fuzz/rival_workload.h"
#include "sim/fuzz/standby_workload.h"
#include "sim/fuzz/stream_workload.h"
#include "sim/fuzz/violation.h"

namespace treecast::sim {
namespace {

/// Covers a failed replica's retry interval, and offers that reach a member through a long chain of neighbours.
constexpr Duration kCompletionTimeout = 180s;
constexpr Duration kCompletionCheckInterval = 200ms;

ClusterOptions complete_cluster_options(const WorldOptions& world) {
  ClusterOptions options = world.cluster;
  options.sender_count = world.has_standbys ? 2 * StandbyWorkload::kHostCount : 4;
  options.node.has_real_payloads = true;
  return options;
}

}  // namespace

World::World(const WorldOptions& options)
    : options_(options), random_(~options.cluster.seed), cluster_(complete_cluster_options(options)) {
  for (MemberIndex member = 0; member < cluster_.get_receiver_count(); ++member) {
    receivers_.emplace_back(cluster_.get_node(member), options.max_job_latency);
  }
  const WorkloadContext context{options_, cluster_, receivers_, random_, label_checker_, have_faults_ended_};
  if (options.has_rival_senders) {
    for (const uint32_t index : {0, 1}) workloads_.push_back(std::make_unique<RivalWorkload>(context, index));
    return;
  }
  if (options.has_standbys) {
    const auto fleet = std::make_shared<StandbyFleet>(context);
    for (uint32_t index = 0; index < StandbyWorkload::kHostCount; ++index)
      workloads_.push_back(std::make_unique<StandbyWorkload>(context, index, fleet));
    return;
  }
  if (options.version_count > 0) workloads_.push_back(std::make_unique<DatasetWorkload>(context));
  if (options.stream_size > 0) workloads_.push_back(std::make_unique<StreamWorkload>(context));
  add_send_filter([this](Transmission& transmission) {
    if (const auto* message = std::get_if<Message>(&transmission.content)) {
      for (const auto& workload : workloads_) workload->check_message(*message);
    }
    return true;
  });
}

void World::run_for(Duration duration) {
  for (const TimePoint end_time = get_time() + duration; get_time() < end_time;) run_step();
}

void World::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint deadline = get_time() + timeout; !condition(); run_step()) {
    if (get_time() >= deadline) throw Violation("timeout: the condition is false after {} s", to_seconds(timeout));
  }
}

void World::run_to_completion() {
  have_faults_ended_ = true;
  const TimePoint deadline = get_time() + kCompletionTimeout;
  for (const auto& workload : workloads_) {
    while (true) {
      run_for(kCompletionCheckInterval);
      std::string pending_work = workload->describe_pending_work();
      if (pending_work.empty()) pending_work = workload->describe_missing_notice();
      if (pending_work.empty()) break;
      if (get_time() >= deadline) throw Violation("completion: {}", pending_work);
    }
  }
}

void World::rotate_key() {
  cluster_.add_key();
  reload_receiver_keys();
  for (const auto& workload : workloads_) workload->get_sender_machine().get_node().kill();
}

void World::remove_earlier_keys() {
  cluster_.remove_earlier_keys();
  reload_receiver_keys();
}

void World::reload_receiver_keys() {
  for (const Machine& machine : receivers_) {
    Node& node = machine.get_node();
    if (!node.is_started()) continue;
    node.schedule(get_time(), [&node] { node.get_process<DiskReceiver>()->reload_keys(node.get_local_time()); });
  }
}

void World::add_send_filter(std::function<bool(Transmission&)> filter) {
  auto& filters = cluster_.get_options().node.send_filters;
  filters.insert(filters.begin(), std::move(filter));
}

void World::replay_transmission(const Transmission& transmission, NodeIndex destination) {
  cluster_.get_node(destination)
      .receive_batch({std::make_shared<Transmission>(transmission), 0, transmission.wire_sizes.count});
}

void World::run_step() {
  for (Machine& machine : receivers_) {
    if (machine.prepare_step())
      machine.start_process<DiskReceiver>(cluster_, machine, cluster_.get_receiver_verifier(), options_);
  }
  for (const auto& workload : workloads_) workload->run_step();
  const MemberIndex member = step_count_++ % receivers_.size();
  label_checker_.check_gates(member);
  cursor_meter_.add_sample(member, get_snapshots(cluster_.get_node(member)));
  cluster_.get_scheduler().run_until(get_time() + kStepInterval);
}

}  // namespace treecast::sim
