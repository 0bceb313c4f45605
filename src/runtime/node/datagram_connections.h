#pragma once

#include <unordered_map>

#include "protocol/connection/datagram_connector.h"
#include "runtime/node/counter_table.h"
#include "runtime/node/forwarding_endpoint.h"
#include "runtime/node/key_ring.h"

namespace treecast {

/// Runs a DatagramConnector on an Endpoint. Payloads are sealed straight into the GSO batch, and opened straight into
/// their record.
class DatagramConnections final : private PacketNetwork {
 public:
  DatagramConnections(ForwardingEndpoint& endpoint, Transport& transport, const KeyRing& key_ring,
                      RuntimeCounters& counters);

  DatagramConnector& get_connector() { return connector_; }
  /// Returns false unless `datagram` has the header of a connection's packet.
  bool handle_datagram(MutableByteView datagram, TimePoint arrival_time, TimePoint now);
  /// Call it once in each turn of the event loop, after its polls. Returns true if data waits for the next turn.
  bool finish_turn();

 private:
  class Path;

  std::unique_ptr<PacketPath> create_path(const Destination& peer, const Service& service, ConnectionEnd end,
                                          ConnectionId id) override;

  ForwardingEndpoint& endpoint_;
  const KeyRing& key_ring_;
  RuntimeCounters& counters_;
  std::unordered_map<ConnectionId, Path*> paths_;
  ConnectionPackets opened_packet_;  ///< Reused for each datagram that arrives.
  Bytes control_datagram_;           ///< Reused for each datagram that is not part of a batch.
  uint64_t turn_size_ = 0;           ///< The data that was sent in this turn.
  bool is_blocked_ = false;
  DatagramConnector connector_;  ///< Last, because it destroys the paths.
};

}  // namespace treecast
