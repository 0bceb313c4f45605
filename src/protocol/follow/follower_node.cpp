#include "protocol/follow/follower_node.h"

namespace treecast {

FollowerNode::FollowerNode(Environment& environment, const Inputs& inputs)
    : context_{{environment, name_, inputs.verifier, inputs.states}, inputs.replicas, /*is_follower=*/true},
      member_lists_(inputs.member_lists) {
  const std::vector<DesiredState> states = inputs.states.load_states();
  const std::vector<StoredTransfer> transfers = inputs.replicas.load_transfers();
  for (const auto& [kind, name] : inputs.names) {
    const std::string slot_name = DesiredState{kind, name}.get_slot_name();
    const auto state = std::ranges::find(states, slot_name, &DesiredState::get_slot_name);
    Entry& entry = entries_.emplace_back(context_, inputs.upstream_options,
                                         state == states.end() ? DesiredState{kind, name} : *state,
                                         member_lists_.load_members(slot_name));
    for (const StoredTransfer& stored : transfers) {
      if (stored.announcement.value.transfer.get_slot_name() == slot_name)
        entry.get_record().add_announcement(stored.announcement);
    }
  }
}

TimePoint FollowerNode::poll(TimePoint now) {
  PollTimer timer(now);
  for (Entry& entry : entries_) {
    entry.poll(timer);
    if (entry.saved_members == entry.get_upstream().get_members()) continue;
    entry.saved_members = entry.get_upstream().get_members();
    member_lists_.save_members(entry.get_state().get_slot_name(), entry.saved_members);
  }
  return timer.get_next_deadline();
}

void FollowerNode::stop_untrusted_transfers(TimePoint now) {
  for (Entry& entry : entries_) entry.stop_untrusted_transfer(now);
}

void FollowerNode::apply_desired_states() {
  for (Entry& entry : entries_) entry.get_record().request_save();
}

std::vector<TransferSnapshot> FollowerNode::get_snapshots(TimePoint now) const {
  std::vector<TransferSnapshot> snapshots;
  for (const Entry& entry : entries_) {
    if (std::optional<TransferSnapshot> snapshot = entry.get_snapshot(now)) snapshots.push_back(std::move(*snapshot));
  }
  return snapshots;
}

std::vector<std::string> FollowerNode::list_warnings() const {
  std::vector<std::string> warnings;
  for (const Entry& entry : entries_) {
    if (const std::optional<std::string>& failure = entry.get_upstream().get_failure()) warnings.push_back(*failure);
  }
  return warnings;
}

bool FollowerNode::is_idle() const { return std::ranges::all_of(entries_, &Subscription::is_idle); }

std::optional<ResidentLog> FollowerNode::find_log(TransferKind kind, const std::string& name, TransferId id) {
  for (Entry& entry : entries_) {
    if (entry.get_state().kind == kind && entry.get_state().name == name) return entry.find_log(id);
  }
  return std::nullopt;
}

}  // namespace treecast
