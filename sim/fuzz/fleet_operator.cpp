#include "sim/fuzz/fleet_operator.h"

#include <fmt/ranges.h>

#include "sim/fuzz/command_process.h"
#include "sim/fuzz/violation.h"
#include "storage/dataset/state_file.h"
#include "storage/fs/file_operations.h"

namespace treecast::sim {
namespace {

constexpr Duration kExitTimeout = 120s;
constexpr Duration kSettleTimeout = 60s;
constexpr uint64_t kStepsPerCheck = 5;

/// The first four bytes are `content_id`.
Bytes generate_content(uint32_t content_id, uint64_t size) {
  Bytes bytes = Random(content_id).draw_bytes(sizeof(content_id) + size + content_id);
  store_little_endian(content_id, bytes.data());
  return bytes;
}

Path write_source(FileSystem& disk, uint32_t content_id, uint64_t size) {
  Path path = Path("/source") / std::to_string(content_id) / "file";
  if (disk.get_status(path)) return path;
  create_directories(disk, path.parent_path());
  replace_file(disk, path, generate_content(content_id, size));
  disk.set_modification_time(path, 1);
  return path;
}

/// With `ignores_damage`, a gate that only a failed verification has closed counts as open.
MemberView read_view(Machine& machine, bool ignores_damage) {
  // A copy has no read errors.
  std::optional<MemoryFileSystem> copy;
  FileSystem& disk = machine.has_unreadable_record() ? copy.emplace(machine.file_system) : machine.file_system;
  MemberView view;
  const Catalog catalog(disk, kDataDirectory);
  for (const PublishedVersion& version : catalog.list_versions(kDatasetName)) {
    const std::string& label = version.record.transfer.version;
    if (!(ignores_damage && version.is_damaged) && !catalog.find_usable_version(kDatasetName, label)) continue;
    const Bytes bytes = read_file(disk, version.directory / "file").value_or(Bytes());
    if (bytes.size() != version.record.content_size) throw Violation("copy: published version {} is incomplete", label);
    view.open_gates[label] = load_little_endian<uint32_t>(bytes.data());
    if (version.is_current) view.current_label = label;
  }
  return view;
}

/// Of the record that would survive a power loss.
DesiredState read_durable_record(const Machine& machine) {
  MemoryFileSystem disk = machine.file_system.copy_durable_state();
  return load_state_file(disk, kDataDirectory, TransferIdentity{.name = kDatasetName}.get_slot_name())
      .value_or(DesiredState());
}

/// Returns the highest generation of a verdict or retirement in that record.
uint64_t read_stored_generation(const Machine& machine) {
  const DesiredState record = read_durable_record(machine);
  uint64_t generation = record.get_min_generation();
  for (const Signed<Announcement>& entry : record.announcements)
    generation = std::max(generation, entry.value.generation);
  return generation;
}

NodeSet find_verdict_holders(World& world, uint64_t generation) {
  NodeSet nodes;
  for (size_t node = 0; node < world.get_options().cluster.receiver_count; ++node) {
    nodes[node] = read_stored_generation(world.get_receiver(node)) >= generation;
  }
  return nodes;
}

/// Returns their generations.
std::set<uint64_t> read_stored_verdicts(World& world) {
  std::set<uint64_t> generations;
  for (size_t node = 0; node < world.get_options().cluster.receiver_count; ++node) {
    const DesiredState record = read_durable_record(world.get_receiver(node));
    for (const Signed<Announcement>& entry : record.announcements) generations.insert(entry.value.generation);
  }
  return generations;
}

std::string describe_damaged_version(World& world) {
  for (size_t node = 0; node < world.get_options().cluster.receiver_count; ++node) {
    for (const PublishedVersion& version :
         Catalog(world.get_receiver(node).file_system, kDataDirectory).list_versions(kDatasetName)) {
      if (version.is_damaged)
        return fmt::format("the gate of the intact version {} stays closed on member {}",
                           version.record.transfer.version, node);
    }
  }
  return "";
}

WorldOptions remove_workloads(WorldOptions options) {
  options.version_count = 0;
  options.stream_size = 0;
  return options;
}

}  // namespace

FleetOperator::FleetOperator(const WorldOptions& options)
    : world_(remove_workloads(options)), model_(options.cluster.receiver_count) {
  for (size_t host = 0; host < kHostCount; ++host) {
    hosts_.emplace_back(world_.get_cluster().get_sender(host), options.max_job_latency);
  }
}

std::optional<std::string> FleetOperator::start_command(size_t host, Command command) {
  run_step();  // Generations are start times, so two commands never start in one step.
  Machine& machine = hosts_[host].machine;
  const Path source_path = write_source(machine.file_system, command.content_id, world_.get_options().dataset_size);
  hosts_[host].result = {};
  if (!machine.start_process<CommandProcess>(world_, machine, command, source_path)) {
    write_log(fmt::format("host {} refuses {}", host, describe_command(command)));
    return std::nullopt;
  }
  command.label = get_process(host)->get_label();
  const NodeSet reachable_nodes = hosts_[host].partition_removals.empty() ? find_healthy_nodes() : NodeSet();
  for (size_t node = 0; node < get_all_nodes().count(); ++node) {
    model_.record_stored_generation(node, read_stored_generation(world_.get_receiver(node)));
  }
  const size_t state_id = machine.get_data_loss_count() * kHostCount + host;
  hosts_[host].command_index = model_.start_command(
      command, reachable_nodes,
      {state_id, machine.wall_clock_offset, world_.get_cluster().get_options().receiver_clock_offset});
  write_log(fmt::format("command {} on host {}: {}", *hosts_[host].command_index, host, describe_command(command)));
  while (!get_process(host)->has_read_clocks()) run_step();
  get_process(host)->start_first_operation();
  return command.label;
}

void FleetOperator::cancel_command(size_t host) {
  if (!hosts_[host].command_index) return;
  write_log(fmt::format("cancels command {}", *hosts_[host].command_index));
  get_process(host)->cancel();
}

void FleetOperator::kill_command(size_t host) {
  if (!is_running(host)) return;
  record_result(hosts_[host], {.failure = "killed",
                               .generation = get_process(host)->get_generation(),
                               .has_announced_delivery = get_process(host)->has_announced_delivery()});
  hosts_[host].machine.get_node().kill();
}

void FleetOperator::reload_roster(size_t host, NodeSet roster) {
  if (!hosts_[host].command_index || !get_process(host)->request_reload(roster)) return;
  write_log(fmt::format("reloads command {} with the roster {}", *hosts_[host].command_index, describe_nodes(roster)));
  model_.record_reload(*hosts_[host].command_index, roster);
}

void FleetOperator::restore_host(size_t host, const MemoryFileSystem& backup) {
  write_log(fmt::format("restores host {} from a backup", host));
  hosts_[host].machine.replace_disk(backup);
}

void FleetOperator::set_clock_offset(size_t host, Duration offset) {
  write_log(fmt::format("sets the clock of host {} {:.3f} s ahead", host, to_seconds(offset)));
  hosts_[host].machine.wall_clock_offset = offset;
}

void FleetOperator::set_member_clock_offset(Duration offset) {
  write_log(fmt::format("sets the members' clocks {:.3f} s ahead", to_seconds(offset)));
  world_.get_cluster().get_options().receiver_clock_offset = offset;
}

void FleetOperator::set_host_isolated(size_t host, bool is_isolated) {
  std::vector<Callback>& removals = hosts_[host].partition_removals;
  if (is_isolated != removals.empty()) return;
  write_log(fmt::format("{} host {}", is_isolated ? "isolates" : "reconnects", host));
  for (const Callback& remove_partition : std::exchange(removals, {})) remove_partition();
  if (!is_isolated) return;
  const Range nodes = Range::from_value(hosts_[host].machine.get_node().get_index());
  removals = {world_.get_cluster().block_input(nodes), world_.get_cluster().block_output(nodes)};
  model_.record_outage(get_all_nodes());
}

void FleetOperator::set_running_nodes(NodeSet nodes) {
  if (nodes != running_nodes_) write_log("runs the members " + describe_nodes(nodes));
  for (size_t node = 0; node < get_all_nodes().count(); ++node) {
    world_.get_receiver(node).end_read_errors();
    if (nodes[node] == running_nodes_[node]) continue;
    nodes[node] ? world_.get_receiver(node).start() : world_.get_receiver(node).cut_power();
  }
  model_.record_outage(~nodes);
  running_nodes_ = nodes;
}

void FleetOperator::wipe_member(size_t node) {
  write_log(fmt::format("wipes member {}", node));
  model_.record_stored_generation(node, read_stored_generation(world_.get_receiver(node)));
  world_.get_receiver(node).replace_disk({});
  if (running_nodes_[node]) world_.get_receiver(node).start();
  model_.record_wipe(node);
}

void FleetOperator::make_record_unreadable(size_t node) {
  write_log(fmt::format("makes a record of member {} unreadable", node));
  world_.get_receiver(node).make_record_unreadable(kDataDirectory);
  nodes_with_read_errors_.set(node);
  model_.record_outage(NodeSet().set(node));
}

NodeSet FleetOperator::find_healthy_nodes() {
  NodeSet nodes = running_nodes_;
  for (size_t node = 0; node < get_all_nodes().count(); ++node) {
    if (world_.get_receiver(node).has_unreadable_record()) nodes.reset(node);
  }
  return nodes;
}

void FleetOperator::rotate_key() {
  write_log("rotates the key");
  world_.rotate_key();
}

void FleetOperator::remove_earlier_keys() {
  write_log("removes the earlier keys");
  world_.remove_earlier_keys();
}

void FleetOperator::run_for(Duration duration) {
  for (const TimePoint end_time = world_.get_time() + duration; world_.get_time() < end_time;) run_step();
}

void FleetOperator::run_until_exit(size_t host) {
  for (const TimePoint deadline = world_.get_time() + kExitTimeout; is_running(host); run_step()) {
    if (world_.get_time() >= deadline) throw Violation("deadline: the command on host {} does not exit", host);
  }
}

void FleetOperator::run_until_settled() {
  set_running_nodes(get_all_nodes());
  for (size_t host = 0; host < kHostCount; ++host) set_host_isolated(host, false);
  for (size_t host = 0; host < kHostCount; ++host) run_until_exit(host);
  for (const TimePoint deadline = world_.get_time() + kSettleTimeout;;) {
    run_for(500ms);
    std::string pending_work = describe_damaged_version(world_);
    if (pending_work.empty()) pending_work = model_.settle_decisions(read_stored_verdicts(world_));
    if (pending_work.empty()) return write_log("finds the fleet settled");
    if (world_.get_time() >= deadline) throw Violation("missed: {}", pending_work);
  }
}

void FleetOperator::run_step() {
  world_.run_for(World::kStepInterval);
  bool is_check_due = ++step_count_ % kStepsPerCheck == 0;
  for (size_t host = 0; host < kHostCount; ++host) {
    CommandProcess* process = get_process(host);
    const std::optional<CommandResult> result = process ? process->get_result() : std::nullopt;
    if (!result) continue;
    is_check_due |= hosts_[host].command_index.has_value();
    record_result(hosts_[host], *result);
    if (!process->is_finished()) continue;
    process->store_outcome();
    hosts_[host].machine.get_node().kill();
  }
  if (is_check_due) check_members();
}

void FleetOperator::check_members() {
  for (size_t node = 0; node < get_all_nodes().count(); ++node) {
    Machine& machine = world_.get_receiver(node);
    const bool has_changed =
        std::exchange(checked_change_counts_[node], machine.get_change_count()) != machine.get_change_count();
    const MemberView view = has_changed ? read_view(machine, nodes_with_read_errors_[node]) : model_.get_view(node);
    if (view != model_.get_view(node)) {
      model_.record_stored_verdicts(read_stored_verdicts(world_));
      write_log(fmt::format("sees on member {}: current {}, gates {}", node, view.current_label.value_or("none"),
                            view.open_gates));
    }
    model_.check_view(node, view);
  }
}

void FleetOperator::record_result(Host& host, const CommandResult& result) {
  const std::optional<size_t> index = std::exchange(host.command_index, std::nullopt);
  if (!index) return;
  write_log(fmt::format("command {} {}", *index,
                        result.is_delivered ? "was delivered to " + describe_nodes(result.confirmed_nodes)
                                            : "failed: " + result.failure));
  host.result = result;
  model_.finish_command(*index, result, find_verdict_holders(world_, result.generation));
}

void FleetOperator::write_log(const std::string& text) const {
  if (const auto& observer = world_.get_options().fault_observer) observer(text);
  hosts_[0].machine.get_node().write_log(LogLevel::kWarning, "OPERATOR " + text);
}

CommandProcess* FleetOperator::get_process(size_t host) const {
  return hosts_[host].machine.get_node().get_process<CommandProcess>();
}

}  // namespace treecast::sim
