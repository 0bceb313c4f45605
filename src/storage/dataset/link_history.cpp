#include "storage/dataset/link_history.h"

namespace treecast {
namespace {

Range compute_hull(std::initializer_list<Range> ranges) {
  Range hull;
  for (const Range range : ranges) {
    if (!range.empty())
      hull = hull.empty() ? range : Range{std::min(hull.begin, range.begin), std::max(hull.end, range.end)};
  }
  return hull;
}

}  // namespace

LinkVerdict LinkHistory::compare_times(uint64_t snapshot_time_ns, uint64_t change_time_ns, bool is_linking) const {
  const bool is_confirmed = times.contains(change_time_ns);
  if (!is_confirmed && !announced_times.contains(change_time_ns)) return LinkVerdict::kChanged;
  if (times.contains(snapshot_time_ns) || earlier_times.contains(snapshot_time_ns) ||
      (!is_confirmed && announced_times.contains(snapshot_time_ns))) {
    return is_confirmed || is_linking ? LinkVerdict::kUnchanged : LinkVerdict::kUnconfirmed;
  }
  return unconfirmed_times.contains(snapshot_time_ns) ? LinkVerdict::kUnconfirmed : LinkVerdict::kChanged;
}

LinkHistory LinkHistory::continue_from(uint64_t change_time_ns) const {
  const Range present = Range::from_value(change_time_ns);
  if (times.contains(change_time_ns)) return {inode, {times.begin, present.end}, earlier_times, unconfirmed_times};
  // After any other change a new history begins, which leaves the earlier snapshots invalid.
  if (!announced_times.contains(change_time_ns)) return {inode, present};
  return {inode,
          present,
          {},
          compute_hull({times, earlier_times, unconfirmed_times, {announced_times.begin, present.end}})};
}

void LinkHistory::append_time(uint64_t change_time_ns) {
  if (change_time_ns + 1 < times.end) {
    earlier_times = compute_hull({earlier_times, times});
    times.begin = change_time_ns;
  }
  times.end = change_time_ns + 1;
}

}  // namespace treecast
