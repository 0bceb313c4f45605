#include "wire/summary.h"

namespace treecast {

std::string_view to_string(RateLimitCause cause) {
  constexpr std::array kNames{"probing",       "queueing",     "loss",          "storage",
                              "upstream",      "max_rate",     "min_rate",      "source",
                              "buffer_full",   "no_feedback",  "spool_window",  "majority",
                              "local_network", "spool_unread", "max_site_rate", "unknown"};
  static_assert(kNames.size() == static_cast<size_t>(RateLimitCause::kMaxValue) + 1);
  return kNames.at(static_cast<size_t>(cause));
}

std::string_view to_string(Condition condition) {
  constexpr std::array kNames{"no_group_data",    "lagging",      "small_packets", "duplicate_name",
                              "awaiting_release", "spool_unread", "unknown"};
  static_assert(kNames.size() == static_cast<size_t>(Condition::kMaxValue) + 1);
  return kNames.at(static_cast<size_t>(condition));
}

std::string abbreviate_detail(std::string detail) {
  constexpr size_t kPrefixSize = 40;
  constexpr std::string_view kEllipsis = "...";
  if (detail.size() > kMaxDetailSize)
    detail.replace(kPrefixSize, detail.size() - kMaxDetailSize + kEllipsis.size(), kEllipsis);
  return detail;
}

}  // namespace treecast
