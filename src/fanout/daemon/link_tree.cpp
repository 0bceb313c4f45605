#include "fanout/daemon/link_tree.h"

namespace treecast {

std::string_view to_string(NodeKind kind) {
  constexpr std::array<std::string_view, kNodeKindCount> kNames{"core", "site", "rack", "receiver", "sender"};
  return kNames[static_cast<size_t>(kind)];
}

LinkTree build_link_tree(const Roster& roster, uint32_t sender_site) {
  LinkTree tree{.nodes = {LinkNode{}}};
  const auto add_node = [&](NodeKind kind, std::string name, NodeIndex parent) {
    const auto index = static_cast<NodeIndex>(tree.nodes.size());
    tree.nodes.push_back({kind, std::move(name), parent});
    tree.nodes[parent].children.push_back(index);
    return index;
  };

  std::vector<NodeIndex> site_nodes;
  for (const std::string& name : roster.site_names) {
    site_nodes.push_back(add_node(NodeKind::kSite, name, LinkTree::kCoreNode));
  }
  tree.sender_node = add_node(NodeKind::kSender, "", site_nodes[sender_site]);

  std::vector<std::optional<NodeIndex>> rack_nodes(roster.rack_names.size());
  for (const Member& member : roster.members) {
    std::optional<NodeIndex>& rack_node = rack_nodes[member.rack];
    if (!rack_node) {
      const std::string name = roster.site_names[member.site] + "/" + roster.rack_names[member.rack];
      rack_node = add_node(NodeKind::kRack, name, site_nodes[member.site]);
    }
    tree.member_nodes.push_back(add_node(NodeKind::kReceiver, member.name, *rack_node));
  }
  return tree;
}

}  // namespace treecast
