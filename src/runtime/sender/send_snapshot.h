#pragma once

#include <functional>

#include "protocol/sender/sender_status.h"
#include "treecast/report.h"

namespace treecast {

struct TimelineRecord;

/// The state of a send, copied on the network thread so that another thread can convert it.
/// The offsets in `progress` and `members`, notices included, are content offsets.
struct SendSnapshot {
  TransferIdentity transfer;
  std::shared_ptr<const Topology> topology;
  TimePoint start_time;
  std::chrono::system_clock::time_point start_wall_time;
  TimePoint time;
  uint64_t content_size = 0;
  std::optional<Digest> checksum;
  std::optional<Verdict> verdict;
  SessionProgress progress;
  std::vector<MemberRecord> members;
  CounterValues counters;
  Rate sent_rate;
  std::optional<double> remaining_s;
  std::optional<StreamBuffer> buffer;
  std::string operation;
  ConditionHistory condition_history;
  std::shared_ptr<const TimelineRecord> timeline;  ///< May be null.

  /// Replaces each log offset with get_content_offset(offset).
  void convert_offsets(const std::function<uint64_t(Offset)>& get_content_offset);
  void remove_members(const RangeSet& removed);
  /// Requires a verdict.
  SendResult get_result() const;
};

/// Returns the status without SendStatus::members and SendStatus::timeline.
SendStatus summarize_send(const SendSnapshot& snapshot);
SendStatus build_send_status(const SendSnapshot& snapshot);
/// Requires a verdict. Leaves SendReport::files empty.
SendReport build_send_report(const SendSnapshot& snapshot);

}  // namespace treecast
