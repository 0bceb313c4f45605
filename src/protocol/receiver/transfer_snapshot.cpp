#include "protocol/receiver/transfer_snapshot.h"

#include "protocol/timing.h"

namespace treecast {

std::string_view to_string(TransferState state) {
  constexpr std::array kNames{"receiving", "complete", "ejected", "lost_contact", "failed"};
  return kNames.at(static_cast<size_t>(state));
}

TransferSnapshot build_transfer_snapshot(const Announcement& announcement, const ReplicaStatus& replica,
                                         const std::optional<Notice>& notice, Duration silence) {
  const bool is_deselected = notice && notice->is_deselection;
  TransferSnapshot snapshot{.announcement = announcement,
                            .ejection_reason = notice && !is_deselected ? notice->reason : std::nullopt,
                            .replica = replica,
                            .lag = silence};
  const auto set_state = [&](TransferState state, std::string detail) {
    snapshot.state = state;
    snapshot.detail = std::move(detail);
  };
  if (replica.published_digest) {
    set_state(TransferState::kComplete, "");
  } else if (announcement.has_failed && silence > kContactTimeout && !replica.is_aborted(announcement.phase) &&
             !replica.failure) {
    set_state(TransferState::kFailed, "the sender has reported that the push failed");
  } else if (snapshot.ejection_reason &&
             !(announcement.transfer.kind == TransferKind::kDataset && replica.is_aborted(announcement.phase))) {
    set_state(TransferState::kEjected, notice->detail);
  } else if (is_deselected && notice->generation > announcement.generation && !replica.was_current) {
    set_state(TransferState::kFailed, notice->detail);
  } else if (replica.failure) {
    set_state(TransferState::kFailed, replica.failure->detail);
  } else if (replica.is_aborted(announcement.phase)) {
    set_state(TransferState::kFailed, "the sender cancelled the transfer");
  } else if (silence > kContactTimeout) {
    set_state(TransferState::kLostContact, "");
  }
  return snapshot;
}

}  // namespace treecast
