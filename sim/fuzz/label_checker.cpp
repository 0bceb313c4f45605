#include "sim/fuzz/label_checker.h"

#include "sim/fuzz/violation.h"
#include "storage/dataset/label_register.h"

namespace treecast::sim {
namespace {

/// Independent of is_majority(): the first name has a slightly heavier vote.
bool holds_for_majority(const Roster& roster, const auto& predicate) {
  const std::string& first_name = std::ranges::min_element(roster.members, {}, &Member::name)->name;
  int64_t balance = 0;
  for (const Member& member : roster.members) {
    balance += int64_t{member.name == first_name ? 3 : 2} * (predicate(member.name) ? 1 : -1);
  }
  return balance > 0;
}

}  // namespace

void LabelChecker::check_announcement(const Announcement& announcement, const Roster& roster) {
  const TransferIdentity& transfer = announcement.transfer;
  if (transfer.kind != TransferKind::kDataset || transfer.has_generated_label) return;
  Label& label = labels_[{transfer.name, transfer.version}];
  if (!announcement.binding || !announcement.binding->value.is_final()) return;
  Commit commit{announcement.generation, announcement.binding->value.checksum};
  bool was_committed = false;
  for (const Commit& earlier : label.commits) {
    if (earlier.checksum == commit.checksum && earlier.generation == commit.generation) return;
    was_committed |= earlier.checksum == commit.checksum;
  }
  for (const Member& member : roster.members) {
    const Machine& machine = get_machine(member.name);
    MemoryFileSystem disk = machine.file_system.copy_durable_state();
    if (LabelRegister(disk, kDataDirectory, transfer.name, transfer.version)
            .load_state()
            .value_or(LabelState())
            .checksum == commit.checksum) {
      commit.voters[member.name] = machine.get_data_loss_count();
    }
  }
  const auto may_have_voted = [&](const std::string& name) {
    return commit.voters.contains(name) || get_machine(name).get_data_loss_count() > 0;
  };
  for (const Commit& earlier : label.commits) {
    const auto may_be_free = [&](const std::string& name) {
      return !earlier.voters.contains(name) || earlier.voters.at(name) != get_machine(name).get_data_loss_count();
    };
    const bool is_first_commit = &earlier == &label.commits.front();
    label.is_assumption_violated |=
        is_first_commit && earlier.checksum != commit.checksum && holds_for_majority(roster, may_be_free);
  }
  if (!was_committed && !label.is_assumption_violated && !holds_for_majority(roster, may_have_voted)) {
    throw Violation("commit: version {} was committed with {} of {} durable votes", transfer.version,
                    commit.voters.size(), roster.members.size());
  }
  label.commits.push_back(std::move(commit));
}

void LabelChecker::check_gates(MemberIndex member) {
  Machine& machine = receivers_[member];
  if (!machine.can_run_applications()) return;
  for (auto& [key, label] : labels_) {
    const auto version = Catalog(machine.file_system, kDataDirectory).find_usable_version(key.first, key.second);
    if (!version) continue;
    const Digest& checksum = version->record.checksum;
    if (std::ranges::count(label.commits, checksum, &Commit::checksum) == 0) {
      throw Violation("label: member {} has published version {} without a commit", member, key.second);
    }
    if (!label.is_assumption_violated && label.published_checksum.value_or(checksum) != checksum) {
      throw Violation("label: the gate of version {} at member {} differs from another open gate", key.second, member);
    }
    label.published_checksum = checksum;
  }
}

Machine& LabelChecker::get_machine(const std::string& name) const {
  return receivers_[cluster_.get_topology()->roster.find_member(name).value()];
}

}  // namespace treecast::sim
