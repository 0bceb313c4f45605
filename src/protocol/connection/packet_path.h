#pragma once

#include "protocol/connection/connection.h"
#include "protocol/connection/packet.h"
#include "protocol/transport.h"
#include "wire/capabilities.h"

namespace treecast {

/// The keys of one datagram connection, and its way to the peer. No call blocks or calls back.
class PacketPath {
 public:
  virtual ~PacketPath() = default;

  /// This end's part of the key exchange. An acceptor's is available after accept_hello().
  virtual Bytes get_hello() const = 0;
  /// Derives the keys. Returns false if `hello` is invalid.
  [[nodiscard]] virtual bool accept_hello(ByteView hello) = 0;
  /// Those that both ends have. Empty before accept_hello().
  virtual CapabilitySet get_capabilities() const = 0;
  /// See Connection::get_peer_member().
  virtual std::optional<MemberIndex> get_peer_member() const { return std::nullopt; }
  /// Sends a single packet, even while send_data() fails.
  virtual void send_control(const ConnectionPackets& packet) = 0;
  /// Returns false, having sent nothing, under back-pressure. The event loop polls again once that has ended.
  [[nodiscard]] virtual bool send_data(const ConnectionPackets& packets) = 0;
};

enum class ConnectionEnd : uint8_t { kInitiator, kAcceptor };

/// What the runtime or the simulator supplies to a DatagramConnector.
class PacketNetwork {
 public:
  virtual ~PacketNetwork() = default;

  /// `id` is in the header of the packets that arrive for this path.
  virtual std::unique_ptr<PacketPath> create_path(const Destination& peer, const Service& service, ConnectionEnd end,
                                                  ConnectionId id) = 0;
};

}  // namespace treecast
