#pragma once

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
  bool is_terminal_;
  double next_line_time_s_;
};

}  // namespace treecast
