#include "sim/fuzz/fault_injector.h"

#include <fmt/format.h>

#include "sim/fuzz/random_options.h"

namespace treecast::sim {
namespace {

constexpr size_t kRecordingInterval = 7;

Range get_node_range(const Machine& machine) {
  return {machine.get_node().get_index(), machine.get_node().get_index() + uint64_t{1}};
}

}  // namespace

FaultInjector::FaultInjector(World& world, Random& random, bool fails_heads_only)
    : world_(world),
      cluster_(world.get_cluster()),
      random_(random),
      fails_heads_only_(fails_heads_only),
      recorded_transmissions_(std::make_shared<std::vector<Transmission>>()) {
  world.add_send_filter([recorded = recorded_transmissions_, count = size_t{0}](Transmission& transmission) mutable {
    if (count++ % kRecordingInterval == 0) recorded->push_back(transmission);
    return true;
  });
}

void FaultInjector::run_faults(uint32_t fault_count, Duration period) {
  if (!fails_heads_only_ && fault_count > 0 && draw_extended_fault(0.3)) schedule_clock_steps(period);
  TimePoint end_time;
  for (uint32_t index = 0; index < fault_count; ++index) {
    // Faults at time zero make late starters, and those just after another hit its recovery.
    const TimePoint uniform_time(from_seconds(to_seconds(period) * std::max(0.0, 1.1 * random_.draw_fraction() - 0.1)));
    const TimePoint start_time = random_.draw_boolean(0.3) ? end_time + random_.draw_duration(5ms, 2s) : uniform_time;
    end_time = start_time + random_.draw_duration(random_.draw_element({10ms, 1000ms}), 15s);
    actions_.emplace(start_time, [this, end_time] {
      end_time_ = end_time;
      start_random_fault();
    });
  }
  while (!actions_.empty()) {
    const auto action = actions_.extract(actions_.begin());
    world_.run_for(action.key() - world_.get_time());
    action.mapped()();
  }
}

void FaultInjector::schedule_host_losses(uint32_t loss_count, Duration period) {
  for (uint32_t index = 0; index < loss_count; ++index) {
    actions_.emplace(TimePoint(from_seconds(to_seconds(period) * random_.draw_fraction())), [this] {
      if (random_.draw_boolean(0.2)) return start_fork();
      if (random_.draw_boolean(0.15)) return start_minority_take_over();
      if (draw_extended_fault(0.2)) {
        end_time_ = world_.get_time() + random_.draw_duration(100ms, 6s);
        actions_.emplace(end_time_, restore_sender());
      }
      if (random_.draw_boolean(0.5)) return draw_workload().destroy_sender();
      Machine& machine = world_.get_receiver(draw_member());
      log_fault(machine, "reimaged");
      machine.replace_disk({});
      machine.start();
    });
  }
}

void FaultInjector::schedule_leader_losses(uint32_t loss_count, Duration period) {
  for (uint32_t index = 0; index < loss_count; ++index) {
    actions_.emplace(TimePoint(from_seconds(to_seconds(period) * random_.draw_fraction())), [this] {
      end_time_ = world_.get_time() + random_.draw_duration(3s, 20s);
      actions_.emplace(end_time_, random_.draw_boolean(0.4) ? crash_sender() : suspend_sender());
    });
  }
}

void FaultInjector::schedule_outages(uint32_t outage_count) {
  const Range members = draw_receivers();
  TimePoint end_time;
  for (uint32_t index = 0; index < outage_count; ++index) {
    const TimePoint start_time = end_time + random_.draw_duration(500ms, 4s);
    end_time = start_time + random_.draw_duration(1s, 4s);
    actions_.emplace(start_time, [this, members, end_time] {
      end_time_ = end_time;
      actions_.emplace(end_time_, (this->*draw_outage())(members));
    });
  }
}

void FaultInjector::schedule_clock_steps(Duration period) {
  const auto step_clocks = [this] {
    for (const auto& workload : world_.get_workloads()) {
      Machine& machine = workload->get_sender_machine();
      machine.wall_clock_offset = draw_clock_offset(random_);
      log_fault(machine, fmt::format("wall clock {:.3f} s ahead", to_seconds(machine.wall_clock_offset)));
    }
  };
  for (const int step_index : {0, 1, 2}) actions_.emplace(TimePoint(period * step_index / 2), step_clocks);
}

void FaultInjector::start_fork() {
  const Range all_members{0, cluster_.get_receiver_count()};
  Machine& machine = world_.get_receiver(draw_member());
  log_fault(machine, "the only running receiver");
  apply_to_receivers(all_members, &Machine::kill);
  machine.start();
  actions_.emplace(world_.get_time() + 3s, [this, all_members, &machine] {
    draw_workload().destroy_sender();
    apply_to_receivers(all_members, &Machine::start);
    machine.kill();
    actions_.emplace(world_.get_time() + random_.draw_duration(3s, 15s), [&machine] { machine.start(); });
  });
}

void FaultInjector::start_minority_take_over() {
  Machine& machine = world_.get_receiver(draw_member());
  log_fault(machine, "kill, and later the only member in the roster of a take-over");
  machine.kill();
  actions_.emplace(world_.get_time() + 3s, [this, &machine] {
    Workload& workload = draw_workload();
    const bool was_running = workload.get_session() != nullptr;
    workload.destroy_sender();
    machine.start();
    if (!was_running || workload.get_session()) return;
    RangeSet omitted_nodes{{0, cluster_.get_receiver_count()}};
    omitted_nodes.erase(get_node_range(machine));
    end_time_ = world_.get_time() + random_.draw_duration(3s, 15s);
    mark_unhealthy({0, cluster_.get_receiver_count()});
    workload.change_roster(omitted_nodes);
    actions_.emplace(end_time_, [&workload] { workload.change_roster({}); });
  });
}

void FaultInjector::schedule_roster_changes(uint32_t change_count, Duration period) {
  const auto change_roster = [this](double omission_probability) {
    RangeSet omitted_nodes;
    for (NodeIndex node = 0; node < cluster_.get_receiver_count(); ++node) {
      if (random_.draw_boolean(omission_probability)) omitted_nodes.insert_value(node);
    }
    for (const Range nodes : omitted_nodes.get_ranges()) {
      end_time_ = world_.get_time();
      log_fault(nodes, "omitted from the roster");
      mark_unhealthy(nodes);
    }
    for (const auto& workload : world_.get_workloads()) workload->change_roster(omitted_nodes);
  };
  for (uint32_t index = 0; index < change_count; ++index) {
    const double omission_probability = random_.draw_element({0.1, 0.3, 0.6});
    actions_.emplace(TimePoint(random_.draw_duration(1ms, period)),
                     std::bind_front(change_roster, omission_probability));
  }
  actions_.emplace(TimePoint(period), std::bind_front(change_roster, 0));
}

void FaultInjector::run_permanent_fault(Duration period) {
  world_.run_for(random_.draw_duration(1ms, period));
  // Of two members, only the first is a majority.
  Machine& machine = world_.get_receiver(cluster_.get_receiver_count() == 2 ? 1 : draw_member());
  machine.unhealthy_until = kInfiniteFuture;
  const Range nodes = get_node_range(machine);
  const Range peer = get_node_range(draw_machine());
  Callback end_fault;
  if (peer == nodes || random_.draw_boolean(0.6)) {
    end_fault = isolate_nodes(nodes);
  } else {
    log_fault(peer, fmt::format("no packets to node {}", nodes.begin));
    end_fault = cluster_.get_network().add_partition({peer}, {nodes});
  }
  for (const auto& workload : world_.get_workloads()) {
    world_.run_until([&] { return !workload->get_deliveries().empty(); }, 180s);
  }
  end_fault();
}

void FaultInjector::run_permanent_rack_fault(Duration period) {
  if (random_.draw_boolean(0.8)) world_.run_for(random_.draw_duration(period / 20, period));
  const Plan& plan = cluster_.get_topology()->plan;
  const MemberIndex root = plan.get_children(random_.draw_integer(0, plan.get_stripe_count() - 1), kSenderIndex)[0];
  Range members =
      cluster_.get_network().get_ancestor(random_.draw_boolean(0.6) ? root : draw_member(), Level::kRack).nodes;
  const Outage start_outage =
      random_.draw_element({&FaultInjector::isolate_receivers, &FaultInjector::isolate_from_sender,
                            draw_storage_outage(), draw_storage_outage()});
  // A push needs a majority, and a sender adapts its rate to all but the slowest quarter.
  const bool is_partition =
      start_outage == &FaultInjector::isolate_receivers || start_outage == &FaultInjector::isolate_from_sender;
  members.end =
      std::min<uint64_t>(members.end, members.begin + (cluster_.get_receiver_count() - 1) / (is_partition ? 2 : 4));
  end_time_ = kInfiniteFuture;
  mark_unhealthy(members);
  const Callback end_fault = (this->*start_outage)(members);
  const bool must_deliver =
      start_outage != &FaultInjector::hang_storage || !world_.get_options().announcement.min_rate.is_zero();
  const Workload& workload = *world_.get_workloads().front();
  const auto are_survivors_complete = [&] {
    for (NodeIndex node = 0; node < cluster_.get_receiver_count(); ++node) {
      if (!members.contains(node) && !workload.get_record(node).published_time) return false;
    }
    return true;
  };
  world_.run_until(
      [&] {
        return !workload.get_deliveries().empty() ||
               (!must_deliver && workload.get_session() && are_survivors_complete());
      },
      180s);
  end_fault();
  apply_to_receivers(members, [&](Machine& machine) { machine.unhealthy_until = world_.get_time(); });
}

void FaultInjector::start_random_fault() {
  using Self = FaultInjector;
  if (fails_heads_only_ || random_.draw_boolean(0.3)) {
    const Outage start_outage = draw_outage();
    actions_.emplace(end_time_, (this->*start_outage)(draw_receivers()));
    return;
  }
  if (draw_extended_fault(0.1)) {
    const Outage start_outage = draw_storage_outage();
    actions_.emplace(end_time_, (this->*start_outage)(draw_receivers()));
    return;
  }
  const std::array faults{&Self::lose_receiver_data,     &Self::lose_receiver_data, &Self::fail_disk,
                          &Self::interrupt_storage_job,  &Self::crash_sender,       &Self::suspend_sender,
                          &Self::partition_randomly,     &Self::degrade_link,       &Self::replay_transmissions,
                          &Self::make_record_unreadable, &Self::restore_sender,     &Self::rotate_key};
  constexpr size_t kBasicFaultCount = 9;
  const size_t fault_count = world_.get_options().uses_basic_faults ? kBasicFaultCount : faults.size();
  const auto start_fault = faults[random_.draw_integer(0, fault_count - 1)];
  actions_.emplace(end_time_, (this->*start_fault)());
}

Callback FaultInjector::crash_receivers(Range members) {
  const bool cuts_power = random_.draw_boolean(0.7);
  log_fault(members, cuts_power ? "power cut" : "kill");
  apply_to_receivers(members, cuts_power ? &Machine::cut_power : &Machine::kill);
  return [this, members] { apply_to_receivers(members, &Machine::start); };
}

Callback FaultInjector::pause_receivers(Range members) {
  log_fault(members, "pause");
  apply_to_receivers(members, [](Machine& machine) { machine.get_node().pause(); });
  return [this, members] { apply_to_receivers(members, [](Machine& machine) { machine.get_node().resume(); }); };
}

Callback FaultInjector::isolate_receivers(Range members) {
  mark_unhealthy(members);
  return isolate_nodes(members);
}

Callback FaultInjector::isolate_from_sender(Range members) {
  const Range senders{cluster_.get_receiver_count(), cluster_.get_nodes().size()};
  const bool blocks_input = random_.draw_boolean(0.5);
  log_fault(members, blocks_input ? "no packets from the sender" : "no packets to the sender");
  mark_unhealthy(members);
  return cluster_.get_network().add_partition({blocks_input ? senders : members}, {blocks_input ? members : senders});
}

Callback FaultInjector::hang_storage(Range members) {
  log_fault(members, "hung storage");
  apply_to_receivers(members, [](Machine& machine) { ++machine.storage_hang_count; });
  return [this, members] { apply_to_receivers(members, [](Machine& machine) { --machine.storage_hang_count; }); };
}

Callback FaultInjector::stop_readers(Range members) {
  log_fault(members, "no readers");
  mark_unhealthy(members);
  apply_to_receivers(members, [](Machine& machine) { ++machine.reader_absence_count; });
  return [this, members] { apply_to_receivers(members, [](Machine& machine) { --machine.reader_absence_count; }); };
}

Callback FaultInjector::lose_receiver_data() {
  Machine& machine = world_.get_receiver(draw_member());
  if (random_.draw_boolean(0.3)) {
    log_fault(machine, "snapshot, restored as a stale disk at the end");
    return [&machine, image = machine.file_system.copy_durable_state()] {
      machine.replace_disk(image);
      machine.start();
    };
  }
  const bool is_empty = random_.draw_boolean(0.4);
  log_fault(machine, is_empty ? "empty disk" : "damaged disk");
  is_empty ? machine.replace_disk({}) : machine.damage_random_file();
  return [&machine] { machine.start(); };
}

Callback FaultInjector::fail_disk() {
  Machine& machine = draw_machine();
  machine.unhealthy_until = std::max(machine.unhealthy_until, end_time_);
  if (random_.draw_boolean(0.2)) {
    log_fault(machine, "slow disk");
    machine.max_job_latency = random_.draw_duration(100ms, 2s);
    return [this, &machine] { machine.max_job_latency = world_.get_options().max_job_latency; };
  }
  if (random_.draw_boolean(0.2)) {
    log_fault(machine, "full disk");
    machine.file_system.set_capacity(random_.draw_integer(0, 50'000));
    return [&machine] { machine.file_system.set_capacity(kMaxOffset); };
  }
  const auto [operation, description] =
      random_.draw_element<std::pair<FileOperation, const char*>>({{FileOperation::kRead, "read errors"},
                                                                   {FileOperation::kWrite, "write errors"},
                                                                   {FileOperation::kSync, "sync errors"}});
  log_fault(machine, description);
  machine.set_error_probability(operation, random_.draw_element({0.05, 0.3, 1.0}));
  return [&machine] { machine.set_error_probability(FileOperation::kRead, 0); };
}

Callback FaultInjector::make_record_unreadable() {
  Machine& machine = draw_machine();
  const bool is_receiver = machine.get_node().get_index() < cluster_.get_receiver_count();
  log_fault(machine, "restart with an unreadable record");
  machine.make_record_unreadable(is_receiver ? kDataDirectory : kStateDirectory);
  return [&machine] { machine.end_read_errors(); };
}

Callback FaultInjector::interrupt_storage_job() {
  Machine& machine = draw_machine();
  machine.cut_power_after(random_.draw_integer(0, 60));
  return [&machine] { machine.start(); };
}

Callback FaultInjector::crash_sender() {
  Workload& workload = draw_workload();
  Machine& machine = workload.get_sender_machine();
  const bool cuts_power = random_.draw_boolean(0.7);
  log_fault(machine, cuts_power ? "power cut" : "kill");
  cuts_power ? machine.cut_power() : machine.kill();
  if (random_.draw_boolean(0.5)) workload.change_sender_address();
  return [&machine] { machine.start(); };
}

Callback FaultInjector::restore_sender() {
  Workload& workload = draw_workload();
  log_fault(workload.get_sender_machine(), "backup, restored at the end");
  return [&workload, backup = workload.back_up_sender()] {
    if (backup) workload.restore_sender(*backup);
  };
}

Callback FaultInjector::rotate_key() {
  log_fault({0, cluster_.get_nodes().size()}, "key rotation");
  world_.rotate_key();
  return [this] {
    if (!std::ranges::all_of(world_.get_workloads(), &Workload::may_remove_earlier_keys)) return;
    log_fault({0, cluster_.get_nodes().size()}, "earlier keys removed");
    world_.remove_earlier_keys();
  };
}

Callback FaultInjector::suspend_sender() {
  Machine& machine = draw_workload().get_sender_machine();
  machine.unhealthy_until = std::max(machine.unhealthy_until, end_time_);
  if (random_.draw_boolean(0.5)) return isolate_nodes(get_node_range(machine));
  log_fault(machine, "pause");
  machine.get_node().pause();
  return [&node = machine.get_node()] { node.resume(); };
}

Callback FaultInjector::partition_randomly() {
  const Domain& source = draw_domain();
  const Domain& destination = draw_domain();
  log_fault(source.nodes,
            fmt::format("no packets to nodes {}..{}", destination.nodes.begin, destination.nodes.end - 1));
  mark_unhealthy(get_receivers(source));
  mark_unhealthy(get_receivers(destination));
  if (std::max(source.nodes.end, destination.nodes.end) > cluster_.get_receiver_count()) {
    for (const auto& workload : world_.get_workloads()) {
      Machine& machine = workload->get_sender_machine();
      machine.unhealthy_until = std::max(machine.unhealthy_until, end_time_);
    }
  }
  return cluster_.get_network().add_partition({source.nodes}, {destination.nodes});
}

Callback FaultInjector::degrade_link() {
  const Level level = random_.draw_element({Level::kHost, Level::kRack, Level::kSite});
  Domain& domain = cluster_.get_network().get_ancestor(draw_member(), level);
  Link& link = random_.draw_boolean(0.7) ? domain.downlink : domain.uplink;
  if (!degraded_links_.insert(&link).second) return [] {};
  const bool holds_sender = domain.nodes.end > cluster_.get_receiver_count();
  mark_unhealthy(holds_sender ? Range{0, cluster_.get_receiver_count()} : domain.nodes);
  const LinkParameters original = link.model.get_parameters();
  const bool is_congested = random_.draw_boolean(0.5);
  log_fault(domain.nodes, fmt::format("{} on the {}", is_congested ? "full queue" : "burst loss",
                                      &link == &domain.uplink ? "uplink" : "downlink"));
  link.update_parameters([&](LinkParameters& parameters) {
    if (is_congested) {
      parameters.rate = Rate::from_mbit(random_.draw_element({0.05, 0.2, 1.0}));
      parameters.queue_size = random_.draw_integer(2000, 30'000);
    } else {
      parameters.loss = random_.draw_element({0.2, 0.5, 0.8});
      parameters.burst_length = random_.draw_element({1, 5, 50});
    }
  });
  return [this, &link, original] {
    degraded_links_.erase(&link);
    link.update_parameters([&](LinkParameters& parameters) { parameters = original; });
  };
}

Callback FaultInjector::replay_transmissions() {
  log_fault({0, cluster_.get_nodes().size()}, "replayed datagrams");
  Callback replay = [this] {
    if (recorded_transmissions_->empty()) return;
    const Transmission old = (*recorded_transmissions_)[random_.draw_integer(0, recorded_transmissions_->size() - 1)];
    world_.replay_transmission(old, old.scope == Destination::Scope::kUnicast ? old.destination : draw_member());
  };
  constexpr int kReplayCount = 100;
  const TimePoint now = world_.get_time();
  for (int index = 0; index < kReplayCount; ++index)
    actions_.emplace(now + (end_time_ - now) * index / kReplayCount, replay);
  return replay;
}

Callback FaultInjector::isolate_nodes(Range nodes) {
  const auto [blocks_input, blocks_output] =
      random_.draw_element<std::pair<bool, bool>>({{true, false}, {false, true}, {true, true}});
  log_fault(nodes, fmt::format("blocked{}{}", blocks_input ? " input" : "", blocks_output ? " output" : ""));
  std::vector<Callback> removals;
  if (blocks_input) removals.push_back(cluster_.block_input(nodes));
  if (blocks_output) removals.push_back(cluster_.block_output(nodes));
  return [removals] {
    for (const Callback& remove_partition : removals) remove_partition();
  };
}

bool FaultInjector::draw_extended_fault(double probability) {
  return !world_.get_options().uses_basic_faults && random_.draw_boolean(probability);
}

FaultInjector::Outage FaultInjector::draw_outage() {
  return random_.draw_element(
      {&FaultInjector::crash_receivers, &FaultInjector::pause_receivers, &FaultInjector::isolate_receivers});
}

FaultInjector::Outage FaultInjector::draw_storage_outage() {
  const bool stops_readers = world_.get_options().stream_size > 0 && random_.draw_boolean(0.5);
  return stops_readers ? &FaultInjector::stop_readers : &FaultInjector::hang_storage;
}

Domain& FaultInjector::draw_domain() {
  const Level level = random_.draw_boolean(0.7)
                          ? Level::kNode
                          : random_.draw_element({Level::kHost, Level::kRack, Level::kSite, Level::kWan});
  // Heads are few, so half of the faults go to the parent of a random member.
  const Plan& plan = cluster_.get_topology()->plan;
  const MemberIndex member = draw_member();
  const MemberIndex parent = plan.get_parent(random_.draw_integer(0, plan.get_stripe_count() - 1), member);
  return cluster_.get_network().get_ancestor(parent != kSenderIndex && random_.draw_boolean(0.5) ? parent : member,
                                             level);
}

Workload& FaultInjector::draw_workload() {
  for (const auto& workload : world_.get_workloads()) {
    if (workload->is_leader() && random_.draw_boolean(0.7)) return *workload;
  }
  return *world_.get_workloads()[random_.draw_integer(0, world_.get_workloads().size() - 1)];
}

Machine& FaultInjector::draw_machine() {
  return random_.draw_boolean(0.25) ? draw_workload().get_sender_machine() : world_.get_receiver(draw_member());
}

void FaultInjector::apply_to_receivers(Range members, const std::function<void(Machine&)>& action) {
  for (MemberIndex member = members.begin; member < members.end; ++member) action(world_.get_receiver(member));
}

void FaultInjector::mark_unhealthy(Range members) {
  apply_to_receivers(members,
                     [&](Machine& machine) { machine.unhealthy_until = std::max(machine.unhealthy_until, end_time_); });
}

void FaultInjector::log_fault(Range nodes, std::string_view description) {
  if (const auto& observer = world_.get_options().fault_observer) observer(description);
  cluster_.get_node(nodes.begin)
      .write_log(LogLevel::kWarning, fmt::format("FAULT on nodes {}..{} until {:.3f}: {}", nodes.begin, nodes.end - 1,
                                                 to_seconds(end_time_), description));
}

void FaultInjector::log_fault(const Machine& machine, std::string_view description) {
  log_fault(get_node_range(machine), description);
}

}  // namespace treecast::sim
