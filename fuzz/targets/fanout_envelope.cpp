#include "../harness.h"
#include "fanout/envelope.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  std::vector<Bytes> seeds;
  const auto add_seed = [&](const Envelope& envelope, size_t payload_size = 0) {
    encode_envelope(envelope, seeds.emplace_back());
    seeds.back().resize(seeds.back().size() + payload_size);
  };
  add_seed(FanoutHello{.groups = {1, 2}});
  add_seed(FanoutWelcome{});
  add_seed(EndpointData{.segment_size = 10}, 25);
  add_seed(ForestData{.segment_size = 10, .batch_size = 40}, 25);
  add_seed(RingNotice{1, {{.size = 25, .segment_size = 10, .packet_mask = 5}}});
  add_seed(ForestSubscription{.groups_by_stripe = {{1}, {2, 3}}});
  return seeds;
}

void check_input(ByteView input) {
  Bytes datagram(input.begin(), input.end());
  const std::optional<DecodedEnvelope> decoded = decode_envelope(datagram);
  if (!decoded) return;
  TREECAST_CHECK(decoded->packets.size() <= kMaxEnvelopePayloadSize);
  if (const auto* data = std::get_if<EndpointData>(&decoded->envelope)) TREECAST_CHECK(data->segment_size > 0);
  if (const auto* notice = std::get_if<RingNotice>(&decoded->envelope)) {
    for (const RingBatch& batch : notice->batches) {
      TREECAST_CHECK(batch.size <= kMaxEnvelopePayloadSize && batch.segment_size > 0);
      TREECAST_CHECK(batch.packet_mask >> (batch.size - 1) / batch.segment_size <= 1);
    }
  }
  if (const auto* data = std::get_if<ForestData>(&decoded->envelope)) {
    TREECAST_CHECK(data->segment_size > 0 && data->fragment_offset + decoded->packets.size() <= data->batch_size);
  }
}

}  // namespace treecast::fuzz
