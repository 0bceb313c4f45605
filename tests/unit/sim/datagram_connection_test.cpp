#include <gtest/gtest.h>

#include "protocol/connection/datagram_connector.h"
#include "tests/unit/sim/connection_process.h"

namespace treecast::sim {
namespace {

constexpr LinkParameters kGigabitLink{.rate = Rate::from_mbit(1000), .mtu = kMaxPacketSize};

Bytes join_pieces(const Payload& payload) {
  Bytes bytes;
  for (const SharedBytes& piece : payload.pieces) bytes.insert(bytes.end(), piece.bytes.begin(), piece.bytes.end());
  return bytes;
}

Record create_random_record(Random& random) {
  const auto draw_size = [&](uint64_t max) {
    return random.draw_element<uint64_t>({0, max, random.draw_integer(0, 2000), random.draw_integer(0, max)});
  };
  Record record{random.draw_bytes(draw_size(kMaxRecordMessageSize))};
  for (int index = 0; index < 4; ++index) {
    const auto bytes = std::make_shared<Bytes>(random.draw_bytes(draw_size(kMaxRecordPayloadSize / 4)));
    record.payload.append({bytes, *bytes});
  }
  return record;
}

/// A client in site 0 with a connection to a server in site 1.
class ConnectedPair {
 public:
  explicit ConnectedPair(const LinkParameters& link = kGigabitLink, Duration round_trip = 10ms, uint64_t seed = 1,
                         uint32_t max_packet_size = kStandardPacketSize)
      : cluster({.seed = seed,
                 .receiver_count = 2,
                 .site_count = 2,
                 .host_link = link,
                 .site_round_trips = {round_trip},
                 .batch_interval = 1ms,
                 .node = {.has_real_payloads = true}}),
        service{{.id = 1}, 0, max_packet_size} {}

  void run_for(Duration duration) {
    for (Node* node : {&client_node, &server_node}) node->schedule(cluster.get_time(), [] {});
    cluster.get_scheduler().run_until(cluster.get_time() + duration);
  }
  /// Returns the time that it took, or `timeout`.
  Duration run_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    const TimePoint start_time = cluster.get_time();
    run_for(0ns);
    while (!condition() && cluster.get_time() < start_time + timeout) {
      cluster.get_scheduler().run_until(cluster.get_time() + 1ms);
    }
    EXPECT_TRUE(condition());
    return cluster.get_time() - start_time;
  }
  size_t count_server_records() const { return server.peers.empty() ? 0 : server.peers[0].records.size(); }
  Duration deliver_records(size_t count, uint64_t payload_size) {
    const size_t expected_count = count_server_records() + count;
    for (size_t index = 0; index < count; ++index) connection.send_record({{1}, {payload_size}});
    return run_until([&] { return count_server_records() == expected_count; });
  }
  Link& get_server_input() { return cluster.get_network().get_ancestor(0, Level::kHost).downlink; }

  Cluster cluster;
  Service service;
  Node& server_node = cluster.get_node(0);
  Node& client_node = cluster.get_node(1);
  ConnectionProcess& server = server_node.start<ConnectionProcess>(service);
  ConnectionProcess& client = client_node.start<ConnectionProcess>(service);
  Connection& connection = *client.connect_to(server_node).connection;
};

TEST(DatagramConnectionTest, DeliversRecordsInOrderInBothDirectionsOnFaultyPaths) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    ConnectedPair pair({.loss = random.draw_element({0.0, 0.01, 0.2}),
                        .burst_length = random.draw_element({1.0, 5.0}),
                        .jitter = random.draw_element({0ms, 3ms}),
                        .reorder = random.draw_element({0.0, 0.1}),
                        .duplicate = random.draw_element({0.0, 0.1}),
                        .rate = Rate::from_mbit(random.draw_log_uniform(10, 10'000)),
                        .queue_size = random.draw_element({70 * kKiB, 4 * kMiB}),
                        .mtu = random.draw_element({kMinPacketSize, 1420U, kMaxPacketSize})},
                       random.draw_duration(100us, 50ms), seed, random.draw_element({1500U, 9000U, kMaxPacketSize}));
    std::vector<Record> records;
    std::generate_n(std::back_inserter(records), 12, [&] { return create_random_record(random); });
    for (const Record& record : records) pair.connection.send_record(record);
    pair.run_until([&] { return !pair.server.peers.empty(); });
    ASSERT_EQ(pair.server.peers.size(), 1);
    for (const Record& record : records) pair.server.peers[0].connection->send_record(record);

    for (const auto* peer : {&pair.server.peers[0], &pair.client.peers[0]}) {
      pair.run_until([&] { return peer->records.size() >= records.size(); }, 300s);
      ASSERT_EQ(peer->records.size(), records.size());
      for (size_t index = 0; index < records.size(); ++index) {
        ASSERT_TRUE(peer->records[index].message == records[index].message);
        ASSERT_EQ(peer->records[index].payload.size, records[index].payload.size);
        ASSERT_TRUE(join_pieces(peer->records[index].payload) == join_pieces(records[index].payload));
      }
    }
  }
}

TEST(DatagramConnectionTest, KeepsVirtualPayloadsVirtualBeyondFourGibibytes) {
  ConnectedPair pair({.loss = 0.0001, .rate = Rate::from_mbit(10'000), .queue_size = 16 * kMiB, .mtu = kMaxPacketSize});
  pair.deliver_records(5000, kMiB);
  EXPECT_EQ(pair.server.peers.at(0).records.back().payload.size, kMiB);
  EXPECT_TRUE(pair.server.peers.at(0).records.back().payload.pieces.empty());
  EXPECT_EQ(pair.server.peers.at(0).connection->get_received_size(), 5000 * (kMiB + kRecordHeaderSize + 1));
}

TEST(DatagramConnectionTest, SendsNothingAndSetsNoTimerWhileIdle) {
  ConnectedPair pair;
  pair.deliver_records(10, kMiB);
  pair.run_for(1s);
  const auto get_activity = [&] {
    const NodeCounters &client = pair.client_node.get_counters(), &server = pair.server_node.get_counters();
    return std::pair(client.polls + server.polls, client.wire_bytes_sent + server.wire_bytes_sent);
  };
  const auto activity = get_activity();
  pair.cluster.get_scheduler().run_until(pair.cluster.get_time() + 1h);
  EXPECT_EQ(get_activity(), activity);
  EXPECT_LT(pair.deliver_records(1, 100), 10ms);
}

TEST(DatagramConnectionTest, RefusesAnotherSessionTag) {
  ConnectedPair pair;
  const auto connection =
      pair.client_node.get_environment().connector->open_connection(pair.server_node.get_address(), {{.id = 1}, 7});
  EXPECT_LT(pair.run_until([&] { return connection->get_state() == ConnectionState::kClosed; }), 20ms);
}

TEST(DatagramConnectionTest, TellsThePeerOfItsDestruction) {
  ConnectedPair pair;
  pair.deliver_records(1, 100);
  pair.server.peers.clear();
  EXPECT_LT(pair.run_until([&] { return pair.connection.get_state() == ConnectionState::kClosed; }), 10ms);
}

TEST(DatagramConnectionTest, IsResetByARestartedPeer) {
  ConnectedPair pair;
  pair.deliver_records(1, 100);
  const auto& restarted = pair.server_node.start<ConnectionProcess>();
  pair.connection.send_record({{1}});
  EXPECT_LT(pair.run_until([&] { return pair.connection.get_state() == ConnectionState::kClosed; }), 200ms);
  EXPECT_TRUE(restarted.peers.empty());
}

TEST(DatagramConnectionTest, IsResetByARestartedPeerDuringATrickleOfRecords) {
  ConnectedPair pair;
  pair.deliver_records(1, 100);
  pair.server_node.start<ConnectionProcess>();
  for (int index = 0; index < 100; ++index) {
    pair.connection.send_record({{1}});
    pair.run_for(2ms);
  }
  EXPECT_EQ(pair.connection.get_state(), ConnectionState::kClosed);
}

TEST(DatagramConnectionTest, ResumesAfterAnOutageAndFailsAfterALongOne) {
  ConnectedPair pair;
  pair.deliver_records(1, kMiB);
  const Callback unblock = pair.cluster.block_output({0, 1});
  for (int index = 0; index < 10; ++index) pair.connection.send_record({{}, {kMiB}});
  pair.run_for(20s);
  unblock();
  EXPECT_LT(pair.run_until([&] { return pair.count_server_records() == 11; }), 1s);

  pair.cluster.block_input({0, 1});
  pair.connection.send_record({{1}});
  pair.run_until([&] { return pair.connection.get_state() == ConnectionState::kClosed; }, 35s);
}

TEST(DatagramConnectionTest, StopsAPeerWhoseRecordsAreNotRead) {
  ConnectedPair pair;
  pair.server.is_reading = false;
  for (int index = 0; index < 100; ++index) pair.connection.send_record({{}, {kMiB}});
  pair.run_for(100s);
  EXPECT_EQ(pair.server.peers.at(0).connection->get_received_size(), kInitialReceiveWindow);
  EXPECT_FALSE(pair.connection.is_writable());
  pair.server.is_reading = true;
  pair.run_until([&] { return pair.count_server_records() == 100; }, 2s);
  EXPECT_TRUE(pair.connection.is_writable());
}

TEST(DatagramConnectionTest, FollowsThePathMtuDownAndUp) {
  ConnectedPair pair(kGigabitLink, 10ms, 1, kMaxPacketSize);
  uint32_t packet_size = 0;
  pair.cluster.get_options().node.send_filters.emplace_back([&](const Transmission& transmission) {
    const auto* packets = std::get_if<ConnectionPackets>(&transmission.content);
    if (packets && packets->stream_size > 10'000) packet_size = std::max(packet_size, packets->segment_size);
    return true;
  });
  for (const uint32_t mtu : {kMaxPacketSize, 1500U, kMinPacketSize, 9000U}) {
    SCOPED_TRACE(mtu);
    pair.get_server_input().update_parameters([&](LinkParameters& link) { link.mtu = mtu + kEthernetHeaderSize; });
    pair.run_for(60s);
    EXPECT_LT(pair.deliver_records(20, kMiB), 2s);
    packet_size = 0;
    pair.deliver_records(20, kMiB);
    EXPECT_EQ(packet_size + kPacketOverhead + kIpAndUdpHeaderSize, mtu);
  }
}

TEST(DatagramConnectionTest, AcceptsNoConnectionForAReplayedHandshake) {
  ConnectedPair pair;
  std::vector<Transmission> recording;
  pair.cluster.get_options().node.send_filters.emplace_back([&](const Transmission& transmission) {
    if (transmission.source == 1) recording.push_back(transmission);
    return true;
  });
  pair.deliver_records(1, 100);
  pair.client.peers.clear();
  pair.run_for(1s);
  pair.client_node.kill();
  for (const Transmission& transmission : recording) {
    pair.cluster.get_network().send(std::make_shared<Transmission>(transmission));
  }
  pair.run_for(60s);
  EXPECT_EQ(pair.server.peers.size(), 1);
  EXPECT_EQ(pair.count_server_records(), 1);
}

}  // namespace
}  // namespace treecast::sim
