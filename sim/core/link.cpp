#include "sim/core/link.h"

namespace treecast::sim {

void Link::update_parameters(const std::function<void(LinkParameters&)>& update) {
  LinkParameters parameters = model.get_parameters();
  update(parameters);
  parameters.coalescing_interval = 1h;
  model.set_parameters(parameters);
  has_only_delay =
      parameters ==
      LinkParameters{.delay = parameters.delay, .queue_size = parameters.queue_size, .coalescing_interval = 1h};
}

uint32_t Link::transmit(const PacketRun& run, std::vector<LinkDelivery>& deliveries, LinkCounters& flow_counters) {
  const TimePoint now = shard->get_time();
  PacketRun admitted = run;
  if (const uint32_t count = policer ? policer->admit_packets(now, run) : run.count; count < run.count) {
    admitted = {count, run.packet_size};
    flow_counters.offered_packets += run.count - count;
    flow_counters.overflow_packets += run.count - count;
    flow_counters.offered_bytes += run.get_prefix_size(run.count) - run.get_prefix_size(count);
    deliveries.clear();
    if (count == 0) return 0;
  }

  const uint64_t previous_overflow_count = flow_counters.overflow_packets;
  model.transmit(now, admitted, deliveries, flow_counters);
  if (shaper_burst_size > 0) {
    const LinkParameters& parameters = model.get_parameters();
    const Duration burst_duration = parameters.rate.get_transmission_time(shaper_burst_size);
    for (LinkDelivery& delivery : deliveries) {
      delivery.arrival_time = std::max(delivery.arrival_time - burst_duration, now + parameters.delay);
    }
  }
  return admitted.count - (flow_counters.overflow_packets - previous_overflow_count);
}

}  // namespace treecast::sim
