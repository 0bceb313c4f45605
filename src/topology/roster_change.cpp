#include "topology/roster_change.h"

#include <algorithm>
#include <set>

namespace treecast {
namespace {

/// Returns the position that the row's host had in the same rack, or kMaxMemberCount.
size_t find_previous_position(const Roster& previous, const RosterRow& row) {
  const std::optional<MemberIndex> index = previous.find_member(row.name);
  if (!index) return kMaxMemberCount;
  const Member& member = previous.members[*index];
  if (previous.site_names[member.site] != row.site || previous.rack_names[member.rack] != row.rack)
    return kMaxMemberCount;
  return member.host - std::ranges::lower_bound(previous.members, member.rack, {}, &Member::rack)->host;
}

void keep_positions(const Roster& previous, std::span<RosterRow> rack) {
  std::map<Address, size_t> host_positions;
  for (const RosterRow& row : rack) {
    size_t& position = host_positions.try_emplace({row.address.ip}, kMaxMemberCount).first->second;
    position = std::min(position, find_previous_position(previous, row));
  }
  std::vector<bool> is_taken(host_positions.size());
  std::vector<size_t*> unassigned_positions;
  for (auto& [host, position] : host_positions) {
    if (position < is_taken.size() && !is_taken[position]) {
      is_taken[position] = true;
    } else {
      unassigned_positions.push_back(&position);
    }
  }
  auto unassigned = unassigned_positions.begin();
  for (size_t position = 0; position < is_taken.size(); ++position) {
    if (!is_taken[position]) **unassigned++ = position;
  }
  for (RosterRow& row : rack) row.position = host_positions.at({row.address.ip});
}

}  // namespace

RosterChange compare_rosters(const Roster& previous, const Roster& next) {
  RosterChange change{.removed_count = previous.members.size()};
  const std::vector<RosterRow> previous_rows = previous.list_rows();
  for (const RosterRow& row : next.list_rows()) {
    if (const std::optional<MemberIndex> member = previous.find_member(row.name)) {
      const RosterRow& previous_row = previous_rows[*member];
      --change.removed_count;
      change.rekeyed_count += row.public_key != previous_row.public_key;
      change.rerouted_count +=
          row.is_gateway != previous_row.is_gateway || row.upstream_site != previous_row.upstream_site;
      change.moved_count +=
          row.address != previous_row.address || row.site != previous_row.site || row.rack != previous_row.rack;
    } else {
      ++change.added_count;
    }
  }
  return change;
}

void keep_addresses(const Roster& previous, std::vector<RosterRow>& rows) {
  std::set<Address> used_addresses;
  for (const RosterRow& row : rows) used_addresses.insert(row.address);
  for (RosterRow& row : rows) {
    const std::optional<MemberIndex> member = row.address_error.empty() ? std::nullopt : previous.find_member(row.name);
    if (!member || used_addresses.contains(previous.members[*member].address)) continue;
    row.address = previous.members[*member].address;
    row.address_error.clear();
  }
}

Roster continue_roster(const Roster& previous, const Roster& next) {
  std::vector<RosterRow> rows = next.list_rows();
  keep_addresses(previous, rows);
  for (auto begin = rows.begin(), end = begin; begin != rows.end(); begin = end) {
    end = std::find_if(begin, rows.end(),
                       [&](const RosterRow& row) { return row.site != begin->site || row.rack != begin->rack; });
    keep_positions(previous, {begin, end});
  }
  return build_roster(std::move(rows));
}

}  // namespace treecast
