#pragma once

#include <algorithm>

#include "wire/announcement.h"

namespace treecast {

/// Limits the retired keys of an Announcement or a SpoolCheckpoint to the frames below `end`, and removes those that
/// have signed none. Then drops the oldest ones that do not fit an announcement.
void limit_retired_keys(auto& record, Offset end) {
  constexpr size_t kMaxRetiredKeyCount = 3;
  std::vector<RetiredKey> keys;
  for (RetiredKey key : record.retired_keys) {
    key.end_offset = std::min(key.end_offset, end);
    if (key.end_offset > (keys.empty() ? 0 : keys.back().end_offset)) keys.push_back(key);
  }
  for (; keys.size() > kMaxRetiredKeyCount; keys.erase(keys.begin())) record.dropped_key_end = keys.front().end_offset;
  record.retired_keys = std::move(keys);
}

}  // namespace treecast
