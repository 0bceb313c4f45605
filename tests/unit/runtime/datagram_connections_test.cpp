#include <gtest/gtest.h>

#include <random>

#include "connector_node.h"

namespace treecast {
namespace {

TEST(DatagramConnections, DeliversEachPayloadInOneBufferUnderAnyKeyOfTheAcceptor) {
  for (const uint32_t packet_size : {kMinPacketSize, kStandardPacketSize, kMaxPacketSize}) {
    SCOPED_TRACE(packet_size);
    const ReceiverKey key = generate_receiver_key();
    const ConnectorNode client({key});
    const ConnectorNode server({generate_receiver_key(), key});
    const Service service{{.id = 5}, 6, packet_size};
    const auto listener = server.get_connector().open_listener(service);
    const auto connection = client.get_connector().open_connection(server.runtime->get_local_address(), service);
    const auto bytes = std::make_shared<Bytes>(kMaxRecordPayloadSize);
    std::ranges::generate(*bytes, std::mt19937(packet_size));
    const SharedBytes shared{bytes, *bytes};
    constexpr uint8_t kRecordCount = 100;
    const auto get_size = [](uint64_t index) { return 1 + index * index * 100; };
    for (uint8_t index = 0; index < kRecordCount; ++index) {
      Record record{Bytes(index, index)};
      record.payload.append(shared.slice({0, get_size(index) / 3}));
      record.payload.append(shared.slice({get_size(index) / 3, get_size(index)}));
      connection->send_record(std::move(record));
    }

    std::unique_ptr<Connection> accepted;
    ASSERT_TRUE(run_until({&client, &server}, [&] { return (accepted = listener->accept_connection()) != nullptr; }));
    for (uint8_t index = 0; index < kRecordCount; ++index) {
      Record record;
      ASSERT_TRUE(run_until({&client, &server}, [&] {
        std::optional<Record> next = accepted->receive_record();
        if (next) record = std::move(*next);
        return next.has_value();
      }));
      ASSERT_EQ(record.message, Bytes(index, index));
      ASSERT_EQ(record.payload.pieces.size(), 1);
      ASSERT_TRUE(std::ranges::equal(record.payload.pieces[0].bytes, shared.bytes.first(get_size(index))));
    }
    EXPECT_EQ(server.runtime->get_counters().at("authentication_failures"), 0);
  }
}

TEST(DatagramConnections, RejectsAPeerWithoutTheClusterKey) {
  const ConnectorNode client({generate_receiver_key()});
  const ConnectorNode server({generate_receiver_key()});
  const auto listener = server.get_connector().open_listener({});
  const auto connection = client.get_connector().open_connection(server.runtime->get_local_address(), {});
  ASSERT_TRUE(
      run_until({&client, &server}, [&] { return server.runtime->get_counters().at("wrong_key_packets") > 1; }));
  EXPECT_EQ(connection->get_state(), ConnectionState::kConnecting);
  EXPECT_EQ(listener->accept_connection(), nullptr);
  EXPECT_EQ(server.runtime->get_counters().at("packets_sent"), 0);
}

TEST(DatagramConnections, TellsThePeerWhenTheRuntimeEnds) {
  const ReceiverKey key = generate_receiver_key();
  const ConnectorNode client({key});
  ConnectorNode server({key});
  auto listener = server.get_connector().open_listener({});
  const auto connection = client.get_connector().open_connection(server.runtime->get_local_address(), {});
  std::unique_ptr<Connection> accepted;
  ASSERT_TRUE(run_until({&client, &server}, [&] { return (accepted = listener->accept_connection()) != nullptr; }));
  accepted.reset();
  listener.reset();
  server.runtime.reset();
  EXPECT_TRUE(run_until({&client}, [&] { return connection->get_state() == ConnectionState::kClosed; }));
}

}  // namespace
}  // namespace treecast
