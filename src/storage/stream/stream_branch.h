#pragma once

#include "wire/announcement.h"

namespace treecast {

/// The fields of an Announcement that decide which stored frames are valid.
struct StreamBranch {
  std::vector<TakeOver> take_overs;
  std::vector<RetiredKey> retired_keys;
  Offset dropped_key_end = 0;
  bool is_fenced = false;
  EarlierStream earlier_stream;
  /// take_overs accounts for all terms up to this one, which excludes that of a fence. Unset without an announcement.
  std::optional<uint64_t> term;

  static StreamBranch from_announcement(const Announcement& announcement) {
    const uint64_t term = announcement.generation / kTermSize;
    return {announcement.take_overs, announcement.retired_keys,   announcement.dropped_key_end,
            announcement.is_fenced,  announcement.earlier_stream, announcement.is_fenced && term > 0 ? term - 1 : term};
  }
};

}  // namespace treecast
