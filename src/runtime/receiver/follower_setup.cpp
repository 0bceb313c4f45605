#include "runtime/receiver/follower_setup.h"

#include <fmt/format.h>

#include "net/route.h"
#include "runtime/node/network_options.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"

namespace treecast {
namespace {

struct MemberListRecord {
  std::vector<Address> members;

  void visit_fields(auto& visit) { visit(members); }
};

}  // namespace

void check_follower_options(const ReceiverOptions& options) {
  const bool has_names = !options.followed_datasets.empty() || !options.followed_streams.empty();
  if (options.followed_addresses.empty()) {
    if (has_names)
      throw UsageError("--dataset and --stream need --follow; a member receives all that its rosters send");
    return;
  }
  if (!has_names) throw UsageError("--follow needs at least one --dataset or --stream");
  if (!options.identity_file.empty())
    throw UsageError("--follow excludes --identity, because a follower has no roster row; pass its key as --key");
  for (const std::string& name : options.followed_datasets) check_label("--dataset", name);
  for (const std::string& name : options.followed_streams) check_label("--stream", name);
}

FollowerSetup::FollowerSetup(const ReceiverOptions& options, NodeRuntime& runtime, std::vector<Service> services)
    : runtime_(runtime),
      directory_(options.data_directory / "followed"),
      upstream_options_{{}, std::move(services), std::bind_front(&FollowerSetup::find_peer_address, this)} {
  for (const std::string& text : options.followed_addresses) {
    const std::optional<Address> address = resolve_address_option("--follow", text);
    if (!address || address->port == 0 || is_wildcard_address(*address) || is_multicast_address(*address))
      throw UsageError(fmt::format("--follow {:?} is not the address of a member", text));
    if (std::ranges::count(upstream_options_.seeds, *address) == 0) upstream_options_.seeds.push_back(*address);
  }
  const auto add_name = [&](TransferKind kind, const std::string& name) {
    if (runtime.get_key_ring().get_verifier().with_name(name).list_accepted_keys().empty())
      throw UsageError(fmt::format("{} is outside the scope of every key in {}", name, options.key_file.string()));
    if (std::ranges::count(names_, std::pair(kind, name)) == 0) names_.emplace_back(kind, name);
  };
  for (const std::string& name : options.followed_datasets) add_name(TransferKind::kDataset, name);
  for (const std::string& name : options.followed_streams) add_name(TransferKind::kStream, name);
}

std::unique_ptr<FollowerNode> FollowerSetup::create_node(ReplicaStore& replicas, StateStore& states) {
  return std::make_unique<FollowerNode>(
      runtime_.get_environment(),
      FollowerNode::Inputs{names_, upstream_options_, runtime_.get_key_ring().get_verifier(), replicas, states, *this});
}

std::vector<Address> FollowerSetup::load_members(const std::string& slot_name) {
  return load_record_if_readable<MemberListRecord>(get_posix_file_system(), directory_ / slot_name)
      .value_or(MemberListRecord())
      .members;
}

void FollowerSetup::save_members(const std::string& slot_name, const std::vector<Address>& members) {
  const auto save = [path = directory_ / slot_name, record = MemberListRecord{members}] {
    create_directories(get_posix_file_system(), path.parent_path());
    save_record(get_posix_file_system(), path, record);
  };
  jobs_.submit(runtime_.get_workers().get_executors().background, save, [] {});
}

// Followers behind one NAT reach each other at their own addresses, and not at the one that the member sees.
std::optional<Address> FollowerSetup::find_peer_address(const Address& member) const {
  const Address& listen_address = runtime_.get_local_address();
  if (!is_wildcard_address(listen_address)) return listen_address;
  const std::optional<Route> route = find_route(member);
  return route ? std::optional(Address{route->local_address.ip, listen_address.port}) : std::nullopt;
}

}  // namespace treecast
