#include "sim/fuzz/random_operator.h"

#include <fmt/format.h>

#include "sim/fuzz/fleet_operator.h"
#include "sim/fuzz/random_options.h"
#include "sim/fuzz/violation.h"

namespace treecast::sim {
namespace {

class RandomOperator {
 public:
  RandomOperator(const WorldOptions& options, Random& random) : fleet_(options), random_(random) {}

  void run_sequence() {
    // A sender that knows no roster, and reaches no member that does, cannot tell the fleet from a new one.
    roster_ = draw_nodes(random_.draw_element({1.0, 0.7}));
    for (size_t host = 0; host < FleetOperator::kHostCount; ++host) {
      start_command(host, create_send());
      fleet_.run_until_exit(host);
      if (const CommandResult& result = fleet_.get_result(host); !result.is_delivered) {
        throw Violation("failure: a send failed without a fault: {}", result.failure);
      }
    }
    if (has_unequal_clocks_) fleet_.set_member_clock_offset(draw_clock_offset(random_));
    for (uint64_t count = random_.draw_integer(2, 10); count > 0; --count) {
      change_members();
      if (edits_roster_ && random_.draw_boolean(0.3)) edit_roster();
      if (rotates_keys_ && random_.draw_boolean(0.3)) rotate_key();
      run_command(random_.draw_integer(0, 1));
      if (random_.draw_boolean(0.15)) fleet_.run_until_settled();
    }
    change_members();
    fleet_.run_until_settled();
    fleet_.run_for(5s);
  }

 private:
  void run_command(size_t host) {
    fleet_.set_host_isolated(host, false);
    fleet_.run_until_exit(host);
    if (has_unequal_clocks_) fleet_.run_until_exit(1 - host);
    if (has_unequal_clocks_ && random_.draw_boolean(0.4)) fleet_.set_clock_offset(host, draw_clock_offset(random_));
    if (restores_hosts_) back_up_or_restore_host(host);
    start_command(host, draw_command(host));
    if (!fleet_.is_running(1 - host) && random_.draw_boolean(0.1)) {
      fleet_.run_for(random_.draw_duration(20ms, 1s));
      fleet_.set_host_isolated(host, true);
      return run_command(1 - host);
    }
    if (random_.draw_boolean(0.35)) {
      fleet_.run_for(random_.draw_duration(20ms, 3s));
      disturb_command(host);
      if (random_.draw_boolean(0.6)) return;
    }
    fleet_.run_until_exit(host);
    if (fleet_.is_running(1 - host)) disturb_command(1 - host);
    fleet_.set_host_isolated(1 - host, false);
    fleet_.run_for(random_.draw_duration(10ms, 3s));
  }

  /// As the manual says, the earlier keys are removed only after a new version has been delivered.
  void rotate_key() {
    fleet_.rotate_key();
    if (random_.draw_boolean(0.6)) return;
    for (size_t host = 0; host < FleetOperator::kHostCount; ++host) fleet_.set_host_isolated(host, false);
    for (size_t host = 0; host < FleetOperator::kHostCount; ++host) fleet_.run_until_exit(host);
    const size_t host = random_.draw_integer(0, 1);
    start_command(host, create_send());
    fleet_.run_until_exit(host);
    if (fleet_.get_result(host).is_delivered) fleet_.remove_earlier_keys();
  }

  void back_up_or_restore_host(size_t host) {
    if (backups_[host] && random_.draw_boolean(0.5)) return fleet_.restore_host(host, *backups_[host]);
    if (!backups_[host] || random_.draw_boolean(0.3)) backups_[host] = fleet_.get_host_disk(host).copy_durable_state();
  }

  void start_command(size_t host, Command command) {
    const std::optional<std::string> label = fleet_.start_command(host, command);
    if (!label || command.kind != CommandKind::kSend) return;
    command.label = *label;
    sends_by_host_[host].push_back(command);
  }

  void disturb_command(size_t host) {
    switch (random_.draw_integer(0, edits_roster_ ? 6 : 3)) {
      case 0:
        return fleet_.cancel_command(host);
      case 1:
        return fleet_.kill_command(host);
      case 2:
        return fleet_.set_host_isolated(host, true);
      case 3:
        return change_members();
      default:
        edit_roster();
        fleet_.reload_roster(host, roster_);
    }
  }

  void change_members() {
    if (const NodeSet stopped_nodes = fleet_.get_all_nodes() & ~fleet_.get_running_nodes();
        stopped_nodes.any() && random_.draw_boolean(0.25)) {
      fleet_.set_running_nodes(stopped_nodes);  // No running member knows of the latest commands.
    } else if (random_.draw_boolean(0.4)) {
      fleet_.set_running_nodes(draw_nodes(random_.draw_element({1.0, 0.7, 0.7, 0.5})));
    }
    if (loses_quorums_ && random_.draw_boolean(0.25)) fleet_.wipe_member(draw_node());
    if (has_read_errors_ && random_.draw_boolean(0.4)) fleet_.make_record_unreadable(draw_node());
  }

  void edit_roster() {
    roster_ = random_.draw_boolean(0.4) ? fleet_.get_running_nodes() | draw_nodes(0)
                                        : draw_nodes(random_.draw_element({1.0, 0.8, 0.5}));
  }

  Command create_send() {
    Command command{.has_generated_label = random_.draw_boolean(0.4), .content_id = ++send_count_, .roster = roster_};
    command.label = fmt::format("{}{}", command.has_generated_label ? "g" : "v", send_count_);
    return command;
  }

  Command draw_command(size_t host) {
    using enum CommandKind;
    const CommandKind kind =
        random_.draw_element({kSend, kSend, kSend, kSend, kSend, kRollback, kRollback, kRevoke, kRevoke, kRetire});
    Command command = kind == kSend ? create_send() : Command{.kind = kind, .roster = roster_};
    const Command& earlier = draw_earlier_send(kind == kRollback ? host : random_.draw_integer(0, 1));
    if (kind == kRollback || kind == kRevoke) command.label = earlier.label;
    if (kind == kSend && random_.draw_boolean(0.5)) {
      if (random_.draw_boolean(0.6)) command.has_generated_label = earlier.has_generated_label;
      const bool reuses_label = !command.has_generated_label && !earlier.has_generated_label;
      if (reuses_label) command.label = earlier.label;
      if (!reuses_label || random_.draw_boolean(0.4)) command.content_id = earlier.content_id;
      command.allows_revoked = random_.draw_boolean(0.3);
    }
    if (!command.is_publication()) return command;
    if (const NodeSet nodes = draw_nodes(0.3) & roster_;
        nodes.any() && nodes != roster_ && random_.draw_boolean(0.35)) {
      command.selection = nodes;
    }
    command.forces_roster = edits_roster_ && loses_quorums_ && random_.draw_boolean(0.1);
    return command;
  }

  const Command& draw_earlier_send(size_t host) {
    const std::vector<Command>& sends = sends_by_host_[host];
    return random_.draw_boolean(0.4) ? sends.back() : sends[random_.draw_integer(0, sends.size() - 1)];
  }

  size_t draw_node() { return random_.draw_integer(0, fleet_.get_all_nodes().count() - 1); }

  /// Returns one node, and each of the others with `probability`.
  NodeSet draw_nodes(double probability) {
    NodeSet nodes;
    for (size_t node = 0; node < fleet_.get_all_nodes().count(); ++node)
      nodes[node] = random_.draw_boolean(probability);
    return nodes.set(draw_node());
  }

  FleetOperator fleet_;
  Random& random_;
  // The model's exemptions depend on these events, so many sequences have none of them.
  const bool edits_roster_ = random_.draw_boolean(0.6);
  const bool loses_quorums_ = random_.draw_boolean(0.4);
  const bool has_extended_faults_ = !fleet_.get_world().get_options().uses_basic_faults;
  const bool has_read_errors_ = has_extended_faults_ && random_.draw_boolean(0.25);
  const bool has_unequal_clocks_ = has_extended_faults_ && random_.draw_boolean(0.2);
  const bool rotates_keys_ = has_extended_faults_ && random_.draw_boolean(0.2);
  const bool restores_hosts_ = has_extended_faults_ && random_.draw_boolean(0.25);
  std::array<std::optional<MemoryFileSystem>, FleetOperator::kHostCount> backups_;
  NodeSet roster_;
  uint32_t send_count_ = 0;
  std::array<std::vector<Command>, FleetOperator::kHostCount> sends_by_host_;
};

}  // namespace

void run_random_operator(WorldOptions options, Random& random) {
  options.cluster.receiver_count = random.draw_integer(3, 7);
  options.dataset_size = random.draw_integer(1000, 20'000);
  options.announcement.max_rate = Rate::from_bytes(20'000, random.draw_duration(100ms, 2s));
  options.announcement.min_rate = {};
  options.policy.eject_after = 6s;
  options.policy.deadline = 25s;
  RandomOperator(options, random).run_sequence();
}

}  // namespace treecast::sim
