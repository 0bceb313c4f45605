#include "sim/core/network.h"

#include "sim/core/processor.h"

namespace treecast::sim {
namespace {

Level get_child_level(Level level) { return static_cast<Level>(static_cast<int>(level) + 1); }

void change_member_count(Domain& domain, TransferId group, int change) {
  if ((domain.group_member_counts[group] += change) == 0) domain.group_member_counts.erase(group);
}

/// Packets cross a transparent link without an event, and are not counted.
bool is_transparent(const Link& link) {
  return link.has_only_delay && !link.policer && link.from->level != Level::kWan;
}

}  // namespace

PacketRun PacketBatch::get_wire_sizes() const {
  const PacketRun& whole = transmission->wire_sizes;
  return {count, whole.packet_size, first_index + count == whole.count ? whole.last_packet_size : whole.packet_size};
}

PacketBatch PacketBatch::take_prefix(uint64_t max_count) {
  PacketBatch prefix = *this;
  prefix.count = std::min<uint64_t>(count, max_count);
  first_index += prefix.count;
  count -= prefix.count;
  return prefix;
}

void Domain::update_links(const std::function<void(LinkParameters&)>& update) {
  uplink.update_parameters(update);
  downlink.update_parameters(update);
}

Network::Network(Scheduler& scheduler, Duration rack_delay, Duration batch_interval, uint64_t seed)
    : rack_delay_(rack_delay), batch_interval_(batch_interval), random_(seed) {
  add_domain(Level::kWan, scheduler.get_shard(0));
}

Domain& Network::add_domain(Level level, Shard& shard) {
  Domain* parent = level == Level::kWan ? nullptr : &domains_[static_cast<size_t>(level) - 1].back();
  Domain& domain = get_domains(level).emplace_back(
      Domain{.level = level,
             .parent = parent,
             .shard = &shard,
             .nodes = {ancestors_.size(), ancestors_.size()},
             .uplink = {.model = {{}, random_.draw_bits()}, .to = parent, .shard = &shard},
             .downlink = {.model = {{}, random_.draw_bits()}, .from = parent, .shard = &shard}});
  domain.uplink.from = domain.downlink.to = &domain;
  if (parent) parent->children.push_back(&domain);
  return domain;
}

Domain& Network::add_node(const Address& address, Shard& shard) {
  Domain& node = add_domain(Level::kNode, shard);
  nodes_by_address_[address] = ancestors_.size();
  auto& ancestors = ancestors_.emplace_back();
  for (Domain* domain = &node; domain; domain = domain->parent) {
    ancestors[static_cast<size_t>(domain->level)] = domain;
    ++domain->nodes.end;
  }
  return node;
}

std::optional<NodeIndex> Network::find_node(const Address& address) const {
  const auto entry = nodes_by_address_.find(address);
  return entry == nodes_by_address_.end() ? std::nullopt : std::optional(entry->second);
}

void Network::send(std::shared_ptr<const Transmission> transmission) {
  Domain& node = get_ancestor(transmission->source, Level::kNode);
  const uint32_t packet_count = transmission->wire_sizes.count;
  cross_link(*node.shard, node.uplink, {std::move(transmission), 0, packet_count}, node.shard->get_time());
}

void Network::change_membership(NodeIndex node, TransferId group, int change) {
  change_member_count(get_ancestor(node, Level::kNode), group, change);
  change_member_count(get_ancestor(node, Level::kHost), group, change);
  Domain& rack = get_ancestor(node, Level::kRack);
  rack.shard->schedule_on(*rack.parent->shard, rack.shard->get_time() + rack_delay_, [&rack, group, change] {
    change_member_count(rack, group, change);
    change_member_count(*rack.parent, group, change);
  });
}

Callback Network::add_partition(RangeSet sources, RangeSet destinations) {
  partitions_[++partition_count_] = {std::move(sources), std::move(destinations)};
  return [this, key = partition_count_] { partitions_.erase(key); };
}

bool Network::is_partitioned(NodeIndex source, NodeIndex destination) const {
  return std::any_of(partitions_.begin(), partitions_.end(), [&](const auto& entry) {
    const auto& [sources, destinations] = entry.second;
    return sources.contains_value(source) && destinations.contains_value(destination);
  });
}

void Network::enter_domain(Shard& shard, const Link& link, PacketBatch batch, TimePoint time) {
  Domain& domain = *link.to;
  const Transmission& transmission = *batch.transmission;
  if (domain.level == Level::kNode) {
    if (is_partitioned(transmission.source, domain.nodes.begin)) return;
    shard.schedule_on(*domain.shard, time, [&domain, batch = std::move(batch)] { domain.receive(batch); });
  } else if (transmission.scope == Destination::Scope::kUnicast) {
    Link& next_link = domain.nodes.contains(transmission.destination)
                          ? get_ancestor(transmission.destination, get_child_level(domain.level)).downlink
                          : domain.uplink;
    cross_link(shard, next_link, std::move(batch), time);
  } else if (domain.level == Level::kHost) {
    replicate_batch(shard, link, batch, time);
  } else {
    // A copy for each rack keeps the shards from contending for one reference count.
    if (domain.shard != &shard) batch.transmission = std::make_shared<Transmission>(transmission);
    shard.schedule_on(*domain.shard, time, [this, &link, batch = std::move(batch), time] {
      replicate_batch(*link.to->shard, link, batch, time);
    });
  }
}

void Network::replicate_batch(Shard& shard, const Link& link, const PacketBatch& batch, TimePoint time) {
  Domain& domain = *link.to;
  const Transmission& transmission = *batch.transmission;
  for (Domain* child : domain.children) {
    if (child != link.from && child->forwards_multicast && child->group_member_counts.contains(transmission.group)) {
      cross_link(shard, child->downlink, batch, time);
    }
  }
  const Level top_level = transmission.scope == Destination::Scope::kSiteGroup ? Level::kSite : Level::kWan;
  if (domain.level > top_level && link.from != domain.parent && domain.forwards_multicast) {
    cross_link(shard, domain.uplink, batch, time);
  }
}

void Network::cross_link(Shard& shard, Link& link, PacketBatch batch, TimePoint time) {
  // The rack delay lies on the site's side of a rack's links, where packets move between shards.
  if (link.from->level == Level::kSite && link.to->level == Level::kRack) time += rack_delay_;
  if (is_transparent(link)) {
    enter_domain(shard, link, std::move(batch), time + link.model.get_parameters().delay + get_exit_delay(link));
  } else if (link.shard == &shard && time == shard.get_time()) {
    offer_batch(link, std::move(batch));
  } else {
    shard.schedule_on(*link.shard, time,
                      [this, &link, batch = std::move(batch)]() mutable { offer_batch(link, std::move(batch)); });
  }
}

Duration Network::get_exit_delay(const Link& link) const {
  return link.from->level == Level::kRack && link.to->level == Level::kSite ? rack_delay_ : 0ns;
}

void Network::offer_batch(Link& link, PacketBatch batch) {
  if (batch_interval_ == 0ns) return transmit_batch(link, batch);

  // A queue or token bucket drains while a batch arrives, so only this share of its size is offered at once.
  constexpr uint64_t kPartsPerBuffer = 4;
  const LinkParameters& parameters = link.model.get_parameters();
  const uint32_t packet_size = batch.transmission->wire_sizes.packet_size;
  const auto count_packets = [&](uint64_t size) { return std::max<uint64_t>(size / packet_size, 1); };
  const uint64_t buffer_size = link.policer ? link.policer->burst_size : parameters.queue_size;
  if (const uint64_t count = count_packets(buffer_size / kPartsPerBuffer);
      count < batch.count && batch.packet_interval > 0ns) {
    PacketBatch suffix = std::move(batch);
    batch = suffix.take_prefix(count);
    link.shard->schedule(link.shard->get_time() + batch.count * batch.packet_interval,
                         [this, &link, suffix] { offer_batch(link, suffix); });
  }
  const uint64_t max_count = count_packets(parameters.rate.get_byte_count(batch_interval_));
  while (batch.count > max_count) transmit_batch(link, batch.take_prefix(max_count));
  transmit_batch(link, batch);
}

void Network::transmit_batch(Link& link, const PacketBatch& batch) {
  const PacketRun run = batch.get_wire_sizes();
  std::vector<LinkDelivery> deliveries;
  const uint32_t accepted_count = link.transmit(run, deliveries, link.counters);
  if (deliveries.empty()) return;
  const uint64_t accepted_size = run.get_prefix_size(accepted_count);
  const TimePoint ready_time =
      link.processor ? link.processor->charge_link_traffic(accepted_size, accepted_count) : link.shard->get_time();

  // Deliveries have the arrival time of the last accepted packet. With a batch interval, a host receives them then.
  const bool is_cut_through = link.shaper_burst_size == 0 && (batch_interval_ == 0ns || link.to->level != Level::kHost);
  const Rate rate = link.model.get_parameters().rate;
  const Duration tail_duration =
      is_cut_through ? rate.get_transmission_time(accepted_size - run.get_prefix_size(1)) : 0ns;
  const Duration packet_interval = is_cut_through && batch_interval_ > 0ns && rate < kUnlimitedRate
                                       ? rate.get_transmission_time(run.packet_size)
                                       : 0ns;
  for (const LinkDelivery& delivery : deliveries) {
    const TimePoint time = delivery.arrival_time - tail_duration + delivery.first_index * packet_interval;
    enter_domain(*link.shard, link,
                 {batch.transmission, batch.first_index + delivery.first_index, delivery.count, packet_interval},
                 std::max(ready_time, time) + get_exit_delay(link));
  }
}

}  // namespace treecast::sim
