#pragma once

#include "protocol/log_store.h"
#include "wire/summary.h"

namespace treecast {

enum class TransferState : uint8_t { kReceiving, kComplete, kEjected, kLostContact, kFailed };

/// The name used in status output, such as "lost_contact".
std::string_view to_string(TransferState state);

/// The state of one transfer at a receiver.
struct TransferSnapshot {
  Announcement announcement;
  TransferState state = TransferState::kReceiving;
  std::optional<EjectionReason> ejection_reason;  ///< Remains set if an ejected member completes later.
  std::string detail;                             ///< Explains kEjected and kFailed.
  ReplicaStatus replica;
  std::shared_ptr<const Topology> topology;  ///< Null until the receiver has found its name in the roster.
  std::vector<MemberIndex> parents;   ///< Distinct, over all stripes; may hold kSenderIndex. Empty without a topology.
  std::vector<MemberIndex> children;  ///< Distinct, over all stripes.
  uint32_t relayed_stripe_count = 0;
  Rate receive_rate;
  RateLimitCause cause = RateLimitCause::kProbing;
  bool is_lagging = false;
  /// These are for streams. See StreamProgress.
  StreamState stream;
  std::optional<Duration> statement_age;
  Duration lag{};
  Range gap;
};

/// Sets the fields up to `replica`, and `lag`. `silence` is the time since the last sign of the sender or a parent.
TransferSnapshot build_transfer_snapshot(const Announcement& announcement, const ReplicaStatus& replica,
                                         const std::optional<Notice>& notice, Duration silence);

}  // namespace treecast
