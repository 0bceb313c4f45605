#pragma once

#include <memory>
#include <string_view>

#include "base/time.h"

namespace treecast {

/// Writes to stderr on its own thread, because a write to a file on a hung file system blocks despite poll() and
/// O_NONBLOCK. Thread-safe.
class StderrWriter {
 public:
  StderrWriter();
  StderrWriter(const StderrWriter&) = delete;
  StderrWriter& operator=(const StderrWriter&) = delete;
  /// Waits a bounded time for the queued text.
  ~StderrWriter();

  /// If the queue is full or stderr is blocked for a second, drops `text`, which then counts as `line_count` lines.
  void enqueue_text(std::string_view text, uint64_t line_count);
  /// Returns the number of lines that were dropped since the previous call.
  uint64_t take_dropped_count();
  void wait_until_written(Duration timeout);

 private:
  struct State;

  std::shared_ptr<State> state_;  ///< Shared with the thread, which may never return from a write.
};

}  // namespace treecast
