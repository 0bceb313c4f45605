#include "fanout/daemon/router.h"

#include <bit>
#include <random>

namespace treecast {
namespace {

// Limits on what waits in the links' delays and queues: 10 Gbit/s for 0.8 s.
constexpr uint64_t kMaxScheduledSize = 1024 * kMiB;
constexpr size_t kMaxScheduledHopCount = 4'000'000;
constexpr uint32_t kMinMergedMemberCount = 20;
constexpr Duration kMergeWindowPerMember = 100us;

PacketRun describe_run(const PacketBatch& batch, PacketMask mask) {
  const auto get_packet_size = [&](size_t index) {
    return static_cast<uint32_t>(batch.get_packets(index, 1).size()) + batch.route.source.get_header_size();
  };
  return {static_cast<uint32_t>(std::popcount(mask)), get_packet_size(std::countr_zero(mask)),
          get_packet_size(std::bit_width(mask) - 1)};
}

/// The link model numbers only the packets that are in `mask`. Translates a delivery's range back to a mask.
PacketMask select_packets(PacketMask mask, const LinkDelivery& delivery) {
  const uint32_t end_index = delivery.first_index + delivery.count;
  if ((mask & (mask + 1)) == 0) return make_prefix_mask(end_index) & ~make_prefix_mask(delivery.first_index);
  PacketMask suffix = mask;
  for (uint32_t index = 0; index < end_index; ++index) {
    if (index == delivery.first_index) mask = suffix;
    suffix &= suffix - 1;
  }
  return mask & ~suffix;
}

/// Returns a batch that holds a copy of one packet, with one bit inverted.
SharedBatch corrupt_packet(const PacketBatch& batch, size_t index, uint64_t seed) {
  const ByteView original = batch.get_packets(index, 1);
  Bytes packet(original.begin(), original.end());
  const uint64_t bit_index = std::mt19937_64(seed)() % (packet.size() * 8);
  packet[bit_index / 8] ^= 1U << (bit_index % 8);
  return std::make_shared<PacketBatch>(PacketBatch{batch.route, batch.segment_size, std::move(packet),
                                                   (batch.missing_mask >> index) & 1, batch.seed, batch.release_time});
}

}  // namespace

Router::Router(const LinkTree& tree, uint64_t seed, FanoutCounters& counters, DeliveryHandler deliver)
    : tree_(tree), counters_(counters), deliver_(std::move(deliver)) {
  std::mt19937_64 generate_seed(seed);
  links_.reserve(tree.nodes.size());
  while (links_.size() < tree.nodes.size()) links_.push_back({Link{generate_seed()}, Link{generate_seed()}});
}

void Router::set_config(const LinkConfig& config) {
  for (NodeIndex node = 0; node < links_.size(); ++node) {
    for (const LinkDirection direction : {kUp, kDown}) {
      links_[node][direction].model.set_parameters(config[node][direction].parameters);
      links_[node][direction].passes_groups = config[node][direction].passes_groups;
    }
  }
}

void Router::set_groups(NodeIndex node, const std::vector<TransferId>& groups) {
  for (const TransferId group : groups) {
    if (member_counts_.size() < kMaxGroupCount) member_counts_.try_emplace(group, tree_.nodes.size());
  }
  for (auto& [group, counts] : member_counts_) {
    const bool is_member = std::find(groups.begin(), groups.end(), group) != groups.end();
    const int change = int{is_member} - static_cast<int>(counts[node]);
    for (NodeIndex index = node; index != LinkTree::kCoreNode; index = tree_.nodes[index].parent)
      counts[index] += change;
    counts[LinkTree::kCoreNode] += change;
  }
  std::erase_if(member_counts_, [](const auto& entry) { return entry.second[LinkTree::kCoreNode] == 0; });
}

std::vector<TransferId> Router::get_groups() const {
  std::vector<TransferId> groups;
  for (const auto& [group, counts] : member_counts_) groups.push_back(group);
  return groups;
}

uint64_t Router::get_membership_count() const {
  uint64_t total = 0;
  for (const auto& [group, counts] : member_counts_) total += counts[LinkTree::kCoreNode];
  return total;
}

void Router::submit_batch(TimePoint time, const SharedBatch& batch) {
  poll(time);
  enter_link(batch, {batch->route.origin_node, kUp, make_prefix_mask(batch->get_packet_count()), time});
}

TimePoint Router::poll(TimePoint now) {
  while (!schedule_.empty() && schedule_.top().hop.time <= now) {
    const ScheduledHop entry = schedule_.top();
    schedule_.pop();
    exit_link(entry.batch, entry.hop);
    if (--scheduled_hop_counts_[entry.batch.get()] > 0) continue;
    scheduled_hop_counts_.erase(entry.batch.get());
    scheduled_size_ -= entry.batch->packets.size();
  }
  return schedule_.empty() ? kInfiniteFuture : schedule_.top().hop.time;
}

void Router::enter_link(const SharedBatch& batch, const Hop& hop) {
  Link& link = links_[hop.node][hop.direction];
  const bool is_group = batch->route.scope != FanoutScope::kUnicast;
  LinkCounters& counters = is_group ? link.counters.group : link.counters.unicast;
  const PacketRun run = describe_run(*batch, hop.mask);
  if (is_group && !link.passes_groups) {
    counters.offered_packets += run.count;
    counters.offered_bytes += run.get_prefix_size(run.count);
    return;
  }

  const uint64_t run_seed =
      link.seed + batch->seed.value_or(counters.offered_packets) * 64 + std::countr_zero(hop.mask);
  if (batch->seed) link.model.reseed(run_seed);
  std::vector<LinkDelivery>& deliveries = deliveries_[hop.direction][static_cast<size_t>(tree_.nodes[hop.node].kind)];
  link.model.transmit(hop.time, run, deliveries, counters);

  // Packets that arrive together stay together, whatever was lost between them.
  const Duration merge_window = is_group ? get_merge_window(batch->route.group, hop) : 0s;
  Hop merged{hop.node, hop.direction, 0, hop.time};
  for (const LinkDelivery& delivery : deliveries) {
    const PacketMask mask = select_packets(hop.mask, delivery);
    if (merged.mask == 0 || std::chrono::abs(delivery.arrival_time - merged.time) > merge_window ||
        delivery.is_corrupted || (mask & merged.mask) != 0) {
      schedule_exit(batch, merged, hop.time);
      merged = {hop.node, hop.direction, 0, delivery.arrival_time};
    }
    if (delivery.is_corrupted) {
      const SharedBatch copy = corrupt_packet(*batch, std::countr_zero(mask), run_seed + delivery.first_index);
      schedule_exit(copy, {hop.node, hop.direction, 1, delivery.arrival_time}, hop.time);
    } else {
      merged.mask |= mask;
    }
  }
  schedule_exit(batch, merged, hop.time);
}

// A rate limit spreads a batch over time. Delivering each piece to hundreds of members would overload the machine, so
// in front of many members the later pieces leave with the first. The queue and the average rate are unaffected.
Duration Router::get_merge_window(TransferId group, const Hop& hop) const {
  const auto counts = member_counts_.find(group);
  if (counts == member_counts_.end()) return 0s;
  const uint32_t member_count = counts->second[hop.direction == kDown ? hop.node : LinkTree::kCoreNode];
  return member_count < kMinMergedMemberCount ? 0s : member_count * kMergeWindowPerMember;
}

void Router::schedule_exit(const SharedBatch& batch, const Hop& hop, TimePoint entry_time) {
  if (hop.mask == 0) return;
  if (hop.time == entry_time) {
    exit_link(batch, hop);
  } else if (schedule_.size() >= kMaxScheduledHopCount || scheduled_size_ >= kMaxScheduledSize) {
    ++counters_.overload_drops;
  } else {
    if (scheduled_hop_counts_[batch.get()]++ == 0) scheduled_size_ += batch->packets.size();
    schedule_.push({hop, next_sequence_number_++, batch});
  }
}

void Router::exit_link(const SharedBatch& batch, const Hop& hop) {
  const NodeIndex node = hop.direction == kDown ? hop.node : tree_.nodes[hop.node].parent;
  if (tree_.nodes[node].children.empty()) {
    if (const PacketMask mask = hop.mask & ~batch->missing_mask) deliver_(node, batch, mask, hop.time);
  } else if (batch->route.scope == FanoutScope::kUnicast) {
    forward_unicast(batch, hop, node);
  } else {
    forward_to_group(batch, hop, node);
  }
}

void Router::forward_unicast(const SharedBatch& batch, const Hop& hop, NodeIndex node) {
  for (NodeIndex child = batch->route.destination_node; child != LinkTree::kCoreNode;
       child = tree_.nodes[child].parent) {
    if (tree_.nodes[child].parent == node) return enter_link(batch, {child, kDown, hop.mask, hop.time});
  }
  enter_link(batch, {node, kUp, hop.mask, hop.time});
}

void Router::forward_to_group(const SharedBatch& batch, const Hop& hop, NodeIndex node) {
  const auto group = member_counts_.find(batch->route.group);
  if (group == member_counts_.end()) return;
  const std::vector<uint32_t>& counts = group->second;
  for (const NodeIndex child : tree_.nodes[node].children) {
    if (counts[child] > 0 && child != hop.node) enter_link(batch, {child, kDown, hop.mask, hop.time});
  }
  const bool is_scope_boundary =
      batch->route.scope == FanoutScope::kSiteGroup && tree_.nodes[node].kind == NodeKind::kSite;
  if (hop.direction == kUp && !is_scope_boundary && counts[node] < counts[LinkTree::kCoreNode]) {
    enter_link(batch, {node, kUp, hop.mask, hop.time});
  }
}

}  // namespace treecast
