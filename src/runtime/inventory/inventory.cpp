#include "treecast/inventory.h"

#include "crypto/random.h"
#include "protocol/inventory/inventory_session.h"
#include "protocol/receiver/receiver_name.h"
#include "runtime/input_file.h"
#include "runtime/naming.h"
#include "runtime/node/neighbour_budget.h"
#include "runtime/node/node_runtime.h"
#include "runtime/roster_files.h"
#include "topology/site_boundary.h"

namespace treecast {
namespace {

Address select_wildcard_address(const Roster& roster) {
  const bool is_ipv4 = std::ranges::any_of(roster.members, &Address::is_ipv4, &Member::address);
  return is_ipv4 ? Address::from_ipv4(0, 0) : Address{};
}

/// Runs an InventorySession on the network.
class InventoryClient final : private PacketSink {
 public:
  InventoryClient(const Roster& roster, uint32_t own_site, const std::vector<ReceiverKey>& keys,
                  const std::string& name)
      : runtime_({select_wildcard_address(roster)}, keys, *this),
        session_({generate_random<uint64_t>(), name, roster.members.size(), keys.size(), find_neighbour_budget(roster),
                  [this, &roster](const InventoryMessage& request, size_t key_index) {
                    const Member& member = roster.members[request.member];
                    if (member.has_address()) runtime_.send_inventory_message(request, member.address, key_index);
                  }}) {
    runtime_.get_forwarding().add_roster(RosterView::from_command(roster, own_site));
  }

  const InventorySession& run_session(const std::stop_token& stop_token) {
    StopEvent stop_event;
    const std::stop_callback stop_callback(stop_token, [&] { stop_event.set(); });
    runtime_.run_until(stop_event, std::bind_front(&InventorySession::poll, &session_));
    return session_;
  }

 private:
  void handle_inventory_message(const InventoryMessage& message, const Address&, size_t key_index,
                                TimePoint now) override {
    session_.handle_message(message, key_index, now);
  }

  NodeRuntime runtime_;
  InventorySession session_;
};

DatasetInventory convert_dataset(const InventoryEntry& entry) {
  DatasetInventory dataset{.name = entry.name,
                           .transfer_version = entry.transfer_label,
                           .transfer_state = entry.transfer_state,
                           .transfer_generation = entry.transfer_generation,
                           .transfer_partial = entry.is_transfer_partial,
                           .fleet_version = entry.fleet_label,
                           .fleet_generation = entry.fleet_generation,
                           .predecessor_generation = entry.predecessor_generation,
                           .predecessor_partial = entry.is_predecessor_partial};
  for (const InventoryVersion& version : entry.versions) {
    dataset.versions.push_back({version.label, format_digest(version.checksum), version.is_gate_open});
    if (!version.is_current) continue;
    dataset.current = version.label;
    dataset.checksum = dataset.versions.back().checksum;
    dataset.gate_open = version.is_gate_open;
  }
  return dataset;
}

StreamInventory convert_stream(const InventoryEntry& entry, Duration max_lag) {
  const double lag_s = static_cast<double>(entry.lag_ms) / std::milli::den;
  return {.name = entry.name,
          .state = entry.transfer_state,
          .durable_offset = entry.durable_offset,
          .base = entry.base,
          .generation = entry.transfer_generation,
          .gap = entry.gap.empty() ? std::nullopt : std::optional(StreamGap{entry.gap.begin, entry.gap.end}),
          .lag_s = lag_s,
          .lag_bytes = Range{entry.durable_offset, entry.sender_offset}.size(),
          .lagging = lag_s > to_seconds(max_lag) || (lag_s > 0 && entry.durable_offset < entry.released_offset),
          .ended_bases = entry.ended_bases};
}

bool is_named_member(const Roster& roster, MemberIndex index, const Inventory& inventory) {
  if (const auto exact_match = roster.find_member(inventory.member_name)) return exact_match == index;
  return ReceiverName(inventory.member_name, inventory.is_host_name)
      .may_match(NameHash::compute(roster.members[index].name));
}

MemberInventory convert_result(const Roster& roster, MemberIndex index, const InventorySession::Result& result,
                               Duration max_lag) {
  const Member& member = roster.members[index];
  MemberInventory output{member.name, member.address.to_string(), roster.site_names[member.site],
                         roster.rack_names[member.rack]};
  output.software_version = result.software_version;
  const Inventory& inventory = result.inventory;
  if (!member.has_address()) {
    output.error = roster.address_errors.at(index);
  } else if (!inventory.error.empty()) {
    output.error = inventory.error;
  } else if (!is_named_member(roster, index, inventory)) {
    output.error = fmt::format("{} answers as \"{}\"", output.address, inventory.member_name);
  }
  output.reachable = !output.error;
  if (!output.reachable) return output;
  std::ranges::transform(inventory.datasets, std::back_inserter(output.datasets), convert_dataset);
  std::ranges::transform(inventory.retired_datasets, std::back_inserter(output.retired_datasets), convert_dataset);
  if (const auto& audit = inventory.audit)
    output.audit = {audit->state, audit->finished_at_s, audit->due_at_s, audit->damage_count};
  output.capabilities = inventory.capabilities;
  for (const InventoryKey& key : inventory.keys)
    output.keys.push_back({format_digest(key.public_key), key.scope_patterns});
  for (const InventoryEntry& stream : inventory.streams) output.streams.push_back(convert_stream(stream, max_lag));
  return output;
}

}  // namespace

FleetInventory query_inventory(const InventoryOptions& options) {
  const TimePoint start_time = TimePoint::clock::now();
  if (!options.name.empty()) check_label("name", options.name);
  if (options.max_lag <= 0s) throw UsageError("--max-lag must be above 0s");
  const std::vector<ReceiverKey> keys = parse_key_file(options.key_file, parse_keys_of_either_kind);
  const Roster roster = read_roster_files(options.roster_file, options.sites_file).roster;
  const uint32_t own_site =
      resolve_own_site(options.site, roster, find_roster_route(roster).value_or(Route{}).local_address);
  InventoryClient client(roster, own_site, keys, options.name);
  const InventorySession& session = client.run_session(options.stop_token);
  FleetInventory inventory{to_seconds(TimePoint::clock::now() - start_time)};
  const auto is_silent = [&](MemberIndex member) { return !session.get_result(member).software_version; };
  for (MemberIndex index = 0; index < roster.members.size(); ++index) {
    inventory.members.push_back(convert_result(roster, index, session.get_result(index), options.max_lag));
    if (!is_silent(index) || !roster.members[index].has_address()) continue;
    if (auto outage = describe_gateway_outage(roster, own_site, index, is_silent))
      inventory.members.back().error = outage;
  }
  return inventory;
}

std::string describe_stream(const StreamInventory& stream) {
  std::string text = stream.base ? stream.state + ", base " + *stream.base : stream.state;
  if (stream.gap) text += fmt::format(", gap from offset {} to {}", stream.gap->begin_offset, stream.gap->end_offset);
  return stream.lagging ? text + ", lagging" : text;
}

bool has_open_gate(const MemberInventory& member, const std::string& dataset, const std::string& version) {
  return find_open_checksum(member, dataset, version).has_value();
}

std::optional<std::string> find_open_checksum(const MemberInventory& member, const std::string& dataset,
                                              const std::string& version) {
  const auto entry = std::ranges::find(member.datasets, dataset, &DatasetInventory::name);
  if (entry == member.datasets.end()) return std::nullopt;
  const auto kept = std::ranges::find(entry->versions, version, &VersionInventory::version);
  return kept != entry->versions.end() && kept->gate_open ? std::optional(kept->checksum) : std::nullopt;
}

}  // namespace treecast
