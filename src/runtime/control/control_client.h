#pragma once

#include <sys/time.h>

#include <filesystem>

#include "runtime/json_codec.h"

namespace treecast {

/// Sends `request` to the ControlServer in `directory` and returns its reply. Returns nullopt if no server runs there,
/// and, with a logged warning, if it is silent for `timeout`. Throws Error if access is denied.
std::optional<std::string> query_control_socket(const std::filesystem::path& directory, const ControlRequest& request,
                                                timeval timeout = {.tv_sec = 2});

/// True if a process listens on the control socket in `directory`, even one that does not answer.
bool is_control_socket_open(const std::filesystem::path& directory);

}  // namespace treecast
