#include "runtime/sender/stored_roster.h"

#include <fmt/format.h>

#include "topology/roster_change.h"
#include "treecast/error.h"

namespace treecast {
namespace {

void check_same_fleet(const StoredSenderRecord& stored, const SendConfiguration& configuration) {
  if (stored.state.kind != TransferKind::kDataset || stored.encoded_rosters.empty()) return;
  const Roster& roster = configuration.whole_topology->roster;
  // Two fleets may use the same names, so under an unrelated key a member must also have kept its address.
  const bool is_key_known = stored.key == derive_receiver_key(configuration.key).public_key ||
                            std::ranges::count(configuration.earlier_keys, stored.key) > 0;
  const auto is_shared = [&](const Member& member) {
    const std::optional<MemberIndex> index = roster.find_member(member.name);
    return index && (is_key_known || roster.members[*index].address == member.address);
  };
  for (const Bytes& encoded_roster : stored.encoded_rosters) {
    const std::optional<Roster> previous = decode_roster(encoded_roster);
    if (previous && std::ranges::any_of(previous->members, is_shared)) return;
  }
  throw UsageError(fmt::format(
      "--state-dir {:?} has the decisions about dataset {:?} of a fleet that shares no member with --roster; use a "
      "separate --state-dir for each fleet",
      configuration.state_directory.string(), stored.state.name));
}

}  // namespace

std::shared_ptr<const Topology> apply_stored_rosters(const StoredSenderRecord& stored, const SenderOptions& options,
                                                     SendConfiguration& configuration) {
  check_same_fleet(stored, configuration);
  const Roster& roster = configuration.whole_topology->roster;
  if (std::ranges::all_of(roster.members, &Member::has_address)) return configuration.whole_topology;
  std::vector<RosterRow> rows = roster.list_rows();
  for (const Bytes& encoded_roster : stored.encoded_rosters) {
    if (const std::optional<Roster> previous = decode_roster(encoded_roster)) keep_addresses(*previous, rows);
  }
  apply_roster(options, build_roster(std::move(rows)), configuration);
  return configuration.whole_topology;
}

}  // namespace treecast
