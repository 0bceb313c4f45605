#pragma once

#include <functional>
#include <string>

#include "protocol/counters.h"
#include "protocol/objects/object_router.h"
#include "protocol/transport.h"

namespace treecast {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning };

/// What the runtime or the simulator supplies to one node. Outlives the node.
struct Environment {
  Transport& transport;
  /// Returns 64 random bits, which must not repeat after a restart.
  std::function<uint64_t()> generate_random;
  /// `text` may contain names and details from other hosts, unescaped.
  std::function<void(LogLevel level, const std::string& text)> write_log;
  ProtocolCounters counters;
  ObjectRouter object_router;
  std::optional<uint64_t> cookie_secret;       ///< See ObjectCookie.
  std::optional<std::string> network_failure;  ///< Set while this host's own link or address is unusable.
  Duration input_delay{};  ///< How long the packet that is being handled, or was handled last, waited in its socket.
};

}  // namespace treecast
