#include "fanout/forest/resequencer.h"

namespace treecast {
namespace {

/// A flow whose clock offset changes by more than this starts again.
constexpr Duration kMaxClockStep = 10s;
constexpr size_t kMaxFlowCount = 4096;
/// Beyond this, the oldest batch is released before its timeout.
constexpr size_t kMaxPendingBatchCount = 4096;

std::shared_ptr<PacketBatch> allocate_batch(const ForestData& header) {
  const FanoutScope scope = header.is_site_scoped ? FanoutScope::kSiteGroup : FanoutScope::kGroup;
  return std::make_shared<PacketBatch>(PacketBatch{.route = {scope, header.group, header.source, header.origin_node},
                                                   .segment_size = header.segment_size,
                                                   .seed = (uint64_t{header.flow} << 26) + header.sequence_number});
}

/// Fragments usually arrive in order, and then no byte of `packets` is zeroed first.
void store_fragment(size_t offset, ByteView fragment, Bytes& packets) {
  if (offset == packets.size()) {
    packets.insert(packets.end(), fragment.begin(), fragment.end());
    return;
  }
  packets.resize(std::max(packets.size(), offset + fragment.size()));
  std::copy_n(fragment.data(), fragment.size(), &packets[offset]);
}

PacketMask find_missing_packets(const PacketBatch& batch, const RangeSet& received_bytes) {
  PacketMask mask = 0;
  for (uint64_t index = 0; index < batch.get_packet_count(); ++index) {
    const uint64_t offset = index * batch.segment_size;
    if (!received_bytes.contains(Range{offset, offset + batch.get_packets(index, 1).size()}))
      mask |= PacketMask{1} << index;
  }
  return mask;
}

}  // namespace

void Resequencer::add_fragment(TimePoint now, const ForestData& header, ByteView fragment) {
  if (flows_.size() >= kMaxFlowCount && !flows_.contains(header.flow)) {
    ++counters_.overload_drops;
    return;
  }
  Flow& flow = flows_[header.flow];
  const TimePoint origin_time{Duration(header.origin_time_ns)};
  const TimePoint arrival_time = now - header.sleep_time_us * 1us;
  update_clock_offset(flow, arrival_time - origin_time);
  flow.last_fragment_time = now;

  const auto [entry, is_new] = flow.batches.try_emplace(header.sequence_number);
  PendingBatch& pending = entry->second;
  if (is_new) {
    pending = {.batch = allocate_batch(header), .size = header.batch_size, .origin_time = origin_time};
    pending.batch->packets.reserve(pending.size);
    timers_.push_back({now + timeout_, header.flow, header.sequence_number});
  } else if (pending.size != header.batch_size) {
    ++counters_.invalid_datagrams;
    return;
  }
  store_fragment(header.fragment_offset, fragment, pending.batch->packets);
  pending.arrival_time = std::max(pending.arrival_time, arrival_time);
  pending.received_bytes.insert(Range{header.fragment_offset, header.fragment_offset + fragment.size()});

  if (header.sequence_number < flow.next_sequence_number && pending.is_complete()) release_batch(flow, entry);
  release_consecutive_batches(flow);
}

TimePoint Resequencer::poll(TimePoint now) {
  std::erase_if(flows_,
                [&](const auto& entry) { return now - entry.second.last_fragment_time > 2 * kFlowIdleTimeout; });
  for (; !timers_.empty(); timers_.pop_front()) {
    const Timer& timer = timers_.front();
    const auto entry = flows_.find(timer.flow);
    if (entry == flows_.end() || !entry->second.batches.contains(timer.sequence_number)) continue;
    if (timer.deadline > now && timers_.size() <= kMaxPendingBatchCount) return timer.deadline;

    ++counters_.forest_timeouts;
    Flow& flow = entry->second;
    flow.release_time = now;
    while (flow.batches.contains(timer.sequence_number)) release_batch(flow, flow.batches.begin());
    release_consecutive_batches(flow);
  }
  return kInfiniteFuture;
}

// A batch that travels faster than all earlier ones advances the links' clock. Moving the flow's send times back
// instead would make this daemon's queues differ from those of the others, for as long as they stay busy.
void Resequencer::update_clock_offset(Flow& flow, Duration offset) {
  if (!flow.clock_offset || std::chrono::abs(offset - *flow.clock_offset) > kMaxClockStep) {
    flow = {.clock_offset = offset};
  } else if (offset < *flow.clock_offset) {
    clock_lead_ += *flow.clock_offset - offset;
    flow.clock_offset = offset;
  }
}

void Resequencer::release_batch(Flow& flow, PendingBatches::iterator entry) {
  const auto& [sequence_number, pending] = *entry;
  if (sequence_number < flow.next_sequence_number) ++counters_.forest_late_batches;
  flow.next_sequence_number = std::max(flow.next_sequence_number, sequence_number + 1);
  pending.batch->packets.resize(pending.size);
  pending.batch->release_time = flow.release_time = std::max(flow.release_time, pending.arrival_time);
  if (!pending.is_complete())
    pending.batch->missing_mask = find_missing_packets(*pending.batch, pending.received_bytes);
  handler_(pending.origin_time + *flow.clock_offset + clock_lead_, pending.batch);
  flow.batches.erase(entry);
}

void Resequencer::release_consecutive_batches(Flow& flow) {
  while (true) {
    const auto entry = flow.batches.find(flow.next_sequence_number);
    if (entry == flow.batches.end() || !entry->second.is_complete()) return;
    release_batch(flow, entry);
  }
}

}  // namespace treecast
