#pragma once

#include "protocol/follow/follower_node.h"
#include "runtime/node/node_runtime.h"
#include "storage/common/job_scope.h"
#include "treecast/receiver.h"

namespace treecast {

/// Throws UsageError for follower options that are invalid, or that contradict the others.
void check_follower_options(const ReceiverOptions& options);

/// What a FollowerNode needs of the host: resolved addresses, and files for the members that it has learned of.
class FollowerSetup final : private MemberListStore {
 public:
  /// Throws UsageError if an address does not resolve, or no key is valid for a followed name.
  FollowerSetup(const ReceiverOptions& options, NodeRuntime& runtime, std::vector<Service> services);

  /// The node must not outlive this object.
  std::unique_ptr<FollowerNode> create_node(ReplicaStore& replicas, StateStore& states);
  /// Takes effect with the node's stop_untrusted_transfers().
  void replace_services(std::vector<Service> services) { upstream_options_.services = std::move(services); }

 private:
  std::vector<Address> load_members(const std::string& slot_name) override;
  void save_members(const std::string& slot_name, const std::vector<Address>& members) override;
  std::optional<Address> find_peer_address(const Address& member) const;

  NodeRuntime& runtime_;
  const std::filesystem::path directory_;
  std::vector<std::pair<TransferKind, std::string>> names_;
  UpstreamOptions upstream_options_;
  JobScope jobs_{[](const std::exception_ptr&) {}};  ///< A list that is not saved is learned again.
};

}  // namespace treecast
