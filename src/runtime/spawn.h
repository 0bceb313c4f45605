#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

namespace treecast {

/// Starts `command`, searching PATH, with `variables` added to the environment and default signal handling.
/// `redirections` maps standard descriptors of the child to descriptors of this process. Throws Error, or UsageError if
/// a retry would fail too.
pid_t spawn_process(std::vector<std::string> command, const std::map<std::string, std::string>& variables,
                    const std::map<int, int>& redirections, bool starts_session = false);

}  // namespace treecast
