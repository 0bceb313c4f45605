#pragma once

#include "net/endpoint.h"
#include "net/tcp/fallback_connector.h"
#include "net/tcp/tcp_connector.h"
#include "runtime/node/forwarding_endpoint.h"
#include "runtime/node/key_ring.h"

namespace treecast {

/// A node's TCP connections, at the address of its UDP socket. Peers that TCP cannot reach get datagram connections.
class TcpConnections {
 public:
  TcpConnections(EventLoop& loop, const Endpoint& endpoint, const ForwardingEndpoint& forwarding,
                 const KeyRing& key_ring, Connector& datagram_connector)
      : endpoint_(endpoint),
        tcp_(loop, {endpoint.get_socket().get_local_address(), std::bind_front(&KeyRing::get_cluster_keys, &key_ring),
                    std::bind_front(&KeyRing::select_cluster_key, &key_ring)}),
        connector_(tcp_, datagram_connector, [&endpoint, &forwarding](const Address& peer) -> std::optional<bool> {
          if (!forwarding.has_direct_path(peer)) return false;
          const std::optional<bool> is_carried = endpoint.is_unicast_carried();
          return is_carried.has_value() ? std::optional(!*is_carried) : std::nullopt;
        }) {}

  FallbackConnector& get_connector() { return connector_; }
  const TcpConnectionPool& get_pool() const { return tcp_.get_pool(); }
  /// Call it after each poll of the protocol, and before that of the datagram connector. Returns the next deadline.
  TimePoint poll(TimePoint now) {
    tcp_.change_address(endpoint_.get_socket().get_local_address());
    const TimePoint deadline = connector_.poll(now);
    return std::min(deadline, tcp_.flush(now));
  }
  std::optional<std::string> get_warning() const {
    const std::optional<std::string>& failure = tcp_.get_listen_failure();
    return failure ? std::optional(*failure + "; peers connect by UDP, which takes more CPU time") : std::nullopt;
  }

 private:
  const Endpoint& endpoint_;
  TcpConnector tcp_;
  FallbackConnector connector_;
};

}  // namespace treecast
