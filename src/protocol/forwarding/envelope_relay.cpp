#include "protocol/forwarding/envelope_relay.h"

#include <utility>

namespace treecast {
namespace {

/// Longer than the round trip of any usable path.
constexpr Duration kChallengeTimeout = 3s;
/// The shortest interval between two challenges to one address.
constexpr Duration kChallengeInterval = 100ms;
constexpr Duration kProofLifetime = 10min;
/// `inventory` sends 10,850 requests a second, and all of their addresses may be silent.
constexpr size_t kMaxChallengeCount = 32'768;
constexpr size_t kMaxHeldSize = 16 * kMiB;

}  // namespace

void EnvelopeRelay::forward_datagram(ForwardedDatagram datagram, size_t key_index, TimePoint now) {
  remove_expired_entries(now);
  const Address recipient = datagram.route.front();
  datagram.route.erase(datagram.route.begin());
  const size_t size = sizeof(TunnelEnvelope) + datagram.bytes.size();
  TunnelEnvelope envelope{std::move(datagram)};
  if (table_.contains(recipient) || proof_times_.contains(recipient))
    return send_envelope(recipient, key_index, envelope);
  if (challenge_expiries_.size() == kMaxChallengeCount || held_size_ + size > kMaxHeldSize) return;

  uint64_t& token = tokens_[recipient];
  if (const auto latest = challenges_.find(token);
      latest == challenges_.end() || now - latest->second.send_time >= kChallengeInterval) {
    token = generate_random_() | 1;
    challenges_[token] = {recipient, now};
    challenge_expiries_.emplace_back(now + kChallengeTimeout, token);
    output_(recipient, key_index, {AddressChallenge{token}});
  }
  Challenge& challenge = challenges_.at(token);
  challenge.envelopes.push_back(std::move(envelope));
  challenge.held_size += size;
  held_size_ += size;
}

void EnvelopeRelay::handle_proof(const AddressProof& proof, size_t key_index, TimePoint now) {
  remove_expired_entries(now);
  const auto entry = challenges_.find(proof.token);
  if (entry == challenges_.end()) return;
  Challenge& challenge = entry->second;
  proof_times_[challenge.address] = now;
  for (const TunnelEnvelope& envelope : std::exchange(challenge.envelopes, {}))
    send_envelope(challenge.address, key_index, envelope);
  held_size_ -= std::exchange(challenge.held_size, 0);
}

void EnvelopeRelay::send_envelope(const Address& recipient, size_t key_index, const TunnelEnvelope& envelope) {
  ++forwarded_count_;
  output_(recipient, key_index, envelope);
}

void EnvelopeRelay::remove_expired_entries(TimePoint now) {
  for (; !challenge_expiries_.empty() && challenge_expiries_.front().first <= now; challenge_expiries_.pop_front()) {
    const auto entry = challenges_.extract(challenge_expiries_.front().second);
    if (entry.empty()) continue;
    held_size_ -= entry.mapped().held_size;
    const auto latest = tokens_.find(entry.mapped().address);
    if (latest != tokens_.end() && latest->second == entry.key()) tokens_.erase(latest);
  }
  if (now < sweep_time_) return;
  sweep_time_ = now + kChallengeTimeout;
  std::erase_if(proof_times_, [&](const auto& entry) { return now - entry.second >= kProofLifetime; });
}

}  // namespace treecast
