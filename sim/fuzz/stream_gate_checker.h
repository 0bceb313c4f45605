#pragma once

#include <map>

#include "sim/fuzz/machine.h"
#include "wire/announcement.h"

namespace treecast::sim {

/// Checks the bytes for which the job gate of a stream would open.
class StreamGateChecker {
 public:
  /// A sender has released, or concluded the stream at, this content offset.
  void record_release(uint64_t offset) { released_offset_ = std::max(released_offset_, offset); }
  /// Demands that those bytes were released, follow no skip, and would survive a power loss. They must also be those
  /// of `content`, unless that is null. Throws Violation.
  void check_member(MemberIndex member, Machine& machine, const TransferIdentity& transfer, const Bytes* content);

 private:
  uint64_t released_offset_ = 0;
  /// The open offset, the power cuts and the content at each member's latest check.
  std::map<MemberIndex, std::tuple<uint64_t, uint64_t, const uint8_t*>> checked_states_;
};

}  // namespace treecast::sim
