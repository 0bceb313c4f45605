#pragma once

#include "protocol/state/voter_list.h"

namespace treecast {

/// Returns up to kMaxSampleSize members that have addresses, at equal distances in `roster`.
inline std::vector<const Member*> select_even_sample(const Roster& roster) {
  std::vector<const Member*> sample;
  const size_t sample_size = std::min(kMaxSampleSize, roster.members.size());
  for (size_t index = 0; index < sample_size; ++index) {
    const Member& member = roster.members[index * roster.members.size() / sample_size];
    if (member.has_address()) sample.push_back(&member);
  }
  return sample;
}

}  // namespace treecast
