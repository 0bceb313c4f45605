#pragma once

#include <deque>

#include "treecast/status.h"

namespace treecast {

/// Shows a send's progress on stderr: one line that is redrawn on a terminal, and otherwise a new line at intervals
/// that grow from 2 s to a minute.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  /// Erases the line on a terminal.
  ~ProgressDisplay();

  void update(const SendStatus& status);

 private:
  struct Sample {
    double elapsed_s = 0;
    uint64_t sent_offset = 0;
  };

  /// Returns the content rate over the last few seconds, in bits per second.
  uint64_t measure_rate(const SendStatus& status);

  bool is_terminal_;
  std::deque<Sample> samples_;
  double next_line_time_s_;
};

}  // namespace treecast
