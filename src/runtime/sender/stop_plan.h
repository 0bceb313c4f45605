#pragma once

#include <map>

#include "runtime/sender/process_group.h"

namespace treecast {

/// Assigns each process of a producer one of three roles, so that the stop follows the flow of data.
struct StopPlan {
  /// These get SIGTERM. Parents precede their children.
  std::vector<GroupProcess> sources;
  /// These exit at the end of their input: filters, the commands that they run, and the loggers on stderr.
  std::set<pid_t> spared_ids;
  std::set<pid_t> filter_ids;  ///< The filters and their commands.
  /// The sources that read a pipe, so that SIGTERM may discard its content and their buffers.
  std::set<std::string> pipe_reader_names;
  /// The ancestors of filters, which could forward SIGTERM to them or start another command, each with the filters
  /// that must exit before it gets the signal. It does not wait for a filter that waits for its output.
  std::map<pid_t, std::set<pid_t>> wrappers;
  /// The shells and other parents that survive SIGTERM, and may run their next command after the stop has cut one
  /// short. They are also in `wrappers`, and wait for the sources that they run.
  std::set<pid_t> continuing_shell_ids;
  bool spares_filters = false;
  /// A filter's input is complete. It should finish before any process gets SIGTERM.
  bool has_closed_input = false;
};

/// `output_inode` is the pipe of the producer's stdout. Without `waits_for_closed_inputs`, a process whose input pipe
/// is closed is no filter.
StopPlan plan_stop(std::vector<GroupProcess> processes, ino_t output_inode, bool waits_for_closed_inputs);

}  // namespace treecast
