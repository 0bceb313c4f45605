#pragma once

#include <bitset>
#include <optional>
#include <string>

namespace treecast::sim {

/// Receivers, by node index.
using NodeSet = std::bitset<8>;

enum class CommandKind : uint8_t { kSend, kRollback, kRevoke, kRetire };

/// The command line of a sender.
struct Command {
  CommandKind kind = CommandKind::kSend;
  std::string label;
  bool has_generated_label = false;  ///< `send` without --version. It uses `label` unless it resumes or promotes.
  uint32_t content_id = 0;           ///< Selects the source of a `send`.
  NodeSet roster;
  std::optional<NodeSet> selection;  ///< --only.
  bool allows_revoked = false;
  bool forces_roster = false;

  bool is_publication() const { return kind == CommandKind::kSend || kind == CommandKind::kRollback; }
  NodeSet get_targets() const { return roster & selection.value_or(roster); }
};

/// What a sender's report tells the operator.
struct CommandResult {
  bool is_delivered = false;
  bool is_usage_error = false;  ///< Exit code 2.
  std::string failure;
  NodeSet roster;  ///< After the last accepted reload.
  NodeSet confirmed_nodes;
  uint64_t generation = 0;
  bool has_announced_delivery = false;  ///< Members may have its verdict, even if it has failed since.
};

}  // namespace treecast::sim
