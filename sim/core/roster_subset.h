#pragma once

#include "protocol/sender/sender_session.h"
#include "sim/core/cluster.h"

namespace treecast::sim {

/// The topology after a reload that omits `omitted_nodes`, or the whole cluster's if no receiver would remain.
std::shared_ptr<const Topology> build_subset_topology(const Cluster& cluster, const RangeSet& omitted_nodes);

/// Translates between a cluster's node indexes and the member indexes of one roster.
class NodeMap {
 public:
  NodeMap(const Cluster& cluster, const Topology& topology);

  NodeIndex get_node(MemberIndex member) const { return nodes_.at(member); }
  /// The record of a node outside the roster satisfies is_omitted().
  const MemberRecord& get_record(const SenderSession& session, NodeIndex node) const;

 private:
  std::vector<NodeIndex> nodes_;
  std::vector<std::optional<MemberIndex>> members_;
};

inline bool is_omitted(const MemberRecord& record) { return record.notice && record.notice->member_name.empty(); }

}  // namespace treecast::sim
