#pragma once

#include <algorithm>

#include "protocol/head/aggregation.h"
#include "protocol/log_store.h"

namespace treecast {

/// Finds a member, ejected or not, that has published other contents under a push's label.
class LabelConflictDetector {
 public:
  void record_summary(const Summary& summary, size_t member_count) {
    for (const LabelHolder& holder : summary.label_holders) {
      if (holder.member < member_count) merge_label_holders(holders_, std::array{holder});
    }
    const auto fault = std::ranges::find(summary.faults, EjectionReason::kVersionConflict, &Fault::reason);
    if (fault != summary.faults.end() && fault->member < member_count) conflicting_member_ = fault->member;
  }

  /// A member finds a difference only in bytes that it has received. The checksums show one before the end of the log
  /// is sent, however slow that member is.
  std::optional<MemberIndex> find_conflicting_member(const SourceStatus& source) const {
    for (const LabelHolder& holder : holders_) {
      if (source.final_digest && holder.checksum != *source.final_digest) return holder.member;
    }
    return conflicting_member_;
  }

 private:
  std::vector<LabelHolder> holders_;
  std::optional<MemberIndex> conflicting_member_;
};

}  // namespace treecast
