#include "runtime/sender/stored_roster.h"

#include <fmt/format.h>

#include <set>

#include "topology/roster_change.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// A new stream needs no majority, so it waits only this long for the members' roster.
constexpr Duration kStreamReadTimeout = 2s;

bool has_stored_member(const StoredSenderRecord& stored, const std::function<bool(const Member&)>& predicate) {
  return std::ranges::any_of(stored.encoded_rosters, [&](const Bytes& bytes) {
    return std::ranges::any_of(decode_roster(bytes).value_or(Roster{}).members, predicate);
  });
}

/// True if a roster of `stored` has a member of `roster`, with the same name and address.
bool shares_member(const StoredSenderRecord& stored, const Roster& roster) {
  return has_stored_member(stored, [&](const Member& member) {
    const std::optional<MemberIndex> index = roster.find_member(member.name);
    return index && member.has_address() && roster.members[*index].address == member.address;
  });
}

/// A generation is a start time in microseconds, so it identifies a run. Signing an entry again adds 1.
bool shares_run(const DesiredState& left, const DesiredState& right) {
  const auto list_generations = [](const DesiredState& state) {
    std::set<uint64_t> generations;
    for (const auto& entry : state.announcements) generations.insert(entry.value.generation);
    for (const auto& entry : state.labels) generations.insert(entry.value.generation);
    for (const auto& entry : state.decisions) {
      if (entry.value.kind != DecisionKind::kProposedRoster) generations.insert(entry.value.generation);
    }
    return generations;
  };
  const std::set<uint64_t> known = list_generations(right);
  return std::ranges::any_of(list_generations(left), [&](uint64_t generation) {
    return known.contains(generation - 1) || known.contains(generation) || known.contains(generation + 1);
  });
}

TimePoint compute_read_deadline(const SendConfiguration& configuration) {
  const SenderPolicy& policy = configuration.policy;
  const Duration timeout = std::max(policy.eject_after, 2 * RosterQuorum::kAbsentVoterTimeout);
  return configuration.start_time + std::min(timeout, policy.deadline.value_or(timeout));
}

/// True if a member holds an entry from a run that `stored` knows. An empty fleet proves nothing: it would get
/// the record, and then pass for the other one.
bool confirm_fleet(const StoredSenderRecord& stored, const SendConfiguration& configuration, QuorumRunner& runner) {
  bool is_related = false;
  const auto is_done = [&](TimePoint now) {
    const RosterQuorum& quorum = runner.get_quorum();
    for (const Vote& vote : quorum.get_votes()) {
      const DesiredState* record = quorum.get_record().find_merged_record(vote.state);
      is_related = is_related || (record != nullptr && shares_run(*record, stored.state));
    }
    return is_related || quorum.has_read_majority(now);
  };
  if (!runner.run_quorum({{stored.state.kind, stored.state.name}}, QuorumRunner::Mode::kRead,
                         compute_read_deadline(configuration), is_done)) {
    throw Error(
        "nothing was changed: every member has another name or address than in --state-dir, and no majority has "
        "answered to show that it is the same fleet");
  }
  return is_related;
}

void check_same_fleet(const StoredSenderRecord& stored, const SendConfiguration& configuration, QuorumRunner& runner) {
  const Roster& roster = configuration.whole_topology->roster;
  if (stored.state.kind != TransferKind::kDataset || stored.encoded_rosters.empty() || shares_member(stored, roster))
    return;
  const bool is_key_known = stored.key == derive_receiver_key(configuration.key).public_key ||
                            std::ranges::count(configuration.earlier_keys, stored.key) > 0;
  std::set<Address> addresses;
  for (const Member& member : roster.members) addresses.insert(member.address);
  const auto has_name_or_address = [&](const Member& member) {
    return roster.find_member(member.name) || (member.has_address() && addresses.contains(member.address));
  };
  // A renumbered or renamed fleet has the same roster as another fleet with the same names or addresses.
  if (is_key_known && has_stored_member(stored, has_name_or_address) && confirm_fleet(stored, configuration, runner))
    return;
  throw UsageError(fmt::format(
      "--state-dir {:?} has the decisions about dataset {:?} of a fleet that shares no member with --roster; use a "
      "separate --state-dir for each fleet",
      configuration.state_directory.string(), stored.state.name));
}

/// Returns the members' record and its rosters. Waits only briefly for a majority, because a `reload` may be needed
/// to reach one.
StoredSenderRecord read_member_rosters(const DesiredState& state, const SendConfiguration& configuration,
                                       QuorumRunner& runner) {
  ConditionTimer answer_timer;
  const auto is_done = [&](TimePoint now) {
    const RosterQuorum& quorum = runner.get_quorum();
    const auto is_known = [&](const auto& roster) { return quorum.get_record().find_roster(roster).has_value(); };
    return answer_timer.update(!quorum.get_answered_voters().empty(), now) >= RosterQuorum::kAbsentVoterTimeout ||
           (quorum.is_majority(quorum.get_answered_voters()) &&
            std::ranges::all_of(quorum.get_state().list_voting_rosters(), is_known));
  };
  runner.run_quorum({{state.kind, state.name}}, QuorumRunner::Mode::kRead,
                    state.kind == TransferKind::kStream ? TimePoint::clock::now() + kStreamReadTimeout
                                                        : compute_read_deadline(configuration),
                    is_done);
  return runner.get_quorum().get_record().build_stored_record();
}

}  // namespace

bool has_all_addresses(const SendConfiguration& configuration) {
  return std::ranges::all_of(configuration.whole_topology->roster.members, &Member::has_address);
}

bool apply_stored_addresses(const StoredSenderRecord& stored, const SenderOptions& options,
                            SendConfiguration& configuration) {
  const std::vector<RosterRow> previous_rows = configuration.whole_topology->roster.list_rows();
  std::vector<RosterRow> rows = previous_rows;
  for (const Bytes& encoded_roster : stored.encoded_rosters) {
    if (const std::optional<Roster> previous = decode_roster(encoded_roster)) keep_addresses(*previous, rows);
  }
  if (std::ranges::equal(rows, previous_rows, {}, &RosterRow::address, &RosterRow::address)) return false;
  apply_roster(options, build_roster(std::move(rows)), configuration);
  return true;
}

std::shared_ptr<const Topology> apply_stored_rosters(const StoredSenderRecord& stored, const SenderOptions& options,
                                                     SendConfiguration& configuration, QuorumRunner& runner) {
  check_same_fleet(stored, configuration, runner);
  if (!has_all_addresses(configuration)) apply_stored_addresses(stored, options, configuration);
  if (!has_all_addresses(configuration))
    apply_stored_addresses(read_member_rosters(stored.state, configuration, runner), options, configuration);
  return configuration.whole_topology;
}

}  // namespace treecast
