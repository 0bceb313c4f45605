#pragma once

#include <list>

#include "net/tcp/tcp_connection.h"

namespace treecast {

struct TcpConnectorOptions {
  Address listen_address;  ///< That of the node's UDP socket.
  /// Returns the keys that incoming connections may use.
  std::function<const std::vector<ClusterKey>&()> get_keys;
  /// Returns the key for an outgoing connection.
  std::function<ClusterKey(TransferId, const Address& peer)> select_key;
  TcpThreadOptions threads;
};

/// Connections over the kernel's TCP. Use it on the event loop's thread only.
class TcpConnector final : public Connector {
 public:
  /// A further connection replaces the oldest one that has not been authenticated yet.
  static constexpr size_t kMaxHandshakeCount = 256;
  static constexpr Duration kHandshakeTimeout = 20s;
  static constexpr Duration kListenRetryInterval = 1s;

  /// If the port is not available, outgoing connections still work, and flush() tries again.
  TcpConnector(EventLoop& loop, TcpConnectorOptions options);
  ~TcpConnector() override;

  std::unique_ptr<Connection> open_connection(const Address& address, const Service& service) override;
  std::unique_ptr<Listener> open_listener(const Service& service) override;

  /// Call it after each poll of the protocol. Sends the queued records, and closes the connections of removed keys.
  /// Returns the time by which it must be called again.
  TimePoint flush(TimePoint now);
  /// If `address` is new, listens there and closes all connections.
  void change_address(const Address& address);
  std::optional<Address> get_listen_address() const;
  const TcpConnectionPool& get_pool() const { return pool_; }
  /// Says why no connection can be accepted, while that is so.
  const std::optional<std::string>& get_listen_failure() const { return listen_failure_; }

 private:
  class ServiceListener;

  struct IncomingHandshake {
    TimePoint deadline;
    std::unique_ptr<TcpHandshake> handshake;
  };

  void start_listening(TimePoint now);
  void stop_listening();
  void accept_sockets();
  void start_handshake(std::unique_ptr<TcpSocket> socket);
  ServiceListener* find_listener(const HandshakePayload& request) const;

  EventLoop& loop_;
  TcpConnectorOptions options_;
  std::vector<ClusterKey> keys_;
  TcpConnectionPool pool_;
  std::unique_ptr<TcpSocket> listening_socket_;
  std::optional<std::string> listen_failure_;
  TimePoint listen_retry_time_ = kInfiniteFuture;
  std::list<IncomingHandshake> handshakes_;  ///< The oldest first.
  std::vector<ServiceListener*> listeners_;  ///< The oldest first.
};

}  // namespace treecast
