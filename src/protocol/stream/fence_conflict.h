#pragma once

#include "wire/announcement.h"

namespace treecast {

/// True if `offered` is a fence, and `held` belongs to another take-over of the same term. A member accepts one fence
/// per term, so that at most one take-over gets a majority, and the term in a consumer's transfer ID names one branch.
inline bool is_second_fence_of_term(const Announcement& offered, const Announcement& held) {
  return offered.is_fenced && offered.transfer == held.transfer && offered.generation != held.get_branch_generation() &&
         get_term_begin(offered.generation) == get_term_begin(held.get_branch_generation());
}

/// True if `offered` is a fence whose take-over has missed the cancellation `held`, and would revive the stream.
inline bool is_fence_of_cancelled_stream(const Announcement& offered, const Announcement& held) {
  return offered.is_fenced && offered.transfer == held.transfer && held.phase == TransferPhase::kCancelled &&
         offered.take_overs == held.take_overs;
}

}  // namespace treecast
