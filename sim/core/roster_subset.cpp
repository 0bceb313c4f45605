#include "sim/core/roster_subset.h"

#include "topology/member_selector.h"
#include "topology/roster_change.h"

namespace treecast::sim {

std::shared_ptr<const Topology> build_subset_topology(const Cluster& cluster, const RangeSet& omitted_nodes) {
  const Topology& whole = *cluster.get_topology();
  RangeSet nodes{{0, cluster.get_receiver_count()}};
  nodes.erase_all(omitted_nodes);
  if (nodes.empty()) return cluster.get_topology();
  const std::shared_ptr<const Topology> subset = restrict_topology(whole, nodes);
  return build_topology(continue_roster(whole.roster, subset->roster), subset->parameters);
}

NodeMap::NodeMap(const Cluster& cluster, const Topology& topology) : members_(cluster.get_receiver_count()) {
  for (const Member& member : topology.roster.members) {
    const NodeIndex node = cluster.get_topology()->roster.find_member(member.name).value();
    members_[node] = nodes_.size();
    nodes_.push_back(node);
  }
}

const MemberRecord& NodeMap::get_record(const SenderSession& session, NodeIndex node) const {
  static const MemberRecord kOmittedRecord{.notice = Notice{.reason = EjectionReason::kRemoved}};
  return members_[node] ? session.get_members()[*members_[node]] : kOmittedRecord;
}

}  // namespace treecast::sim
