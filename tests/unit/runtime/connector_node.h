#pragma once

#include <cstdlib>

#include "runtime/node/node_runtime.h"

namespace treecast {

inline ReceiverKey generate_receiver_key() { return derive_receiver_key(generate_sender_key()); }

class ConnectorNode final : private PacketSink {
 public:
  explicit ConnectorNode(const std::vector<ReceiverKey>& keys, const char* transport = "datagram",
                         const Address& address = Address::from_ipv4(0x7f000001, 0)) {
    setenv("TREECAST_DISABLE_TCP", std::string_view(transport) == "tcp" ? "0" : "1", 1);
    runtime = std::make_unique<NodeRuntime>(EndpointOptions{address}, keys, static_cast<PacketSink&>(*this));
    unsetenv("TREECAST_DISABLE_TCP");
  }

  Connector& get_connector() const { return *runtime->get_environment().connector; }
  /// Reads the socket once, and sends what is due.
  void run_turn() const {
    runtime->run_until(StopEvent(), [is_first = true](TimePoint now) mutable {
      return std::exchange(is_first, false) ? std::optional(now) : std::nullopt;
    });
  }

  std::unique_ptr<NodeRuntime> runtime;
};

inline bool run_until(std::initializer_list<const ConnectorNode*> nodes, const std::function<bool()>& condition) {
  for (const TimePoint deadline = TimePoint::clock::now() + 60s; TimePoint::clock::now() < deadline;) {
    if (condition()) return true;
    for (const ConnectorNode* node : nodes) node->run_turn();
  }
  return false;
}

}  // namespace treecast
