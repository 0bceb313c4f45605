#include <fmt/format.h>

#include "sim/connection/traffic.h"

namespace treecast::sim {
namespace {

constexpr uint32_t kMesh = 0;

class CaseList {
 public:
  /// The link's queue holds 20 ms.
  TrafficCase& add_case(std::string_view variant, uint32_t flow_count, double mbit, Duration round_trip) {
    const Rate rate = Rate::from_mbit(mbit);
    const std::string flows = flow_count == kMesh ? "mesh" : fmt::format("{}x", flow_count);
    const Duration duration = std::max({150 * round_trip, rate.get_transmission_time(200 * kMiB), Duration(1s)});
    return cases.emplace_back(
        TrafficCase{fmt::format("{}/{}/{}mbit/{:g}ms", variant, flows, mbit, to_seconds(round_trip) * 1000),
                    flow_count,
                    {.rate = rate, .queue_size = rate.get_byte_count(20ms), .mtu = kStandardPacketSize},
                    round_trip,
                    std::min<Duration>(duration, 120s)});
  }

  std::vector<TrafficCase> cases;
};

void add_loss_cases(CaseList& list) {
  for (const int percent : {0, 1, 5}) {
    for (const double mbit : {100, 1000}) {
      for (const auto& [flow_count, round_trip] :
           {std::pair(kMesh, 200us), {1, 200us}, {8, 20'000us}, {1, 80'000us}, {8, 80'000us}}) {
        list.add_case(fmt::format("loss{}", percent), flow_count, mbit, round_trip).link.loss = percent / 100.0;
      }
    }
  }
  LinkParameters& link = list.add_case("burst-loss", 8, 1000, 40ms).link;
  link.loss = 0.01;
  link.burst_length = 10;
}

void add_queue_cases(CaseList& list) {
  for (const uint32_t flow_count : {1, 8}) {
    list.add_case("long", flow_count, 10'000, 300ms).duration = 24s;
    list.add_case("long", flow_count, 100, 2s).link.queue_size = 4 * kMiB;
    list.add_case("narrow", flow_count, 4, 1ms).link.queue_size = 64'000;
    list.add_case("narrow", flow_count, 4, 100ms).link.queue_size = 64'000;
    list.add_case("shallow", flow_count, 100, 200us).link.queue_size = 38'000;
    list.add_case("shallow", flow_count, 1000, 80ms).link.queue_size = 256 * kKiB;
    list.add_case("policer", flow_count, 100, 200us).policer_burst_size = 30'280;
    list.add_case("policer", flow_count, 100, 40ms).policer_burst_size = kMiB;
    list.add_case("deep", flow_count, 100, 20ms).link.queue_size = 64 * kMiB;
  }
  list.add_case("shallow", kMesh, 100, 200us).link.queue_size = 38'000;
  list.add_case("shallow", kMesh, 10'000, 200us).link.queue_size = kMiB;
  list.add_case("policer", kMesh, 100, 200us).policer_burst_size = 30'280;
}

void add_noise_cases(CaseList& list) {
  for (const int percent : {0, 1}) {
    const auto add_case = [&](std::string_view variant, uint32_t flow_count, double mbit, Duration round_trip) {
      TrafficCase& traffic = list.add_case(fmt::format("{}+loss{}", variant, percent), flow_count, mbit, round_trip);
      traffic.link.loss = percent / 100.0;
      return &traffic;
    };
    add_case("reorder", 8, 100, 4ms)->link.reorder = 0.5;
    add_case("reorder", 1, 1000, 20ms)->link.reorder = 0.1;
    add_case("jitter", 8, 100, 1ms)->link.jitter = 20ms;
    add_case("jitter", 1, 1000, 40ms)->link.jitter = 5ms;
    for (const uint32_t mtu : {kStandardPacketSize, 59'900U}) {
      TrafficCase* traffic = add_case(fmt::format("pauses+mtu{}", mtu), kMesh, 1000, 200us);
      traffic->link.mtu = mtu;
      traffic->duration = 6s;
      traffic->processor = {.core_count = 1, .scheduling_delay = 1ms, .pauses = {10ms, 200ms}};
    }
  }
}

/// The estimates of delay must not drift during a push of many minutes.
void add_endurance_cases(CaseList& list) {
  for (const uint32_t flow_count : {1, 8}) {
    TrafficCase& traffic = list.add_case("ten-minutes+jitter+loss1", flow_count, 100, 40ms);
    traffic.link.loss = 0.01;
    traffic.link.jitter = 5ms;
    traffic.duration = 10min;
  }
}

void add_tcp_cases(CaseList& list) {
  for (const uint32_t flow_count : {1, 8}) {
    for (const auto& [mbit, round_trip, queue] :
         {std::tuple(100, 20ms, 40ms), {100, 1ms, 20ms}, {100, 80ms, 20ms}, {1000, 40ms, 40ms}, {100, 20ms, 200ms}}) {
      TrafficCase& traffic = list.add_case(fmt::format("tcp+queue{}ms", queue.count()), flow_count, mbit, round_trip);
      traffic.link.queue_size = traffic.link.rate.get_byte_count(queue);
      traffic.tcp_flow_count = 1;
      traffic.duration = 60s;
      TrafficCase reversed = traffic;
      reversed.name = "first-" + traffic.name;
      reversed.starts_tcp_first = true;
      reversed.duration = 24s;
      list.cases.push_back(reversed);
    }
  }
}

void add_latency_cases(CaseList& list) {
  for (const Duration round_trip : {200us, 20'000us}) {
    for (const uint64_t record_size : {1000, 10'000}) {
      TrafficCase& traffic = list.add_case(fmt::format("rpc{}+loss5", record_size), 1, 1000, round_trip);
      traffic.link.loss = 0.05;
      traffic.record_size = record_size;
      traffic.outstanding_count = 1;
      traffic.duration = 3000 * round_trip;
    }
  }
}

}  // namespace

std::vector<TrafficCase> list_traffic_cases() {
  CaseList list;
  for (const auto add_cases :
       {add_loss_cases, add_queue_cases, add_noise_cases, add_endurance_cases, add_tcp_cases, add_latency_cases}) {
    add_cases(list);
  }
  return list.cases;
}

}  // namespace treecast::sim
