#pragma once

#include <deque>
#include <functional>

#include "protocol/forwarding/gateway_table.h"
#include "wire/tunnel_envelope.h"

namespace treecast {

/// Seals `envelope` under the cluster key of `key_index`, and sends it directly.
using EnvelopeOutput = std::function<void(const Address& recipient, size_t key_index, const TunnelEnvelope& envelope)>;

/// A gateway's part: passes envelopes on, to the addresses of its rosters and to other nodes of the cluster.
///
/// `inventory`, a new member or a first `doctor` involve addresses that no roster of the gateway lists. Such an address
/// gets only an AddressChallenge until it has proved that it holds the cluster key. Its envelopes wait meanwhile.
class EnvelopeRelay {
 public:
  EnvelopeRelay(const GatewayTable& table, EnvelopeOutput output, std::function<uint64_t()> generate_random)
      : table_(table), output_(std::move(output)), generate_random_(std::move(generate_random)) {}

  /// Requires that datagram.route is not empty.
  void forward_datagram(ForwardedDatagram datagram, size_t key_index, TimePoint now);
  void handle_proof(const AddressProof& proof, size_t key_index, TimePoint now);
  uint64_t get_forwarded_count() const { return forwarded_count_; }

 private:
  struct Challenge {
    Address address;
    TimePoint send_time;
    std::vector<TunnelEnvelope> envelopes;
    size_t held_size = 0;
  };

  void send_envelope(const Address& recipient, size_t key_index, const TunnelEnvelope& envelope);
  void remove_expired_entries(TimePoint now);

  const GatewayTable& table_;
  const EnvelopeOutput output_;
  const std::function<uint64_t()> generate_random_;
  std::unordered_map<Address, TimePoint, AddressHash> proof_times_;
  std::unordered_map<uint64_t, Challenge> challenges_;             ///< By token.
  std::unordered_map<Address, uint64_t, AddressHash> tokens_;      ///< Of each address's latest challenge.
  std::deque<std::pair<TimePoint, uint64_t>> challenge_expiries_;  ///< With the tokens, in order.
  size_t held_size_ = 0;
  TimePoint sweep_time_ = kInfinitePast;
  uint64_t forwarded_count_ = 0;
};

}  // namespace treecast
