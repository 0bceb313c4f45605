#pragma once

#include "protocol/log_store.h"

namespace treecast {

/// A member's answer about its stream with this announcement.
inline ExtentReply build_extent_reply(const ExtentQuery& query, const Signed<Announcement>& announcement,
                                      const Replica& replica, bool can_serve) {
  const ReplicaStatus& status = replica.get_status();
  ExtentReply reply{query.token};
  if (!query.stream_name.empty()) reply.announcement = announcement;
  // A copy on an abandoned branch is known to hold nothing of use.
  reply.has_failed = status.failure && status.failure->reason != EjectionReason::kVersionConflict;
  if (reply.has_failed || (!status.is_open && !status.failure)) return reply;

  LogExtent extent = status.is_open ? replica.get_extent(query.entry_margin) : LogExtent{};
  const Offset intact_end = replica.get_received().get_contiguous_end(0);
  extent.is_damaged = !can_serve || status.failure || intact_end < extent.retained.end;
  // As a parent, the member serves nothing beyond a damaged range.
  if (query.stream_name.empty()) extent.retained.end = std::min(extent.retained.end, intact_end);
  if (!query.fence || status.failure || intact_end < extent.retained.end || status.durable_end >= extent.retained.end)
    reply.extent = extent;
  return reply;
}

}  // namespace treecast
