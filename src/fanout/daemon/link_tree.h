#pragma once

#include <array>
#include <string>
#include <vector>

#include "topology/roster.h"

namespace treecast {

using NodeIndex = uint32_t;

enum class NodeKind : uint8_t { kCore, kSite, kRack, kReceiver, kSender };
constexpr size_t kNodeKindCount = 5;
/// The name in the configuration and statistics files.
std::string_view to_string(NodeKind kind);

/// Indexes the two directions of a link. Up is towards the core.
enum LinkDirection : uint8_t { kUp, kDown };
constexpr std::array<std::string_view, 2> kLinkDirectionNames{"up", "down"};

/// A switch or endpoint of the emulated network, and the link to its parent.
struct LinkNode {
  NodeKind kind = NodeKind::kCore;
  std::string name;
  NodeIndex parent = 0;
  std::vector<NodeIndex> children;
};

/// The emulated network: a core, its sites, their racks and their receivers, and one node for all senders.
struct LinkTree {
  static constexpr NodeIndex kCoreNode = 0;

  std::vector<LinkNode> nodes;
  std::vector<NodeIndex> member_nodes;  ///< By MemberIndex.
  NodeIndex sender_node = 0;
};

LinkTree build_link_tree(const Roster& roster, uint32_t sender_site);

}  // namespace treecast
