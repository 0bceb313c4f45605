// Tests the models of hosts and links with processes that only send and record.

#include <gtest/gtest.h>

#include "sim/core/cubic_flow.h"
#include "sim/scale/scenario_options.h"
#include "treecast/error.h"

namespace treecast::sim {
namespace {

constexpr uint32_t kWireSize = 1250;  // 100 us at 100 Mbit/s.
constexpr uint32_t kPayloadSize = kWireSize - kDataWireOverhead;

struct Recorder final : Process {
  struct Reception {
    TimePoint time;
    TimePoint arrival_time;
  };

  explicit Recorder(Node& own_node) : node(own_node) {}
  void handle_message(const Message&, const Address&, TimePoint) override {}
  void handle_data(const DataHeader& header, const Payload& payload, TimePoint now) override {
    const uint64_t size = payload.size;
    const Range packets{header.offset / kPayloadSize, (header.offset + size) / kPayloadSize};
    receptions.push_back({now, now - node.get_environment().input_delay});
    received_packets.insert(packets);
    last_virtual_time = node.get_virtual_time();
  }
  TimePoint poll(TimePoint) override { return kInfiniteFuture; }

  Node& node;
  std::vector<Reception> receptions;
  RangeSet received_packets;
  TimePoint last_virtual_time;
};

struct CompleteLog final : VirtualLogReader<LogReader> {
  CompleteLog() { available_.insert({0, kMaxOffset}); }
};

class ModelCluster : public Cluster {
 public:
  explicit ModelCluster(const std::string& arguments)
      : Cluster(parse_scenario("--racks 1 --batch-interval 1ms --clock-drift 0% " + arguments).transfer.cluster) {
    for (Node& node : get_nodes()) node.start<Recorder>();
  }

  void send_packets(uint32_t packet_count, NodeIndex destination = 0) {
    const uint64_t size = uint64_t{packet_count} * kPayloadSize;
    EXPECT_TRUE(get_sender().get_environment().transport.send_data({.address = get_node(destination).get_address()},
                                                                   {.offset = sent_end_}, size, kPayloadSize, log_));
    sent_end_ += size;
  }
  void advance_time(Duration duration) { get_scheduler().run_until(get_time() + duration); }
  const Recorder& get_recorder(NodeIndex index = 0) { return *get_node(index).get_process<Recorder>(); }
  Link& get_input_link() { return get_network().get_ancestor(0, Level::kHost).downlink; }

 private:
  CompleteLog log_;
  Offset sent_end_ = 0;
};

TEST(SimulatedLink, ShallowQueueDropsTheTailOfABatchOnlyFromAFasterLink) {
  ModelCluster fast("--link-rate 100mbit --queue 20kB --sender-rate 10gbit");
  ModelCluster equal("--link-rate 100mbit --queue 20kB");
  for (ModelCluster* cluster : {&fast, &equal}) {
    cluster->get_network().get_domains(Level::kHost).back().update_links([](LinkParameters& link) {
      link.queue_size = kMiB;
    });
    cluster->send_packets(40);
    cluster->advance_time(1s);
  }
  EXPECT_EQ(fast.get_recorder().received_packets, (RangeSet{{0, 17}}));
  EXPECT_EQ(equal.get_recorder().received_packets, (RangeSet{{0, 40}}));
}

TEST(SimulatedLink, BatchArrivesInPartsAtTheLinkRate) {
  ModelCluster cluster("--link-rate 100mbit --sender-rate 10gbit");
  cluster.send_packets(40);
  cluster.advance_time(1s);
  const auto& receptions = cluster.get_recorder().receptions;
  ASSERT_EQ(receptions.size(), 4);
  EXPECT_NEAR(to_seconds(receptions[3].time - receptions[0].time), 0.003, 1e-6);
}

TEST(SimulatedLink, ShaperPassesItsBurstAtOnce) {
  ModelCluster cluster("--link-rate 100mbit --shaper-burst 37500");
  cluster.send_packets(40);
  cluster.advance_time(1s);
  const auto& receptions = cluster.get_recorder().receptions;
  ASSERT_EQ(receptions.size(), 4);
  EXPECT_NEAR(to_seconds(receptions[2].time - receptions[0].time), 0, 1e-6);
  EXPECT_NEAR(to_seconds(receptions[3].time - receptions[0].time), 0.001, 1e-6);
}

TEST(SimulatedLink, PolicerPassesItsBurstAndThenItsRate) {
  ModelCluster cluster("--link-rate 100gbit");
  cluster.get_input_link().policer = Policer{Rate::from_mbit(10), uint64_t{20} * kWireSize};
  for (int index = 0; index < 2; ++index) {
    cluster.send_packets(40);
    cluster.advance_time(5500us);
  }
  EXPECT_EQ(cluster.get_recorder().received_packets, (RangeSet{{0, 20}, {40, 45}}));
}

TEST(SimulatedLink, CubicFlowsFillAndShareALink) {
  ModelCluster cluster("--link-rate 100mbit --queue 250kB");
  const CubicFlow first(cluster.get_input_link(), 20ms);
  cluster.advance_time(2s);
  EXPECT_GT(first.get_throughput().to_mbit(), 90);
  const CubicFlow second(cluster.get_input_link(), 20ms);
  cluster.advance_time(60s);
  EXPECT_NEAR(first.get_throughput().to_mbit(), 50, 12);
  EXPECT_NEAR(second.get_throughput().to_mbit(), 50, 12);
}

TEST(SimulatedLink, CubicFlowFollowsRenoUnderRandomLoss) {
  ModelCluster cluster("--loss 0.1%");
  const CubicFlow flow(cluster.get_input_link(), 20ms);
  cluster.advance_time(60s);
  // The mean window is sqrt(1.5 / loss) segments, which is 23.5 Mbit/s.
  EXPECT_NEAR(flow.get_throughput().to_mbit(), 23.5, 4);
}

TEST(SimulatedLink, FlowFromTheOwnHostKeepsAShortQueueOutsideTheSendBuffer) {
  ModelCluster cluster("--link-rate 100mbit --queue 10MB --send-buffer 1kB");
  Link& uplink = cluster.get_network().get_domains(Level::kHost).back().uplink;
  const CubicFlow flow(uplink, 5ms);
  cluster.advance_time(5s);
  EXPECT_GT(flow.get_throughput().to_mbit(), 90);
  EXPECT_LT(uplink.model.get_queue_delay(cluster.get_time()), 10ms);
  cluster.send_packets(1);
}

TEST(SimulatedHost, ClockDriftChangesWithoutAStep) {
  ModelCluster cluster("");
  cluster.advance_time(10s);
  const TimePoint local_time = cluster.get_sender().get_local_time();
  cluster.get_sender().set_clock_drift(-0.001);
  cluster.advance_time(1s);
  EXPECT_NEAR(to_seconds(cluster.get_sender().get_local_time() - local_time), 0.999, 1e-6);
}

TEST(SimulatedHost, ReceiversShareTheCoresOfTheirHost) {
  for (const int core_count : {1, 2}) {
    ModelCluster cluster("--receivers-per-host 2 --receive-cost 40s,50us --cores " + std::to_string(core_count));
    for (int index = 0; index < 40; ++index) cluster.send_packets(20, index % 2);
    cluster.advance_time(1s);
    // Each of the 800 packets costs 100 us.
    EXPECT_EQ(cluster.get_recorder(1).received_packets.count_values(), 400);
    EXPECT_NEAR(to_seconds(cluster.get_recorder(1).last_virtual_time), 0.08 / core_count,
                to_seconds(2 * Processor::kTimeSlice));
  }
}

TEST(SimulatedHost, StorageJobYieldsToTheEventLoopAfterEachTimeSlice) {
  ModelCluster cluster("--cores 1 --storage-cost 100s,0s --cpu-speed 50%");
  TimePoint end_time;
  cluster.get_node(0).schedule_storage_job(1'000'000, 10ms, [&] { end_time = cluster.get_time(); });
  cluster.send_packets(1);
  cluster.advance_time(1s);
  EXPECT_NEAR(to_seconds(end_time), 0.2, 0.001);
  EXPECT_NEAR(to_seconds(cluster.get_recorder().last_virtual_time), to_seconds(Processor::kTimeSlice), 1e-4);
}

TEST(SimulatedHost, PausesTakeTheirShareOfTheTimeAndDelayArrivals) {
  ModelCluster cluster("--cores 1 --storage-cost 10s,0s --host-pauses 50ms,100ms");
  TimePoint end_time;
  cluster.get_node(0).schedule_storage_job(1'000'000'000, 0s, [&] { end_time = cluster.get_time(); });
  for (int index = 0; index < 500; ++index) {
    cluster.send_packets(1);
    cluster.advance_time(1ms);
  }
  cluster.advance_time(30s);
  EXPECT_NEAR(to_seconds(end_time), 20, 1.5);
  const auto& receptions = cluster.get_recorder().receptions;
  const auto is_gap = [](const auto& first, const auto& second) {
    return second.arrival_time - first.arrival_time > 45ms;
  };
  EXPECT_NE(std::ranges::adjacent_find(receptions, is_gap), receptions.end());
}

TEST(SimulatedHost, FullSocketDropsPacketsAndReportsTheirCount) {
  ModelCluster cluster("--cores 1 --receive-buffer 12500");
  for (const uint32_t packet_count : {40, 1}) {
    cluster.send_packets(packet_count);
    cluster.advance_time(10ms);
  }
  EXPECT_EQ(cluster.get_recorder().received_packets, (RangeSet{{0, 10}, {40, 41}}));
  EXPECT_EQ(cluster.get_node(0).get_counters().socket_overflow_packets, 30);
}

TEST(SimulatedHost, SchedulingDelayShowsAsInputDelay) {
  constexpr int kPacketCount = 1000;
  ModelCluster cluster("--cores 1 --scheduling-delay 2ms");
  for (int index = 0; index < kPacketCount; ++index) {
    cluster.send_packets(1);
    cluster.advance_time(50ms);
  }
  Duration total_delay{};
  for (const auto& reception : cluster.get_recorder().receptions)
    total_delay += reception.time - reception.arrival_time;
  EXPECT_NEAR(to_seconds(total_delay) / kPacketCount, 0.002, 3e-4);
}

TEST(SimulatorOptions, RejectsInvalidValues) {
  for (const char* arguments :
       {"--racks 4,0", "--racks 4//4", "--racks=-1", "--racks 4,x", "--racks 1000 --receivers-per-host 1000",
        "--cpu-speed 0%", "--host-pauses 1s,1s", "--send-cost 1s", "--fault 0s:cpu-speed:all:50%",
        "--fault 0s:policer:all:1mbit", "--fault 0s:tcp:rack=0:1ms", "--fault 0s:input-kill:all"}) {
    EXPECT_THROW(run_scenario(parse_scenario(arguments)), UsageError) << arguments;
  }
}

}  // namespace
}  // namespace treecast::sim
