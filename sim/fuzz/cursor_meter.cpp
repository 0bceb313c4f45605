#include "sim/fuzz/cursor_meter.h"

#include <utility>

namespace treecast::sim {

void CursorMeter::add_sample(MemberIndex member, const std::vector<TransferSnapshot>& snapshots) {
  const std::map<TransferId, Range> previous_ranges = std::exchange(live_ranges_[member], {});
  for (const TransferSnapshot& snapshot : snapshots) {
    const TransferIdentity& transfer = snapshot.announcement.transfer;
    const std::optional<Range>& range = snapshot.replica.live_range;
    if (range) live_ranges_[member][transfer.id] = *range;
    CursorCounts& counts = counts_[transfer.kind];
    const auto previous = previous_ranges.find(transfer.id);
    if (previous == previous_ranges.end()) {
      counts.open_count += range ? 1 : 0;
    } else if (range) {
      counts.move_count += range->begin > previous->second.begin ? 1 : 0;
    } else if (!previous->second.empty() && snapshot.replica.consumed_end >= previous->second.end) {
      ++counts.merge_count;
    }
  }
}

}  // namespace treecast::sim
