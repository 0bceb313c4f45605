#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

namespace treecast {

/// Appends lines to --events on a thread of its own, because a write to a full pipe or a hung file system blocks.
/// Repeats a failed write, and keeps the order of the lines. Thread-safe.
class EventWriter {
 public:
  /// The `path` "-" is stdout. Throws UsageError or Error if the file cannot be opened.
  explicit EventWriter(const std::filesystem::path& path);
  EventWriter(const EventWriter&) = delete;
  EventWriter& operator=(const EventWriter&) = delete;
  ~EventWriter();

  void enqueue_line(std::string line);
  /// Waits until all lines are written, a write fails again, or `is_stopped` has been true for a second. Logs the
  /// number of unwritten lines. Call once.
  void finish_writing(const std::function<bool()>& is_stopped);

 private:
  struct State;
  std::shared_ptr<State> state_;  ///< Shared with the thread, which may never return from a write.
};

}  // namespace treecast
