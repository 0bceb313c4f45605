#include "fanout/envelope.h"

#include "net/udp_socket.h"

namespace treecast {
namespace {

constexpr uint8_t kEnvelopeVersion = 1;

bool is_valid_payload(const auto& header, size_t size) {
  if constexpr (requires { header.segment_size; }) {
    return size > 0 && std::max<size_t>(size, header.segment_size) <= kMaxEnvelopePayloadSize &&
           size <= header.segment_size * kMaxSegmentCount;
  }
  return size == 0;
}

}  // namespace

void encode_envelope(const Envelope& envelope, Bytes& output) {
  output.clear();
  Encoder{output}(kEnvelopeVersion, envelope);
}

std::optional<DecodedEnvelope> decode_envelope(MutableByteView datagram) {
  uint8_t version = 0;
  Envelope envelope;
  Decoder decoder(datagram);
  decoder(version, envelope);
  if (!decoder.is_valid() || version != kEnvelopeVersion) return std::nullopt;
  const size_t size = decoder.get_remaining().size();
  if (!std::visit([&](const auto& header) { return is_valid_payload(header, size); }, envelope)) return std::nullopt;
  return DecodedEnvelope{std::move(envelope), datagram.last(size)};
}

}  // namespace treecast
