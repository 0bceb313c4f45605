#pragma once

#include <fstream>
#include <map>
#include <optional>

#include "base/time.h"
#include "net/descriptor.h"
#include "runtime/sender/stop_plan.h"

namespace treecast {

/// Tells whether the output of a stopped pipeline's filters is a flush, or continues with another input as that of
/// `cat - FILE` does.
///
/// It holds a write end of each filter's input pipe, so the output stays that of an uninterrupted run when the sources
/// exit. It closes a pipe once the filter has consumed it. Later output is a flush if no filter, and no command that
/// it runs, reads a byte after the end of its input. Closing a pipe too early can only make that check fail.
///
/// The check needs the I/O counters of exited processes, so this process adopts the orphans while the monitor exists.
class FlushMonitor {
 public:
  /// Call it before the sources of `plan` get SIGTERM.
  FlushMonitor(const std::vector<GroupProcess>& processes, const StopPlan& plan);
  FlushMonitor(const FlushMonitor&) = delete;
  FlushMonitor& operator=(const FlushMonitor&) = delete;
  ~FlushMonitor();

  /// A wrapper must stay suspended until `processes` has lacked its filters in one call.
  void poll(const std::vector<GroupProcess>& processes, TimePoint now);
  /// False while no filter can have seen the end of its input.
  bool has_closed_input() const { return has_closed_input_; }
  /// True if the output since has_closed_input() became true is a flush.
  bool verify_flush();
  /// True if a filter may have taken the fragment of a record for a whole one. Call it after verify_flush().
  bool may_have_completed_record() const { return is_input_truncated_ && has_line_filter_flushed_; }
  /// True if it holds one of the pipes `inodes`.
  bool is_holding_pipe(const std::set<ino_t>& inodes) const;

 private:
  struct InputPipe {
    std::optional<Descriptor> write_end;  ///< Unset once it is closed.
    TimePoint empty_since = kInfiniteFuture;
  };
  struct ReadCounter {
    std::ifstream file;    ///< /proc/PID/io, which only root can open after the exit.
    bool is_root = false;  ///< Its parent was no filter, so no other counter will include it.
    std::optional<uint64_t> final_size;
    std::optional<uint64_t> written_size;  ///< Of a running filter that may complete a line, at the end of its input.
  };
  /// The running filters and their commands, each with the key of pipes_ that it or an ancestor reads, or 0.
  using Filters = std::map<const GroupProcess*, ino_t>;

  Filters list_filters(const std::vector<GroupProcess>& processes);
  void hold_pipe(const std::vector<GroupProcess>& processes, ino_t inode);
  bool poll_pipe(const std::vector<GroupProcess>& processes, const Filters& filters, ino_t inode, TimePoint now);
  void close_pipe(const std::vector<GroupProcess>& processes, ino_t inode);
  void open_counters(const Filters& filters);
  void record_expected_size(const Filters& filters, ino_t inode);
  void record_final_size(pid_t process_id, ReadCounter& counter);

  std::map<pid_t, bool> is_filter_by_id_;
  std::set<pid_t> source_ids_;
  /// They count as no writers, so what they write is read after the end of the input.
  std::set<pid_t> continuing_shell_ids_;
  std::set<pid_t> group_ids_;
  std::map<ino_t, InputPipe> pipes_;
  std::map<pid_t, ReadCounter> counters_;
  std::map<ino_t, uint64_t> expected_sizes_;  ///< What the filters of each pipe had read when their input ended.
  uint64_t tolerated_size_ = 0;
  bool has_closed_input_ = false;
  bool is_unverifiable_ = false;
  bool is_input_truncated_ = false;  ///< A terminated source's output may end inside a record.
  bool has_line_filter_flushed_ = false;
  int was_subreaper_ = 0;
};

}  // namespace treecast
