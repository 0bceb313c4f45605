#pragma once

#include <functional>
#include <string>

#include "crypto/identity.h"
#include "protocol/connection/connection.h"
#include "protocol/counters.h"
#include "protocol/objects/object_router.h"
#include "protocol/transport.h"

namespace treecast {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning };

enum class CpuScope : uint8_t { kNetworkThread, kAllThreads };

/// What the runtime or the simulator supplies to one node. Outlives the node.
struct Environment {
  Transport& transport;
  /// Returns 64 random bits, which must not repeat after a restart. The runtime's are cryptographically secure.
  std::function<uint64_t()> generate_random;
  /// `text` may contain names and details from other hosts, unescaped.
  std::function<void(LogLevel level, const std::string& text)> write_log;
  ProtocolCounters counters;
  ObjectRouter object_router;
  std::optional<uint64_t> cookie_secret;       ///< See ObjectCookie.
  std::optional<std::string> network_failure;  ///< Set while this host's own link or address is unusable.
  Duration input_delay{};  ///< How long the packet that is being handled, or was handled last, waited in its socket.
  Connector* connector = nullptr;  ///< Opens the connections that carry the unicast data.
  /// A receiver's host key, if it has one, or the sender's key, which its RosterQuorum installs.
  std::shared_ptr<const Identity> identity;
  /// The latest poll after which requested bytes waited for a member's connection. Followers are served after those.
  TimePoint member_backlog_time = kInfinitePast;
  std::optional<Digest> object_secret;  ///< The keys of ObjectCookie::key_box are derived from it.
  /// Returns the recent share of the time in which the threads could have used more CPU time. Empty in the simulator.
  std::function<double(CpuScope scope, TimePoint now)> measure_cpu_load;

  std::array<uint8_t, 32> generate_secret() const {
    std::array<uint8_t, 32> secret{};
    for (size_t index = 0; index < secret.size(); index += sizeof(uint64_t))
      store_little_endian(generate_random(), &secret[index]);
    return secret;
  }
};

}  // namespace treecast
