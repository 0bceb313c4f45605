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

}  // namespace

bool may_be_dropped_fleet_version(const RosterQuorum& quorum, const std::string& label) {
  const DesiredState& state = quorum.get_state();
  if (state.announcements.empty() || !find_fleet_label(quorum).empty()) return false;
  return has_marked_binding(state, label) || has_rollback_across_rotation(state, label) ||
         !is_canary_label(state, label);
}

bool should_mark_binding(const RosterQuorum& quorum, const Announcement& run, const Digest& checksum) {
  if (run.binding) return run.binding->value.precedes_canaries;
  if (!may_be_dropped_fleet_version(quorum, run.transfer.version)) return false;
  // The dropped version was committed with an earlier key.
  const Verifier verifier({quorum.get_record().get_trusted_keys().front()});
  const auto has_earlier_key = [&](const Vote& vote) {
    return vote.checksum == checksum && !(vote.binding && vote.binding->verify(verifier));
  };
  return has_marked_binding(quorum.get_state(), run.transfer.version) || run.log_key ||
         std::ranges::any_of(quorum.get_votes(), has_earlier_key);
}

}  // namespace treecast
