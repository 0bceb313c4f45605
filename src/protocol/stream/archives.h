#pragma once

#include "protocol/transfer_context.h"

namespace treecast {

inline bool is_archive(const TransferContext& context, MemberIndex node) {
  return node != kSenderIndex && context.topology->roster.members[node].role == MemberRole::kArchive;
}

/// True if the sender and the ordinary members may have trimmed the stream's byte at `offset`.
inline bool is_released(const TransferContext& context, Offset offset) {
  return context.get_announcement().phase == TransferPhase::kConcluded || offset < context.sender.release_offset;
}

/// The archives other than this member, nearest first. The order of equally near ones depends on the member, so that
/// they share the load.
std::vector<MemberIndex> list_archives(const TransferContext& context);

}  // namespace treecast
