#include "sim/fuzz/fleet_model.h"

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <utility>

#include "sim/fuzz/violation.h"

namespace treecast::sim {
namespace {

bool is_fleet_wide_publication(const Command& command) { return command.is_publication() && !command.selection; }
bool records_roster(const Command& command) { return command.is_publication(); }
bool is_send_of(const Command& command, const std::string& label, uint32_t content_id) {
  return command.kind == CommandKind::kSend && command.label == label && command.content_id == content_id;
}

}  // namespace

size_t FleetModel::start_command(const Command& command, NodeSet reachable_nodes, SenderHost host) {
  runs_.push_back({command, reachable_nodes & command.roster, {command.roster}, quorum_loss_count_});
  runs_.back().host = host;
  for (const Member& member : members_) runs_.back().stored_generations.push_back(member.stored_generation);
  quorum_loss_count_ += command.forces_roster;
  return runs_.size() - 1;
}

void FleetModel::record_reload(size_t index, NodeSet roster) {
  runs_[index].rosters.push_back(roster);
  runs_[index].reachable_nodes &= roster;
}

void FleetModel::finish_command(size_t index, const CommandResult& result, NodeSet verdict_holders) {
  Run& run = runs_[index];
  run.end_index = runs_.size();
  run.is_refused = result.is_usage_error || result.failure.starts_with("nothing was ");
  run.generation = result.generation;
  run.may_have_verdict = result.is_delivered || result.has_announced_delivery;
  if (!result.is_delivered) return;
  NodeSet nodes = verdict_holders;
  for (size_t node = 0; node < members_.size(); ++node) nodes[node] = nodes[node] || members_[node].wipe_index > index;
  // Half counts with the first name.
  const size_t holder_count = (nodes & result.roster).count();
  const bool has_first_node = nodes[std::countr_zero(result.roster.to_ulong())];
  if (run.command.is_publication() && 2 * holder_count + (has_first_node ? 1 : 0) <= result.roster.count()) {
    throw Violation("verdict: {} was delivered, but only {} of its members have stored that", describe_run(index),
                    holder_count);
  }
  for (size_t earlier_index = 0; earlier_index < index; ++earlier_index) {
    if (is_outranked(index, earlier_index)) run.outranking_indexes.insert(earlier_index);
  }
  run.confirmed_nodes = result.confirmed_nodes;
  run.informed_nodes = verdict_holders;
  run.is_delivered = true;
  run.command.roster = result.roster;
  run.has_majority = std::ranges::all_of(list_rosters_since(records_roster), [&](NodeSet roster) {
    return 2 * (roster & result.confirmed_nodes).count() > roster.count();
  });
  for (size_t node = 0; node < members_.size(); ++node) {
    if (result.confirmed_nodes[node] && members_[node].wipe_index <= index) members_[node].known_indexes.insert(index);
  }
  if (const auto revocation_index = run.command.is_publication() ? find_blocking_revocation(index) : std::nullopt) {
    throw Violation("republished: {} was delivered after {}", describe_run(index), describe_run(*revocation_index));
  }
}

void FleetModel::record_outage(NodeSet nodes) {
  for (Run& run : runs_) {
    if (!run.end_index) run.reachable_nodes &= ~nodes;
  }
}

void FleetModel::record_wipe(size_t node) {
  record_outage(NodeSet().set(node));
  for (Run& run : runs_) {
    run.informed_nodes.reset(node);
    run.wiped_generation = std::max(run.wiped_generation, members_[node].stored_generation);
  }
  members_[node] = {.wipe_index = runs_.size()};
  ++quorum_loss_count_;
}

void FleetModel::check_view(size_t node, const MemberView& view) {
  Member& member = members_[node];
  for (const auto& gate : view.open_gates) {
    if (std::ranges::count(member.view.open_gates, gate) == 0) check_gate(node, gate.first, gate.second);
  }
  const MemberView previous_view = std::exchange(member.view, view);
  if (view.current_label != previous_view.current_label) member.switch_index = runs_.size();
  for (Run& run : runs_) {
    const std::string& label = run.command.label;
    run.has_published |= (view.open_gates.contains(label) && !previous_view.open_gates.contains(label)) ||
                         (view.current_label == label && previous_view.current_label != label);
  }
  if (const std::string text = describe_forbidden_gate(node, member.known_indexes); !text.empty()) {
    throw Violation("reopened: {}", text);
  }
  for (const size_t index : member.known_indexes) {
    const Command& command = runs_[index].command;
    if (command.kind == CommandKind::kRevoke) continue;
    const std::string text = may_be_withdrawn(command.label) ? "" : describe_stale_current(node, index, false);
    if (!text.empty()) throw Violation("undone: {}", text);
    break;
  }
  for (size_t index = runs_.size(); index-- > 0;) {
    const Command& command = runs_[index].command;
    if (member.known_indexes.contains(index) && is_fleet_wide_publication(command) &&
        !may_be_withdrawn(command.label) && previous_view.open_gates.contains(command.label) &&
        !view.open_gates.contains(command.label)) {
      throw Violation("removed: member {} lacks the fleet-wide version of {}", node, describe_run(index));
    }
    const Run& run = runs_[index];
    const bool may_replace_fleet_version =
        !run.end_index || run.is_delivered || (run.may_have_verdict && stored_verdicts_.contains(run.generation));
    if (command.kind == CommandKind::kRetire || (is_fleet_wide_publication(command) && may_replace_fleet_version))
      break;
  }
}

std::string FleetModel::settle_decisions(const std::set<uint64_t>& stored_verdicts) {
  for (Run& run : runs_) {
    run.is_verdict_lost =
        run.command.is_publication() && run.informed_nodes.none() && !stored_verdicts.contains(run.generation);
  }
  NodeSet connected_nodes = ~NodeSet();
  for (const NodeSet roster : list_rosters_since(is_fleet_wide_publication)) connected_nodes &= roster;
  IndexSet known_indexes;
  for (size_t node = 0; node < members_.size(); ++node) {
    if (connected_nodes[node]) known_indexes.merge(IndexSet(members_[node].known_indexes));
  }
  std::vector<Member> settled_members = members_;
  for (size_t node = 0; node < members_.size(); ++node) {
    if (!connected_nodes[node]) continue;
    const std::optional<size_t> due_index = find_due_command(node, known_indexes, connected_nodes);
    std::string text = describe_forbidden_gate(node, known_indexes);
    if (text.empty() && due_index) text = describe_stale_current(node, *due_index, true);
    if (!text.empty()) return text;
    for (const size_t index : known_indexes) {
      // A member whose version was current before the command may not have heard of that command yet.
      if ((index == due_index && members_[node].switch_index > index &&
           members_[node].view.current_label == runs_[index].command.label) ||
          !runs_[index].command.is_publication())
        settled_members[node].known_indexes.insert(index);
    }
  }
  members_ = std::move(settled_members);
  return "";
}

void FleetModel::check_gate(size_t node, const std::string& label, uint32_t content_id) {
  bool is_addressed = false;
  bool is_permitted = false;
  for (size_t index = 0; index < runs_.size(); ++index) {
    const Command& command = runs_[index].command;
    if (!command.is_publication() || command.label != label || !command.selection.value_or(~NodeSet())[node]) continue;
    is_addressed = true;
    is_permitted |= !find_blocking_revocation(index);
  }
  if (!is_addressed) throw Violation("selection: member {} has published {}, which it was never sent", node, label);
  if (!is_permitted) throw Violation("republished: member {} has published {} despite a revocation", node, label);

  std::set<uint32_t>& content_ids = published_content_ids_[label];
  if (!content_ids.insert(content_id).second) return;
  const auto first_run = std::ranges::find(runs_, label, [](const Run& run) { return run.command.label; });
  const bool is_label_free = content_ids.size() == 1 || first_run->quorum_loss_count < quorum_loss_count_;
  for (size_t index = 0; is_label_free && index < runs_.size(); ++index) {
    bool is_valid = is_send_of(runs_[index].command, label, content_id);
    for (size_t earlier_index = 0; content_ids.size() == 2 && earlier_index < index; ++earlier_index) {
      const Command& earlier = runs_[earlier_index].command;
      is_valid &= earlier.kind != CommandKind::kSend || earlier.label != label || !must_know(index, earlier_index);
    }
    if (is_valid) return;
  }
  throw Violation("label: {} has had the contents {}; member {} has published content {}", label,
                  fmt::join(content_ids, " and "), node, content_id);
}

bool FleetModel::must_know(size_t index, size_t earlier_index) const {
  const Run& run = runs_[index];
  const Run& earlier = runs_[earlier_index];
  if (!earlier.is_delivered || earlier.end_index > index) return false;
  if (earlier.has_majority && earlier.quorum_loss_count == quorum_loss_count_) return true;
  NodeSet informed_nodes;
  for (size_t node = 0; node < members_.size(); ++node) {
    informed_nodes[node] = run.reachable_nodes[node] && members_[node].known_indexes.contains(earlier_index) &&
                           earlier.confirmed_nodes[node] && members_[node].wipe_index <= earlier_index;
  }
  // A sender waits 5 s for every member before it binds a label. Otherwise any one member may be the first to answer.
  const bool binds_label = run.command.kind == CommandKind::kSend && earlier.command.kind == CommandKind::kSend;
  return binds_label ? informed_nodes.any() : run.rosters.size() == 1 && informed_nodes == run.command.roster;
}

std::optional<Duration> FleetModel::Run::find_clock_offset() const {
  if (host.clock_offset > host.member_clock_offset && reachable_nodes.count() < 2) return std::nullopt;
  return std::min(host.clock_offset, host.member_clock_offset);
}

bool FleetModel::is_outranked(size_t index, size_t earlier_index) const {
  const Run& run = runs_[index];
  const Run& earlier = runs_[earlier_index];
  if (!earlier.is_delivered || earlier.generation <= run.generation || earlier.host.state_id == run.host.state_id)
    return false;
  for (size_t node = 0; node < members_.size(); ++node) {
    if (run.reachable_nodes[node] && run.stored_generations[node] >= earlier.generation) return false;
  }
  // A generation may derive from the clock of any earlier command.
  const auto has_other_clock = [&](const Run& other) {
    return !other.find_clock_offset() || other.find_clock_offset() != run.find_clock_offset();
  };
  const auto forces_roster = [](const Run& other) { return other.command.forces_roster; };
  return std::ranges::any_of(std::span(runs_).first(earlier_index + 1), has_other_clock) &&
         (earlier.wiped_generation >= earlier.generation ||
          std::ranges::any_of(std::span(runs_).subspan(earlier_index), forces_roster));
}

std::optional<size_t> FleetModel::find_blocking_revocation(size_t index) const {
  const Command& command = runs_[index].command;
  for (size_t earlier_index = 0; earlier_index < index; ++earlier_index) {
    const Command& earlier = runs_[earlier_index].command;
    if (earlier.kind != CommandKind::kRevoke || !must_know(index, earlier_index)) continue;
    const bool checks_content =
        command.kind == CommandKind::kSend && !command.allows_revoked && !may_find_fleet_content(index);
    if (earlier.label == command.label || (checks_content && revokes_content(earlier_index, command.content_id))) {
      return earlier_index;
    }
  }
  return std::nullopt;
}

bool FleetModel::may_find_fleet_content(size_t send_index) const {
  const Run& send = runs_[send_index];
  for (size_t index = send.end_index.value_or(runs_.size()); index-- > 0;) {
    const Command& command = runs_[index].command;
    if (command.kind == CommandKind::kRetire && must_know(send_index, index)) break;
    if (index == send_index || !runs_[index].may_have_verdict || !is_fleet_wide_publication(command)) continue;
    const auto is_its_send = [&](const Run& run) {
      return is_send_of(run.command, command.label, send.command.content_id);
    };
    if (std::ranges::any_of(runs_, is_its_send)) return true;
    if (must_know(send_index, index)) break;
  }
  return false;
}

bool FleetModel::revokes_content(size_t revocation_index, uint32_t content_id) const {
  const Run& revocation = runs_[revocation_index];
  return std::ranges::any_of(runs_, [&](const Run& run) {
    return is_send_of(run.command, revocation.command.label, content_id) && run.end_index <= revocation_index &&
           (run.confirmed_nodes & revocation.reachable_nodes).any() && run.quorum_loss_count == quorum_loss_count_;
  });
}

bool FleetModel::must_find_fleet_content(size_t send_index) const {
  const uint32_t content_id = runs_[send_index].command.content_id;
  for (size_t index = runs_[send_index].end_index.value_or(runs_.size()); index-- > 0;) {
    const Run& run = runs_[index];
    if (run.command.kind == CommandKind::kRetire && !run.is_refused) return false;
    if (index == send_index || !run.may_have_verdict || !is_fleet_wide_publication(run.command)) continue;
    const auto contents = published_content_ids_.find(run.command.label);
    if (contents == published_content_ids_.end() || contents->second != std::set{content_id}) return false;
    if (must_know(send_index, index)) return !may_have_revoked_content(index);
  }
  return false;
}

bool FleetModel::may_have_revoked_content(size_t index) const {
  const Run& send = runs_[index];
  if (send.command.kind != CommandKind::kSend || send.command.allows_revoked || send.is_refused ||
      !(send.is_delivered || send.has_published))
    return false;
  for (size_t revocation_index = 0; revocation_index < index; ++revocation_index) {
    const Run& revocation = runs_[revocation_index];
    const auto has_bound_content = [&](const Run& run) {
      return is_send_of(run.command, revocation.command.label, send.command.content_id);
    };
    if (revocation.command.kind == CommandKind::kRevoke && !revocation.is_refused &&
        std::any_of(runs_.begin(), runs_.begin() + revocation.end_index.value_or(runs_.size()), has_bound_content) &&
        !must_know(index, revocation_index) && !must_find_fleet_content(index)) {
      return true;
    }
  }
  return false;
}

bool FleetModel::may_be_withdrawn(const std::string& label) const {
  const Run* first_send = nullptr;
  for (size_t index = 0; index < runs_.size(); ++index) {
    const Run& run = runs_[index];
    if (run.command.label != label) continue;
    if (run.command.kind == CommandKind::kRevoke && !run.is_refused) return true;
    if (run.command.kind != CommandKind::kSend) continue;
    if (may_have_revoked_content(index)) return true;
    if (!first_send) first_send = &run;
    if (run.command.content_id != first_send->command.content_id &&
        first_send->quorum_loss_count < quorum_loss_count_) {
      return true;
    }
  }
  return false;
}

std::string FleetModel::describe_forbidden_gate(size_t node, const IndexSet& known_indexes) const {
  for (const size_t index : known_indexes) {
    const Command& command = runs_[index].command;
    if (command.is_publication()) continue;
    for (const auto& gate : members_[node].view.open_gates) {
      const auto publishes_label = [&](const Run& run) {
        return run.command.is_publication() && run.command.label == gate.first;
      };
      if (command.kind == CommandKind::kRevoke ? gate.first == command.label
                                               : std::none_of(runs_.begin() + index, runs_.end(), publishes_label)) {
        return fmt::format("member {} has an open gate for {} after {}", node, gate.first, describe_run(index));
      }
    }
  }
  return "";
}

std::string FleetModel::describe_stale_current(size_t node, size_t index, bool is_settled) const {
  const std::optional<std::string>& label = members_[node].view.current_label;
  const auto explains_label = [&](const Run& run) {
    const Command& command = run.command;
    if (!command.is_publication()) return command.kind == CommandKind::kRetire && !run.is_refused && !label;
    return command.selection.value_or(~NodeSet())[node] &&
           (label == command.label || (!is_settled && may_be_withdrawn(command.label)));
  };
  if (std::any_of(runs_.begin() + index, runs_.end(), explains_label) ||
      std::ranges::any_of(runs_[index].outranking_indexes,
                          [&](size_t other) { return explains_label(runs_[other]); })) {
    return "";
  }
  return fmt::format("the current version of member {} is {} after {}", node, label.value_or("none"),
                     describe_run(index));
}

std::optional<size_t> FleetModel::find_due_command(size_t node, const IndexSet& known_indexes,
                                                   NodeSet connected_nodes) const {
  bool has_withdrawn_canary = false;
  for (size_t index = runs_.size(); index-- > 0;) {
    const Command& command = runs_[index].command;
    if (command.kind == CommandKind::kRevoke || !command.get_targets()[node]) continue;
    // A canary fails if too few members confirm its verdict in time, but the members that have stored it follow it.
    const bool has_canary_verdict =
        command.selection && runs_[index].may_have_verdict && stored_verdicts_.contains(runs_[index].generation);
    if (runs_[index].is_delivered || has_canary_verdict) has_withdrawn_canary |= may_be_withdrawn(command.label);
    if (!runs_[index].is_delivered || (has_withdrawn_canary && command.selection)) continue;
    const NodeSet suppliers = connected_nodes & command.get_targets();
    bool is_available = command.kind == CommandKind::kRetire;
    for (size_t holder = 0; holder < members_.size(); ++holder) {
      is_available |= suppliers[holder] && members_[holder].view.open_gates.contains(command.label);
    }
    if (!is_available || may_be_withdrawn(command.label)) break;
    // A member confirms a publication before its verdict.
    if (known_indexes.contains(index) && !runs_[index].is_verdict_lost) return index;
  }
  return std::nullopt;
}

std::vector<NodeSet> FleetModel::list_rosters_since(bool (*predicate)(const Command&)) const {
  size_t index = runs_.size() - 1;
  while (index > 0 && !(runs_[index].is_delivered && predicate(runs_[index].command))) --index;
  std::vector<NodeSet> rosters;
  for (const Run& run : runs_) {
    if (!run.end_index || run.end_index > index) rosters.insert(rosters.end(), run.rosters.begin(), run.rosters.end());
  }
  return rosters;
}

std::string FleetModel::describe_run(size_t index) const {
  return fmt::format("command {} ({})", index, describe_command(runs_[index].command));
}

std::string describe_command(const Command& command) {
  constexpr std::array kNames{"send", "rollback", "revoke", "retire"};
  std::string text = kNames.at(static_cast<size_t>(command.kind));
  if (command.kind == CommandKind::kSend) text += fmt::format(" content{}", command.content_id);
  if (!command.label.empty()) text += (command.has_generated_label ? " as " : " --version ") + command.label;
  text += " --roster " + describe_nodes(command.roster);
  if (command.selection) text += " --only " + describe_nodes(*command.selection);
  return text + (command.allows_revoked ? " --allow-revoked" : "") + (command.forces_roster ? " --force-roster" : "");
}

std::string describe_nodes(NodeSet nodes) {
  std::vector<size_t> indexes;
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (nodes[node]) indexes.push_back(node);
  }
  return fmt::format("{}", fmt::join(indexes, ","));
}

}  // namespace treecast::sim
