#pragma once

#include <algorithm>

#include "protocol/log_store.h"
#include "wire/summary.h"

namespace treecast {

/// Finds a member, ejected or not, that has published other contents under a push's label.
class LabelConflictDetector {
 public:
  void record_summary(const Summary& summary, size_t member_count) {
    if (summary.label_holder && summary.label_holder->member < member_count) holder_ = summary.label_holder;
    const auto fault = std::ranges::find(summary.faults, EjectionReason::kVersionConflict, &Fault::reason);
    if (fault != summary.faults.end() && fault->member < member_count) conflicting_member_ = fault->member;
  }

  /// A member finds a difference only in bytes that it has received. The checksums show one before the end of the log
  /// is sent, however slow that member is.
  std::optional<MemberIndex> find_conflicting_member(const SourceStatus& source) const {
    if (holder_ && source.label_checksum && holder_->checksum != *source.label_checksum) return holder_->member;
    return conflicting_member_;
  }

 private:
  std::optional<LabelHolder> holder_;
  std::optional<MemberIndex> conflicting_member_;
};

}  // namespace treecast
