#pragma once

#include "net/endpoint.h"
#include "protocol/forwarding/tunnel.h"
#include "runtime/node/counter_table.h"
#include "runtime/node/key_ring.h"

namespace treecast {

/// Sends sealed datagrams through an Endpoint, in envelopes if they cross the boundary of a site that has gateways.
class ForwardingEndpoint {
 public:
  ForwardingEndpoint(Endpoint& endpoint, KeyRing& key_ring, RuntimeCounters& counters);

  void add_roster(const RosterView& view) { table_.add_roster(view); }
  /// From then on, this node passes other nodes' envelopes on.
  void enable_relay() { is_relay_enabled_ = true; }
  /// See Tunnel.
  bool has_direct_path(const Address& address) const {
    return tunnel_.has_direct_path(address, TimePoint::clock::now());
  }

  /// These are like Endpoint's.
  void send_message(const Destination& destination, ByteView datagram);
  void send_direct_message(const Address& destination, size_t key_index, ByteView datagram);
  [[nodiscard]] MutableByteView allocate_data(const Destination& destination, uint32_t size, uint32_t segment_size);
  /// Queues the latest batch, if it needs envelopes. Call it before Endpoint::flush().
  void flush_batch();

  void record_arrival(const Address& source_address) { tunnel_.record_arrival(source_address); }
  /// Takes an authenticated envelope. Returns the datagram that it completes for this node.
  std::optional<Tunnel::Delivery> handle_envelope(TunnelEnvelope envelope, const Address& source_address,
                                                  size_t key_index, TimePoint now);

 private:
  bool needs_envelope(const Destination& destination) const;
  void send_in_envelopes(const Destination& destination, ByteView datagram);
  void send_envelope(const Address& recipient, size_t key_index, const TunnelEnvelope& envelope);

  Endpoint& endpoint_;
  KeyRing& key_ring_;
  RuntimeCounters& counters_;
  GatewayTable table_;
  Tunnel tunnel_;
  EnvelopeRelay relay_;
  bool is_relay_enabled_ = false;
  Bytes sealed_envelope_;  ///< Reused for each.
  Destination batch_destination_;
  Bytes batch_;
  size_t batch_segment_size_ = 0;
};

}  // namespace treecast
