#include "fanout/forest/forest.h"

#include <random>

namespace treecast {
namespace {

StripeIndex get_stripe(const ForestData& header) { return (header.flow + header.sequence_number) % kForestStripeCount; }

bool can_append_segment(const PacketBatch& batch, size_t size) {
  return batch.packets.size() % batch.segment_size == 0 && size <= batch.segment_size &&
         batch.packets.size() + size <= kMaxBatchSize && batch.get_packet_count() < kMaxSegmentCount;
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

void Forest::originate_batch(TimePoint now, const BatchRoute& route, uint32_t segment_size, ByteView packets) {
  ForestData header = create_header(now, route);
  header.segment_size = segment_size;
  header.batch_size = packets.size();
  const MachineIndex root = membership_.select_root(now, get_stripe(header), header.is_site_scoped);
  while (!packets.empty()) {
    encode_envelope(header, datagram_);
    const ByteView fragment = packets.first(std::min(packets.size(), max_datagram_size_ - datagram_.size()));
    datagram_.insert(datagram_.end(), fragment.begin(), fragment.end());
    if (root == plan_.local_machine) {
      handle_fragment(now, header, datagram_, fragment);
    } else {
      queue_datagram({&root, 1}, datagram_);
    }
    header.fragment_offset += fragment.size();
    packets = packets.subspan(fragment.size());
  }
}

bool Forest::handle_datagram(TimePoint now, const Address& source, ByteView datagram, const DecodedEnvelope& decoded) {
  const auto peer = peers_.find(source);
  if (peer == peers_.end()) return false;
  if (const auto* const header = std::get_if<ForestData>(&decoded.envelope)) {
    handle_fragment(now, *header, datagram, decoded.packets);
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

void Forest::handle_fragment(TimePoint now, const ForestData& header, ByteView datagram, ByteView fragment) {
  membership_.find_children(get_stripe(header), header.group, header.is_site_scoped, children_);
  if (!children_.empty()) queue_datagram(children_, datagram);
  resequencer_.add_fragment(now, header, fragment);
}

void Forest::queue_datagram(std::span<const MachineIndex> destinations, ByteView datagram) {
  const bool has_same_destinations =
      std::equal(destinations.begin(), destinations.end(), queued_destinations_.begin(), queued_destinations_.end());
  if (!queued_datagrams_ || !has_same_destinations || !can_append_segment(*queued_datagrams_, datagram.size())) {
    send_queued_datagrams();
    queued_datagrams_ = std::make_shared<PacketBatch>();
    queued_datagrams_->segment_size = datagram.size();
    queued_destinations_.assign(destinations.begin(), destinations.end());
  }
  queued_datagrams_->packets.insert(queued_datagrams_->packets.end(), datagram.begin(), datagram.end());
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
