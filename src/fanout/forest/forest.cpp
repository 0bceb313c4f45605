#include "fanout/forest/forest.h"

#include <random>

namespace treecast {
namespace {

StripeIndex get_stripe(const ForestData& header) { return (header.flow + header.sequence_number) % kForestStripeCount; }

bool can_append_segment(const PacketBatch& batch, size_t size) {
  return batch.packets.size() % batch.segment_size == 0 && size <= batch.segment_size &&
         batch.packets.size() + size <= kMaxBatchSize && batch.get_packet_count() < kMaxSegmentCount;
}

void add_sleep_time(Duration sleep_time, ForestData& header) {
  header.sleep_time_us = static_cast<uint16_t>(std::min<int64_t>(header.sleep_time_us + sleep_time / 1us, UINT16_MAX));
}

}  // namespace

Forest::Forest(ForestPlan plan, const ForestParameters& parameters, TimePoint now, FanoutCounters& counters,
               OutputHandler send, Resequencer::BatchHandler deliver)
    : plan_(std::move(plan)),
      max_datagram_size_(
          std::min(parameters.mtu - plan_.machines[plan_.local_machine].address.get_header_size(), kMaxBatchSize)),
      counters_(counters),
      send_(std::move(send)),
      membership_(plan_, now, counters,
                  [this](MachineIndex machine, const Envelope& envelope) {
                    send_(make_control_output(plan_.machines[machine].address, envelope));
                  }),
      resequencer_(parameters.resequencing_timeout, counters, std::move(deliver)) {
  for (MachineIndex machine = 0; machine < plan_.machines.size(); ++machine) {
    if (machine != plan_.local_machine) peers_.emplace(plan_.machines[machine].address, machine);
  }
}

void Forest::originate_batch(TimePoint now, Duration sleep_time, const BatchRoute& route, uint32_t segment_size,
                             ByteView packets) {
  ForestData header = create_header(now - sleep_time, route);
  add_sleep_time(sleep_time, header);
  header.segment_size = segment_size;
  header.batch_size = packets.size();
  const MachineIndex root = membership_.select_root(now, get_stripe(header), header.is_site_scoped);
  encode_envelope(header, encoded_header_);
  const size_t max_fragment_size = max_datagram_size_ - encoded_header_.size();
  while (!packets.empty()) {
    const ByteView fragment = packets.first(std::min(packets.size(), max_fragment_size));
    if (root == plan_.local_machine) {
      handle_fragment(now, header, fragment);
    } else {
      queue_datagram({&root, 1}, header, fragment);
    }
    header.fragment_offset += fragment.size();
    packets = packets.subspan(fragment.size());
  }
}

bool Forest::handle_datagram(TimePoint now, Duration sleep_time, const Address& source,
                             const DecodedEnvelope& decoded) {
  const auto peer = peers_.find(source);
  if (peer == peers_.end()) return false;
  if (const auto* const header = std::get_if<ForestData>(&decoded.envelope)) {
    ForestData updated_header = *header;
    add_sleep_time(sleep_time, updated_header);
    handle_fragment(now, updated_header, decoded.packets);
  } else if (const auto* const subscription = std::get_if<ForestSubscription>(&decoded.envelope)) {
    membership_.handle_subscription(now, peer->second, *subscription);
  } else if (std::holds_alternative<ForestHeartbeat>(decoded.envelope)) {
    membership_.handle_heartbeat(now, peer->second);
  } else {
    return false;
  }
  return true;
}

TimePoint Forest::poll(TimePoint now) {
  send_queued_datagrams();
  std::erase_if(flows_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  return std::min(membership_.poll(now), resequencer_.poll(now));
}

ForestData Forest::create_header(TimePoint now, const BatchRoute& route) {
  OutgoingFlow& flow = flows_[{route.source, route.group, route.scope}];
  if (flow.next_sequence_number == 0) flow.id = std::random_device()();
  flow.expiry_time = now + kFlowIdleTimeout;
  return {.flow = flow.id,
          .sequence_number = flow.next_sequence_number++,
          .origin_time_ns = static_cast<uint64_t>(now.time_since_epoch().count()),
          .group = route.group,
          .is_site_scoped = route.scope == FanoutScope::kSiteGroup,
          .source = route.source,
          .origin_node = route.origin_node};
}

void Forest::handle_fragment(TimePoint now, const ForestData& header, ByteView fragment) {
  membership_.find_children(get_stripe(header), header.group, header.is_site_scoped, children_);
  if (!children_.empty()) queue_datagram(children_, header, fragment);
  resequencer_.add_fragment(now, header, fragment);
}

void Forest::queue_datagram(std::span<const MachineIndex> destinations, const ForestData& header, ByteView fragment) {
  encode_envelope(header, encoded_header_);
  const size_t size = encoded_header_.size() + fragment.size();
  const bool has_same_destinations =
      std::equal(destinations.begin(), destinations.end(), queued_destinations_.begin(), queued_destinations_.end());
  if (!queued_datagrams_ || !has_same_destinations || !can_append_segment(*queued_datagrams_, size)) {
    send_queued_datagrams();
    queued_datagrams_ = std::make_shared<PacketBatch>();
    queued_datagrams_->segment_size = size;
    queued_destinations_.assign(destinations.begin(), destinations.end());
  }
  Bytes& packets = queued_datagrams_->packets;
  packets.insert(packets.end(), encoded_header_.begin(), encoded_header_.end());
  packets.insert(packets.end(), fragment.begin(), fragment.end());
}

void Forest::send_queued_datagrams() {
  if (!queued_datagrams_) return;
  const SharedBatch batch = std::move(queued_datagrams_);
  for (const MachineIndex machine : queued_destinations_) {
    const Address& address = plan_.machines[machine].address;
    counters_.forest_bytes_sent += batch->packets.size() + batch->get_packet_count() * address.get_header_size();
    send_({address, batch, make_prefix_mask(batch->get_packet_count()), Output::Framing::kDatagrams});
  }
}

}  // namespace treecast
