#pragma once

#include "protocol/forwarding/envelope_relay.h"

namespace treecast {

/// The two ends of forwarding: puts sealed datagrams into envelopes, and takes them out.
///
/// A datagram takes the path that its recipient has just acknowledged. Without one, copies take several paths at once,
/// and the recipient discards all but the first. A dead, hung or half-connected gateway thus needs no detection, and
/// delays no request. A node that has no roster replies on the reversed paths of the copies.
class Tunnel {
 public:
  struct Delivery {
    Address origin;
    Bytes datagram;
  };

  /// `first_datagram_id` must be random.
  Tunnel(const GatewayTable& table, EnvelopeOutput output, uint64_t first_datagram_id)
      : table_(table), output_(std::move(output)), next_datagram_id_(first_datagram_id) {}

  /// True if is_required() is false for every address.
  bool is_unused() const { return !table_.has_gateways() && peers_.empty(); }
  /// True if datagrams to `destination` must be passed to send_datagram().
  bool is_required(const Address& destination, TimePoint now) const;
  /// False if only gateways lead to `destination`.
  bool has_direct_path(const Address& destination, TimePoint now) const;
  /// No envelope exceeds the size of `datagram` or kMinPacketSize, and one has that size, so MTU probes stay valid.
  void send_datagram(const Address& destination, uint8_t dscp, size_t key_index, ByteView datagram, TimePoint now);
  /// Takes an envelope that ends here, with a complete trace. Returns each datagram once.
  std::optional<Delivery> receive_datagram(ForwardedDatagram envelope, TimePoint now);
  /// Call it for every datagram that arrives, with or without an envelope.
  void record_arrival(const Address& source) {
    if (table_.is_assumed_gateway(source)) silence_start_time_ = kInfiniteFuture;
  }

 private:
  struct Path {
    GatewayPath gateways;
    bool is_planned = false;
  };

  struct TimedTag {
    uint32_t tag = 0;
    TimePoint expiry_time = kInfinitePast;

    uint32_t get_tag(TimePoint now) const { return now < expiry_time ? tag : 0; }
  };

  struct Peer {
    std::deque<std::pair<GatewayPath, TimePoint>> reversed_paths;  ///< With their expiry times, the latest first.
    TimedTag received;                                             ///< See ForwardedDatagram::acknowledged_tag.
    TimedTag acknowledged;
    TimePoint expiry_time;
  };

  struct Reassembly {
    /// The fragments that await their other halves, by path tag. Paths of unequal length divide a datagram unequally.
    std::map<uint32_t, ForwardedDatagram> fragments;
    bool is_delivered = false;
  };

  std::vector<GatewayPath> list_reversed_paths(const Address& destination, TimePoint now) const;
  std::vector<Path> select_paths(const Address& destination, uint32_t acknowledged_tag, TimePoint now);
  void send_copy(ForwardedDatagram copy, const Address& recipient, size_t key_index, ByteView datagram) const;
  Peer& update_peer(const ForwardedDatagram& envelope, TimePoint now);
  Reassembly& find_reassembly(uint64_t datagram_id);

  const GatewayTable& table_;
  const EnvelopeOutput output_;
  uint64_t next_datagram_id_;
  std::unordered_map<Address, Peer, AddressHash> peers_;  ///< The origins of recent envelopes.
  std::unordered_map<uint64_t, Reassembly> reassemblies_;
  std::deque<uint64_t> reassembly_ids_;  ///< The oldest first.
  TimePoint sweep_time_ = kInfinitePast;
  /// Of the first datagram since the latest arrival from a GatewayTable::is_assumed_gateway().
  TimePoint silence_start_time_ = kInfiniteFuture;
};

}  // namespace treecast
