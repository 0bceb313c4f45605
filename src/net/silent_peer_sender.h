#pragma once

#include <unordered_set>

#include "base/address_hash.h"
#include "net/udp_socket.h"

namespace treecast {

/// Sends to on-link hosts that may be down. The kernel holds such a datagram for 3 s of address resolution, and charges
/// it to its socket meanwhile, so a few hundred would block the main socket for every peer. They leave through a second
/// socket with the same address instead, which is replaced when it is full.
class SilentPeerSender {
 public:
  explicit SilentPeerSender(UdpSocket& main_socket) : main_socket_(main_socket) {}

  void record_arrival(const Address& source);
  /// Ages the recorded arrivals.
  void advance_time(TimePoint now);
  /// True if nothing arrived from the host of `peer` recently enough for its neighbour entry to be valid.
  bool is_silent(const Address& peer) const;
  /// Sends at once. Returns false if no second socket is available.
  bool send_datagram(const SendOptions& options, ByteView datagram);

 private:
  using HostSet = std::unordered_set<Address, AddressHash>;

  UdpSocket& main_socket_;
  std::unique_ptr<UdpSocket> socket_;
  HostSet current_sources_;
  HostSet previous_sources_;
  Address latest_source_;  ///< In current_sources_.
  TimePoint period_end_time_ = kInfinitePast;
};

}  // namespace treecast
