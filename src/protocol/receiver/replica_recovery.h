#pragma once

#include "protocol/log_store.h"
#include "protocol/timing.h"

namespace treecast {

/// The state of one transfer that outlives the reopening of its replica. See journal/write-back-errors.md.
class ReplicaRecovery {
 public:
  /// Records a failure, and returns the delay of the retry. It doubles with each failure at no higher durable_end.
  Duration record_failure(const ReplicaStatus& status) {
    retry_delay_ = std::clamp(status.durable_end > failed_end_ ? 0s : 2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
    failed_end_ = std::max(failed_end_, status.durable_end);
    return retry_delay_;
  }

  /// Call with the last status of a replica that is reopened.
  void record_reopening(const ReplicaStatus& status) {
    if (is_previous_size_valid(status)) return;
    previous_end_ = status.durable_end;
    previous_fingerprint_ = status.change_fingerprint;
    previous_content_size_ = status.durable_content_size;
  }

  /// Call at every poll, so that bytes which are fetched again do not count before their sync.
  void update(const ReplicaStatus& status) {
    if (!is_previous_size_valid(status)) previous_end_ = 0;
    if (!previous_fingerprint_) previous_fingerprint_ = status.change_fingerprint;
  }

  /// The offset that users see. A reopened replica's own starts from zero, although the bytes are still durable.
  /// Not for claims, which need re-verified bytes.
  uint64_t get_durable_content_size(const ReplicaStatus& status) const {
    return is_previous_size_valid(status) ? previous_content_size_ : status.durable_content_size;
  }

 private:
  static constexpr Duration kMinRetryDelay = 1s;
  static constexpr Duration kMaxRetryDelay = 30s;

  /// True until re-verification passes previous_end_, finds damage below it, or fails and so may have missed damage.
  bool is_previous_size_valid(const ReplicaStatus& status) const {
    // On a full disk, no retry gets as far as re-verification.
    if (status.change_fingerprint && previous_fingerprint_ && status.change_fingerprint != previous_fingerprint_)
      return false;
    return status.durable_end < previous_end_ && status.stored_end.value_or(kMaxOffset) >= previous_end_ &&
           (!status.is_open || (!status.failure && status.consumed_end >= previous_end_));
  }

  Duration retry_delay_ = 0s;
  Offset failed_end_ = 0;    ///< The highest durable_end at a failure.
  Offset previous_end_ = 0;  ///< An earlier replica's durable_end.
  uint64_t previous_content_size_ = 0;
  std::optional<uint64_t> previous_fingerprint_;
};

}  // namespace treecast
