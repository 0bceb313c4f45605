#pragma once

#include <map>

#include "protocol/pull/peer.h"

namespace treecast {

/// A member's peers. It knows about 60 in a large fleet, and uses about 10, so a poll visits only the *active* ones:
/// those with a connection or with unsent messages.
class PeerTable {
 public:
  explicit PeerTable(const TransferContext& context) : context_(context) {}

  /// Returns the node's peer, which is created if necessary and lives as long as the table.
  Peer& add_peer(MemberIndex node) { return peers_.try_emplace(node, context_, node, active_peers_).first->second; }
  Peer* find_peer(MemberIndex node) {
    const auto entry = peers_.find(node);
    return entry == peers_.end() ? nullptr : &entry->second;
  }
  /// Sorted by node. A peer joins the list when it is given a message.
  const std::vector<Peer*>& get_active_peers() const { return active_peers_; }
  /// Call once all messages are sent.
  void remove_inactive_peers() {
    std::erase_if(active_peers_, [](const Peer* peer) { return !peer->has_connection(); });
  }

 private:
  const TransferContext& context_;
  std::vector<Peer*> active_peers_;
  std::map<MemberIndex, Peer> peers_;
};

}  // namespace treecast
