#include "runtime/node/forwarding_endpoint.h"

#include "base/tagged_codec.h"
#include "crypto/random.h"

namespace treecast {
namespace {

/// The origin, and a gateway on each side.
constexpr size_t kMaxTraceSize = 3;

}  // namespace

ForwardingEndpoint::ForwardingEndpoint(Endpoint& endpoint, KeyRing& key_ring, RuntimeCounters& counters)
    : endpoint_(endpoint),
      key_ring_(key_ring),
      counters_(counters),
      tunnel_(table_, std::bind_front(&ForwardingEndpoint::send_envelope, this), generate_random<uint64_t>()),
      relay_(table_, std::bind_front(&ForwardingEndpoint::send_envelope, this), generate_random<uint64_t>) {}

bool ForwardingEndpoint::needs_envelope(const Destination& destination) const {
  return destination.scope == Destination::Scope::kUnicast && !tunnel_.is_unused() &&
         tunnel_.is_required(destination.address, TimePoint::clock::now());
}

void ForwardingEndpoint::send_message(const Destination& destination, ByteView datagram) {
  flush_batch();
  if (needs_envelope(destination)) return send_in_envelopes(destination, datagram);
  endpoint_.send_message(destination, datagram);
}

void ForwardingEndpoint::send_direct_message(const Address& destination, size_t key_index, ByteView datagram) {
  if (!needs_envelope({.address = destination})) return endpoint_.send_direct_message({destination}, datagram);
  tunnel_.send_datagram(destination, 0, key_index, datagram, TimePoint::clock::now());
}

MutableByteView ForwardingEndpoint::allocate_data(const Destination& destination, uint32_t size,
                                                  uint32_t segment_size) {
  flush_batch();
  if (!needs_envelope(destination)) return endpoint_.allocate_data(destination, size, segment_size);
  batch_destination_ = destination;
  batch_segment_size_ = segment_size;
  batch_.resize(size);
  return batch_;
}

void ForwardingEndpoint::flush_batch() {
  for (size_t offset = 0; offset < batch_.size(); offset += batch_segment_size_) {
    send_in_envelopes(batch_destination_,
                      ByteView(batch_).subspan(offset, std::min(batch_segment_size_, batch_.size() - offset)));
  }
  batch_.clear();
}

void ForwardingEndpoint::send_in_envelopes(const Destination& destination, ByteView datagram) {
  tunnel_.send_datagram(destination.address, destination.channel.dscp,
                        key_ring_.select_key_index(destination.channel.id, destination.address), datagram,
                        TimePoint::clock::now());
}

void ForwardingEndpoint::send_envelope(const Address& recipient, size_t key_index, const TunnelEnvelope& envelope) {
  sealed_envelope_.resize(kDatagramHeaderSize);
  append_tagged(envelope, sealed_envelope_);
  sealed_envelope_.resize(sealed_envelope_.size() + kDatagramTagSize);
  key_ring_.seal_under_key(key_index, sealed_envelope_, HeaderForm::kEnvelope);
  const auto* datagram = std::get_if<ForwardedDatagram>(&envelope.body);
  endpoint_.send_direct_message({recipient, datagram ? datagram->dscp : uint8_t{0}}, sealed_envelope_);
}

std::optional<Tunnel::Delivery> ForwardingEndpoint::handle_envelope(TunnelEnvelope envelope,
                                                                    const Address& source_address, size_t key_index,
                                                                    TimePoint now) {
  if (const auto* challenge = std::get_if<AddressChallenge>(&envelope.body)) {
    send_envelope(source_address, key_index, {AddressProof{challenge->token}});
  } else if (const auto* proof = std::get_if<AddressProof>(&envelope.body)) {
    relay_.handle_proof(*proof, key_index, now);
  } else {
    auto& datagram = std::get<ForwardedDatagram>(envelope.body);
    datagram.trace.push_back(source_address);
    if (datagram.trace.size() + datagram.route.size() > kMaxTraceSize) {
      ++counters_.malformed_packets;
    } else if (datagram.route.empty()) {
      return tunnel_.receive_datagram(std::move(datagram), now);
    } else if (is_relay_enabled_) {
      relay_.forward_datagram(std::move(datagram), key_index, now);
    }
  }
  counters_.forwarded_packets = relay_.get_forwarded_count();
  return std::nullopt;
}

}  // namespace treecast
