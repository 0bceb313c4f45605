#include "protocol/sender/dropped_fleet_version.h"

#include "protocol/sender/revoked_contents.h"

namespace treecast {
namespace {

bool has_marked_binding(const DesiredState& state, const std::string& label) {
  return std::ranges::any_of(state.labels, [&](const LabelEntry& entry) {
    return entry.label == label && entry.value.precedes_canaries && entry.value.generation > state.get_min_generation();
  });
}

/// True if an entry shows that `label` began as a canary. Requires that `state` has an announcement.
bool is_canary_label(const DesiredState& state, const std::string& label) {
  const auto is_committed_run = [&](const auto& entry) {
    return entry.value.transfer.version == label && entry.value.is_label_committed();
  };
  const auto is_later_binding = [&](const LabelEntry& entry) {
    return entry.label == label && entry.value.generation > state.announcements.back().value.generation;
  };
  return std::ranges::any_of(state.announcements, is_committed_run) ||
         std::ranges::any_of(state.cancellations, is_committed_run) ||
         std::ranges::any_of(state.labels, is_later_binding);
}

/// True after a rollback to a version of an earlier key. Release 0.4.0 did not mark the binding of such a rollback.
bool has_rollback_across_rotation(const DesiredState& state, const std::string& label) {
  const auto is_rollback = [&](const auto& entry) {
    return entry.value.transfer.version == label && entry.value.log_key;
  };
  return std::ranges::any_of(state.announcements, is_rollback) || std::ranges::any_of(state.cancellations, is_rollback);
}

/// True if a member reports contents whose binding the current key has not signed. Nullopt matches any `checksum`.
bool has_vote_of_earlier_key(const RosterQuorum& quorum, const std::optional<Digest>& checksum) {
  const Verifier verifier({quorum.get_record().get_trusted_keys().front()});
  return std::ranges::any_of(quorum.get_votes(), [&](const Vote& vote) {
    return vote.checksum && (!checksum || vote.checksum == checksum) &&
           !(vote.binding && vote.binding->verify(verifier));
  });
}

/// Returns the record. If another rotation has removed its canaries, adds those that the sender still knows.
DesiredState build_state_with_canaries(const RosterQuorum& quorum) {
  DesiredState state = quorum.get_state();
  if (state.announcements.empty() && !state.find_retirement())
    state.announcements = quorum.get_record().build_stored_record().earlier_announcements;
  return state;
}

}  // namespace

bool may_be_dropped_fleet_version(const RosterQuorum& quorum, const std::string& label) {
  if (!find_fleet_label(quorum).empty()) return false;
  const DesiredState state = build_state_with_canaries(quorum);
  if (state.announcements.empty()) return !state.find_retirement() && is_label_of_earlier_key(quorum, label);
  return has_marked_binding(state, label) || has_rollback_across_rotation(state, label) ||
         !is_canary_label(state, label);
}

bool is_label_of_earlier_key(const RosterQuorum& quorum, const std::string& label) {
  const DesiredState state = build_state_with_canaries(quorum);
  return has_marked_binding(state, label) || has_rollback_across_rotation(state, label) ||
         has_vote_of_earlier_key(quorum, std::nullopt);
}

bool should_mark_binding(const RosterQuorum& quorum, const Announcement& run, const Digest& checksum) {
  if (run.binding) return run.binding->value.precedes_canaries;
  if (!may_be_dropped_fleet_version(quorum, run.transfer.version)) return false;
  // The dropped version was committed with an earlier key.
  return has_marked_binding(quorum.get_state(), run.transfer.version) || run.log_key ||
         has_vote_of_earlier_key(quorum, checksum);
}

}  // namespace treecast
