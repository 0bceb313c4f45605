#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/time.h"
#include "sim/fuzz/operator_command.h"

namespace treecast::sim {

/// What jobs see on one member.
struct MemberView {
  std::optional<std::string> current_label;
  std::map<std::string, uint32_t> open_gates;  ///< Content ids by label.

  bool operator==(const MemberView&) const = default;
};

/// The host on which a command starts.
struct SenderHost {
  size_t state_id = 0;  ///< Differs between hosts, and changes with each restore from a backup.
  Duration clock_offset{};
  Duration member_clock_offset{};
};

/// What the manual promises about one dataset, given only the operator's commands, their reports and the faults. It
/// uses no production code. Commands take effect in the order of their starts. docs/simulator.md lists the rules and
/// their exemptions. The check and finish functions throw Violation.
class FleetModel {
 public:
  explicit FleetModel(size_t node_count) : members_(node_count) {}

  /// Returns the command's index. `command.label` is the label that the sender has selected.
  size_t start_command(const Command& command, NodeSet reachable_nodes, SenderHost host = {});
  void record_reload(size_t index, NodeSet roster);
  /// `verdict_holders` are the members whose disks have the command's verdict, or a later entry that replaces it.
  void finish_command(size_t index, const CommandResult& result, NodeSet verdict_holders);
  /// The running senders may fail to reach `nodes` from now on.
  void record_outage(NodeSet nodes);
  void record_wipe(size_t node);
  /// Sets the highest generation of a verdict on the disk of `node`. Call it before start_command() and record_wipe().
  void record_stored_generation(size_t node, uint64_t generation) { members_[node].stored_generation = generation; }
  /// Adds the generations of verdicts that some disk has.
  void record_stored_verdicts(const std::set<uint64_t>& generations) {
    stored_verdicts_.insert(generations.begin(), generations.end());
  }

  /// Checks the rules that hold at all times, and stores `view`.
  void check_view(size_t node, const MemberView& view);
  /// For a time without senders and outages: describes a decision that a member does not follow yet. If there is none,
  /// returns an empty string, and check_view() holds the members to those decisions from then on. `stored_verdicts` has
  /// the generations of the verdicts in the records on the members' disks.
  std::string settle_decisions(const std::set<uint64_t>& stored_verdicts);
  const MemberView& get_view(size_t node) const { return members_[node].view; }

 private:
  using IndexSet = std::set<size_t, std::greater<>>;

  struct Run {
    Command command;
    NodeSet reachable_nodes;          ///< For the whole run.
    std::vector<NodeSet> rosters;     ///< The initial one, and that of each reload, even if it was refused.
    size_t quorum_loss_count = 0;     ///< At the start.
    std::optional<size_t> end_index;  ///< The number of commands that had started when this one ended.
    NodeSet confirmed_nodes;
    NodeSet informed_nodes;  ///< Had stored its verdict when it ended, and have not been wiped since.
    bool is_delivered = false;
    bool may_have_verdict = true;  ///< It is running, or has announced a delivery.
    uint64_t generation = 0;
    bool is_verdict_lost = false;  ///< It has no informed_nodes, and no member's disk has it.
    bool is_refused = false;       ///< Its report says that it has changed nothing.
    bool has_published = false;    ///< A member has published or selected its label since its start.
    bool has_majority = false;     ///< A majority of every roster that may be in force has confirmed it.
    SenderHost host;
    std::vector<uint64_t> stored_generations;  ///< By node, at the start.
    uint64_t wiped_generation = 0;             ///< The highest one that a wipe has erased since the start.
    /// The earlier deliveries for which is_outranked() is true.
    IndexSet outranking_indexes;

    /// Of the clock that gives the run its start time. Unset if the members may have failed to lower a fast one.
    std::optional<Duration> find_clock_offset() const;
  };
  struct Member {
    MemberView view;
    IndexSet known_indexes;   ///< The delivered commands that it has confirmed or followed since its last wipe.
    size_t wipe_index = 0;    ///< The number of commands that had started at its last wipe.
    size_t switch_index = 0;  ///< The same at the last change of its current version.
    uint64_t stored_generation = 0;
  };

  void check_gate(size_t node, const std::string& label, uint32_t content_id);
  /// True if the sender of the command `index` cannot have missed the delivered command `earlier_index`.
  bool must_know(size_t index, size_t earlier_index) const;
  /// True if only unequal clocks order the two commands, and wrongly:
  /// journal/bugs/fast-clock-undoes-push-after-wipe.md.
  bool is_outranked(size_t index, size_t earlier_index) const;
  /// Returns the revocation because of which the command `index` must be refused.
  std::optional<size_t> find_blocking_revocation(size_t index) const;
  bool revokes_content(size_t revocation_index, uint32_t content_id) const;
  /// True if the send `index` has published contents that an earlier revocation may have barred without its knowledge.
  bool may_have_revoked_content(size_t index) const;
  /// A send may publish revoked contents while the fleet's version has them.
  bool may_find_fleet_content(size_t send_index) const;
  bool must_find_fleet_content(size_t send_index) const;
  /// True if `label` may have been revoked, published with revoked contents, or bound to other contents.
  bool may_be_withdrawn(const std::string& label) const;
  std::string describe_forbidden_gate(size_t node, const IndexSet& known_indexes) const;
  /// Returns an empty string if the current version of `node` is the result of the command `index` or a later one.
  std::string describe_stale_current(size_t node, size_t index, bool is_settled) const;
  /// Returns the latest command that `node` must follow with the knowledge and the data of `connected_nodes`.
  std::optional<size_t> find_due_command(size_t node, const IndexSet& known_indexes, NodeSet connected_nodes) const;
  /// The rosters of the latest delivered command that satisfies `predicate`, and of all that had not ended before it.
  std::vector<NodeSet> list_rosters_since(bool (*predicate)(const Command&)) const;
  std::string describe_run(size_t index) const;

  std::vector<Member> members_;
  std::vector<Run> runs_;
  std::set<uint64_t> stored_verdicts_;                               ///< At any time so far.
  std::map<std::string, std::set<uint32_t>> published_content_ids_;  ///< By label.
  size_t quorum_loss_count_ = 0;  ///< Wipes and uses of --force-roster, after which two majorities may be disjoint.
};

std::string describe_command(const Command& command);
std::string describe_nodes(NodeSet nodes);

}  // namespace treecast::sim
