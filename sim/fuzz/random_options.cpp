#include "sim/fuzz/random_options.h"

#include <fmt/format.h>

#include "base/units.h"

namespace treecast::sim {
namespace {

void draw_topology(Random& random, ClusterOptions& options) {
  options.receiver_count = random.draw_boolean(0.02) ? 40 : random.draw_integer(1, random.draw_element({4, 8, 12}));
  options.site_count = random.draw_integer(1, std::min(options.receiver_count, 3U));
  options.mean_rack_size = random.draw_integer(1, 8);
  options.receivers_per_host = random.draw_element({1, 1, 1, 2, 3});
  options.plan.stripe_count = random.draw_element({1, 1, 2, 3, 4, 8});
  options.plan.max_children = random.draw_element({0, 2, 2, 3, 32});
  options.data_path = random.draw_element({DataPath::kMulticast, DataPath::kIslands, DataPath::kRelay});
  options.unicast_rack_count = random.draw_element({0, 0, 0, 1});
}

void draw_network(Random& random, ClusterOptions& options) {
  LinkParameters& link = options.host_link;
  link.rate = Rate::from_mbit(random.draw_element({10, 100, 1000}));
  link.queue_size = random.draw_element({16 * kKiB, 64 * kKiB, kMiB});
  link.loss = random.draw_element({0.0, 0.001, 0.01, 0.05});
  link.burst_length = random.draw_element({1, 1, 4});
  link.jitter = random.draw_element({0ms, 0ms, 2ms});
  link.reorder = random.draw_element({0.0, 0.0, 0.05});
  link.reorder_delay = random.draw_duration(100us, 200ms);
  link.duplicate = random.draw_element({0.0, 0.0, 0.02});
  link.mtu = random.draw_element({kStandardPacketSize, kMaxPacketSize});
  options.site_loss = random.draw_element({0.0, 0.01});
  options.site_round_trips = {random.draw_duration(2ms, 150ms), random.draw_duration(2ms, 150ms)};
  options.node.send_buffer_size = random.draw_element({4 * kKiB, 4 * kMiB});
  options.node.receive_buffer_size = random.draw_element({16 * kKiB, 4 * kMiB});
  options.node.wakeup_latency = random.draw_duration(20us, 2ms);
}

void draw_workloads(Random& random, Duration duration, WorldOptions& options) {
  const uint64_t size = random.draw_integer(20'000, 120'000);
  const Rate rate = Rate::from_bytes(size, duration);
  const bool has_stream = random.draw_boolean(0.4);
  options.version_count = has_stream ? random.draw_element({0, 0, 1}) : random.draw_element({1, 2, 2, 3});
  options.dataset_size = random.draw_boolean(0.05) ? random.draw_element({0, 1, 1000}) : size;
  if (options.version_count >= 2 && random.draw_boolean(0.2)) {
    options.abandonment_time = TimePoint(random.draw_duration(duration / 4, 2 * duration));
  }
  options.announcement.max_rate = random.draw_boolean(has_stream ? 0.5 : 0.1) ? kUnlimitedRate : rate;
  options.frames.max_payload_size = random.draw_element({4 * kKiB, 8 * kKiB, 16 * kKiB});
  options.frames.average_chunk_size = options.frames.max_payload_size / random.draw_element({4, 16});
  options.stream_size = has_stream ? size : 0;
  options.stream_rate = rate * 0.8;
  options.stream_buffer_size = random.draw_element({20 * kKiB, 40 * kKiB, kMiB});
  options.stream_spool_size = random.draw_element(
      {std::min(options.stream_buffer_size, 64 * kKiB) * 3 / 4, 2 * options.stream_buffer_size, 16 * kMiB, 16 * kMiB});
}

void draw_operator_options(Random& random, WorldOptions& options) {
  options.cancels_abandoned_version = random.draw_boolean(0.6);
  if (!random.draw_boolean(0.25)) return;
  options.announcement.min_rate = options.stream_rate * random.draw_element({0.1, 0.5});
  options.announcement.rate_window_ms = random.draw_element({3000, 10'000});
  options.policy.ejects_lagging_members = false;
}

}  // namespace

WorldOptions draw_world_options(Random& random, Duration duration) {
  WorldOptions options;
  options.cluster.seed = random.draw_bits();
  draw_topology(random, options.cluster);
  draw_network(random, options.cluster);
  draw_workloads(random, duration, options);
  Announcement& announcement = options.announcement;
  announcement.max_packet_size = random.draw_element({kMinPacketSize, kStandardPacketSize, kStandardPacketSize, 4000U});
  announcement.run_size =
      compute_payload_size(announcement.max_packet_size, kIpAndUdpHeaderSize) * random.draw_integer(1, 4);
  options.max_job_latency = random.draw_duration(200us, 50ms);
  options.policy.eject_after = random.draw_element({6s, 6s, 10s, 60s});
  const uint32_t receiver_count = options.cluster.receiver_count;
  options.policy.max_ejected_count =
      random.draw_element({0U, receiver_count / 2, receiver_count - 1, receiver_count - 1});
  // A separate generator keeps a seed's faults independent of these draws.
  Random operator_random(options.cluster.seed + 1);
  draw_operator_options(operator_random, options);
  options.has_generated_labels = operator_random.draw_boolean(0.2);
  return options;
}

void draw_site_budgets(WorldOptions& options) {
  constexpr Rate kMaxLongTransferRate = Rate::from_mbit(0.25);
  Random random(options.cluster.seed + 2);
  for (uint32_t site = 0; site < options.cluster.site_count; ++site) {
    const Rate rate = std::max(options.stream_rate, kMaxLongTransferRate) * random.draw_element({2, 4, 20});
    options.cluster.sites += fmt::format("site.site{}.ingress-rate = '{}'\n", site, format_rate(rate));
    if (site > 0 && random.draw_boolean(0.5))
      options.cluster.sites += fmt::format("site.site{}.upstream = 'site{}'\n", site, site - 1);
  }
}

Duration draw_clock_offset(Random& random) { return random.draw_boolean(0.3) ? 0s : random.draw_duration(500ms, 100h); }

std::string describe_options(const WorldOptions& options) {
  constexpr std::array kDataPathNames{"multicast", "islands", "relay"};
  const ClusterOptions& cluster = options.cluster;
  const LinkParameters& link = cluster.host_link;
  return fmt::format(
      "{} receivers, {} sites, {} stripes, max children {}, {}, {} unicast racks; links {}, queue {}, loss {}, MTU {}; "
      "packet {}, run {}, max rate {}, eject after {}, max ejected {}; {} versions of {}; stream {}, buffer {}, spool "
      "{}; min rate {} over {} ms",
      cluster.receiver_count, cluster.site_count, cluster.plan.stripe_count, cluster.plan.max_children,
      kDataPathNames.at(static_cast<size_t>(cluster.data_path)), cluster.unicast_rack_count, format_rate(link.rate),
      link.queue_size, link.loss, link.mtu, options.announcement.max_packet_size, options.announcement.run_size,
      format_rate(options.announcement.max_rate), format_duration(options.policy.eject_after),
      options.policy.max_ejected_count, options.version_count, options.dataset_size, options.stream_size,
      options.stream_buffer_size, options.stream_spool_size, format_rate(options.announcement.min_rate),
      options.announcement.rate_window_ms);
}

}  // namespace treecast::sim
