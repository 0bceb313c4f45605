#pragma once

#include <string>
#include <vector>

#include "runtime/log.h"
#include "runtime/node/interval_timer.h"

namespace treecast {

/// A recurring problem, which is logged once a minute and stays in the status for ten minutes.
class RecentWarning {
 public:
  void record(TimePoint now, std::string text) {
    text_ = std::move(text);
    expiry_time_ = now + 10min;
    if (log_timer_.restart_if_due(now)) write_log(LogSeverity::kWarning, text_);
  }

  void append_if_recent(TimePoint now, std::vector<std::string>& warnings) const {
    if (now <= expiry_time_) warnings.push_back(text_);
  }

 private:
  std::string text_;
  TimePoint expiry_time_ = kInfinitePast;
  IntervalTimer log_timer_{60s};
};

}  // namespace treecast
