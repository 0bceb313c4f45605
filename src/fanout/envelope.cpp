#include "fanout/envelope.h"

#include <algorithm>
#include <bit>

#include "net/udp_socket.h"

namespace treecast {
namespace {

constexpr uint8_t kEnvelopeVersion = 2;

bool is_valid_batch(size_t size, size_t segment_size) {
  return size > 0 && std::max(size, segment_size) <= kMaxEnvelopePayloadSize && size <= segment_size * kMaxSegmentCount;
}

bool is_valid_payload(const EndpointData& header, size_t size) { return is_valid_batch(size, header.segment_size); }

bool is_valid_payload(const ForestData& header, size_t size) {
  return is_valid_batch(header.batch_size, header.segment_size) && size > 0 &&
         header.fragment_offset + size <= header.batch_size &&
         header.origin_time_ns < uint64_t{kInfiniteFuture.time_since_epoch().count()};
}

bool is_valid_ring_batch(const RingBatch& batch) {
  return is_valid_batch(batch.size, batch.segment_size) && batch.packet_mask != 0 &&
         (std::bit_width(batch.packet_mask) - 1) * uint64_t{batch.segment_size} < batch.size &&
         batch.arrival_time_ns < uint64_t{kInfiniteFuture.time_since_epoch().count()};
}

bool is_valid_payload(const RingNotice& notice, size_t size) {
  return size == 0 && notice.batches.size() <= kMaxRingNoticeBatchCount &&
         std::ranges::all_of(notice.batches, is_valid_ring_batch);
}

bool is_valid_payload(const auto&, size_t size) { return size == 0; }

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
