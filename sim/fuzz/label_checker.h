#pragma once

#include "sim/core/cluster.h"
#include "sim/fuzz/machine.h"

namespace treecast::sim {

/// Checks that a label names one content among all senders. Its functions throw Violation.
///
/// The quorum's assumption: the members that had accepted a label when it was committed, and have kept their disks,
/// leave no majority of a later push's roster. A label for which a later commit violates it is no longer checked.
class LabelChecker {
 public:
  LabelChecker(const Cluster& cluster, std::deque<Machine>& receivers) : cluster_(cluster), receivers_(receivers) {}

  /// Call after each poll of a sender.
  void check_announcement(const Announcement& announcement, const Roster& roster);
  /// Compares the member's open gates with all gates that were ever seen open.
  void check_gates(MemberIndex member);

 private:
  struct Commit {
    uint64_t generation = 0;
    Digest checksum{};
    std::map<std::string, uint64_t> voters;  ///< Each one's Machine::get_data_loss_count(), by name.
  };
  struct Label {
    std::vector<Commit> commits;
    std::optional<Digest> published_checksum;
    bool is_assumption_violated = false;
  };

  Machine& get_machine(const std::string& name) const;

  const Cluster& cluster_;
  std::deque<Machine>& receivers_;
  std::map<std::pair<std::string, std::string>, Label> labels_;  ///< By dataset name and version.
};

}  // namespace treecast::sim
