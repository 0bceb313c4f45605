#include <gmock/gmock.h>

#include "connector_node.h"
#include "net/socket_address.h"
#include "net/tcp/tcp_socket.h"

namespace treecast {
namespace {

class TcpConnectionsTest : public testing::Test {
 protected:
  /// Returns whether a record arrives on a new connection.
  bool can_send_record(const ConnectorNode& server) {
    const auto listener = server.get_connector().open_listener({});
    const auto connection = client_.get_connector().open_connection(server.runtime->get_local_address(), {});
    connection->send_record({Bytes{1, 2, 3}});
    std::vector<std::unique_ptr<Connection>> accepted;  // Includes the attempts that the client abandons.
    return run_until({&client_, &server}, [&] {
      if (auto next = listener->accept_connection()) accepted.push_back(std::move(next));
      return std::ranges::any_of(accepted, [](const auto& candidate) {
        return candidate->receive_record().value_or(Record{}).message == Bytes{1, 2, 3};
      });
    });
  }
  uint64_t get_fallback_count() const { return client_.runtime->get_counters().at("tcp_fallbacks"); }

  std::vector<ReceiverKey> keys_{generate_receiver_key()};
  // No other test uses these addresses, so nothing occupies the TCP ports.
  Address server_address_ = Address::from_ipv4(0x7f4d0001, 0);
  Address changed_address_ = Address::from_ipv4(0x7f4d0002, 0);
  ConnectorNode client_{keys_, "tcp"};
};

TEST_F(TcpConnectionsTest, UsesTcpAtTheCurrentAddressOfTheUdpSocket) {
  const ConnectorNode server(keys_, "tcp", server_address_);
  EXPECT_TRUE(can_send_record(server));
  server.runtime->change_address(changed_address_);
  server.run_turn();
  EXPECT_TRUE(can_send_record(server));
  EXPECT_EQ(get_fallback_count(), 0);
}

TEST_F(TcpConnectionsTest, FallsBackIfThePeerRefusesTcp) {
  EXPECT_TRUE(can_send_record(ConnectorNode(keys_, "datagram", server_address_)));
  EXPECT_EQ(get_fallback_count(), 1);
}

TEST_F(TcpConnectionsTest, FallsBackIfASilentProgramOccupiesThePort) {
  const std::unique_ptr<TcpSocket> occupant = TcpSocket::open_listening_socket(server_address_);
  const ConnectorNode server(keys_, "tcp", get_bound_address(occupant->get_descriptor()));
  EXPECT_THAT(server.runtime->get_warnings(TimePoint::clock::now()),
              testing::Contains(testing::HasSubstr("cannot listen on TCP address")));
  EXPECT_TRUE(can_send_record(server));
  EXPECT_EQ(get_fallback_count(), 1);
}

}  // namespace
}  // namespace treecast
