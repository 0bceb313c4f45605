#include "net/tcp/tcp_connector.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "crypto/datagram.h"
#include "net/socket_address.h"
#include "test_records.h"

namespace treecast {
namespace {

const Service kService{.channel = {.id = 7}, .session_tag = 9};
const Address kLoopback = Address::from_ipv4(0x7f000001, 0);

Address get_address(const TcpSocket& socket) { return get_bound_address(socket.get_descriptor()); }

struct Node {
  Node(EventLoop& loop, const Address& address, size_t thread_count)
      : connector(loop, {address, [this]() -> const auto& { return keys;
}, [this](TransferId, const Address&) { return keys.front(); }, {
  thread_count, 0
}
}  // namespace
) {}

std::vector<ClusterKey> keys{ClusterKey{1}};
TcpConnector connector;
};  // namespace treecast

/// The parameter is the number of threads. Both nodes share one event loop.
class TcpConnectorTest : public testing::TestWithParam<size_t> {
 protected:
  /// Checks `condition` only after an event, as the runtime polls the protocol, so a missing wake-up fails the test.
  void wait_until(const std::function<bool()>& condition) {
    const TimePoint timeout = TimePoint::clock::now() + 60s;
    while (true) {
      const bool is_met = condition();
      const TimePoint now = TimePoint::clock::now();
      const TimePoint deadline = std::min({timeout, client_.connector.flush(now), server_.connector.flush(now)});
      if (is_met) return;
      loop_.run_once(deadline);
      if (TimePoint::clock::now() >= timeout) throw std::runtime_error("the condition was not met within 60 s");
    }
  }
  /// For a condition that causes no event.
  void poll_until(const std::function<bool()>& condition) {
    wait_until([&] {
      loop_.post([] {});
      return condition();
    });
  }
  void wait_for_closure(const Connection& connection) {
    wait_until([&] { return connection.get_state() == ConnectionState::kClosed; });
  }
  void open_pair() {
    outgoing_ = client_.connector.open_connection(server_address_, kService);
    incoming_ = wait_for_connection(*listener_);
    move_to_threads();
  }
  /// Ends the period over which the connectors measure their rate.
  void move_to_threads() {
    flush_time_ = std::max(flush_time_, TimePoint::clock::now()) + 30ms;
    client_.connector.flush(flush_time_);
    server_.connector.flush(flush_time_);
  }
  std::unique_ptr<Connection> wait_for_connection(Listener& listener) {
    std::unique_ptr<Connection> connection;
    wait_until([&] { return (connection = listener.accept_connection()) != nullptr; });
    return connection;
  }
  Record wait_for_record(Connection& connection) {
    std::optional<Record> record;
    wait_until([&] { return (record = connection.receive_record()).has_value(); });
    return record.value_or(Record{});
  }
  std::unique_ptr<TcpSocket> open_raw_socket(const Address& address) {
    return TcpSocket::open_connecting_socket(kLoopback, address, 0, kStandardPacketSize);
  }
  /// Appends what `socket` holds to `bytes`. Returns false at the end of the connection.
  static bool read_raw_bytes(TcpSocket& socket, Bytes& bytes) {
    Bytes buffer(64 * kKiB);
    const iovec vector{buffer.data(), buffer.size()};
    const std::optional<size_t> size = socket.receive_bytes({&vector, 1});
    bytes.insert(bytes.end(), buffer.data(), buffer.data() + size.value_or(0));
    return size.has_value();
  }
  void wait_for_closure(TcpSocket& socket) {
    Bytes bytes;
    poll_until([&] { return !read_raw_bytes(socket, bytes); });
  }
  /// Opens the pair through two raw sockets, and returns all that the client has sent.
  Bytes open_pair_through_proxy() {
    const std::unique_ptr<TcpSocket> proxy = TcpSocket::open_listening_socket(kLoopback);
    outgoing_ = client_.connector.open_connection(get_address(*proxy), kService);
    poll_until([&] { return (client_side_ = proxy->accept_socket()) != nullptr; });
    server_side_ = open_raw_socket(server_address_);
    Bytes client_bytes;
    poll_until([&] {
      Bytes request;
      Bytes reply;
      read_raw_bytes(*client_side_, request);
      read_raw_bytes(*server_side_, reply);
      server_side_->send_bytes(request);
      client_side_->send_bytes(reply);
      client_bytes.insert(client_bytes.end(), request.begin(), request.end());
      return (incoming_ = listener_->accept_connection()) != nullptr;
    });
    move_to_threads();
    return client_bytes;
  }
  Bytes intercept_record(const Record& record) {
    outgoing_->send_record(record);
    Bytes bytes;
    poll_until([&] { return read_raw_bytes(*client_side_, bytes) && bytes.size() == get_sealed_size(record); });
    return bytes;
  }

  EventLoop loop_;
  TimePoint flush_time_;
  Node client_{loop_, kLoopback, GetParam()};
  Node server_{loop_, kLoopback, GetParam()};
  Address server_address_ = server_.connector.get_listen_address().value();
  std::unique_ptr<Listener> listener_ = server_.connector.open_listener(kService);
  std::unique_ptr<Connection> outgoing_;
  std::unique_ptr<Connection> incoming_;
  std::unique_ptr<TcpSocket> client_side_;
  std::unique_ptr<TcpSocket> server_side_;
};

INSTANTIATE_TEST_SUITE_P(ThreadCounts, TcpConnectorTest, testing::Values(0, 2));

TEST_P(TcpConnectorTest, DeliversRecordsThatWereQueuedWhileConnecting) {
  const std::vector expected{create_record(0, 0, 0), create_record(kMaxRecordMessageSize, kMaxRecordPayloadSize, 1),
                             create_record(10, 0, 2), create_record(0, 1, 3)};
  outgoing_ = client_.connector.open_connection(server_address_, kService);
  EXPECT_EQ(outgoing_->get_state(), ConnectionState::kConnecting);
  for (const Record& record : expected) outgoing_->send_record(record);
  EXPECT_FALSE(outgoing_->is_writable());
  incoming_ = wait_for_connection(*listener_);
  for (const Record& record : expected) EXPECT_TRUE(is_same_record(wait_for_record(*incoming_), record));
  EXPECT_EQ(outgoing_->get_state(), ConnectionState::kOpen);
}

TEST_P(TcpConnectorTest, CarriesSeveralConnectionsInBothDirectionsInOrder) {
  constexpr int kRecordCount = 60;
  struct End {
    std::unique_ptr<Connection> connection;
    int sent_count = 0;
    int received_count = 0;
  };
  const auto create_numbered_record = [](int number) {
    return create_record(number, number % 3 == 0 ? 0 : number * 7919, number);
  };
  std::vector<End> ends;
  for (int count = 0; count < 3; ++count) {
    open_pair();
    ends.push_back({std::move(outgoing_)});
    ends.push_back({std::move(incoming_)});
  }
  wait_until([&] {
    for (auto& [connection, sent_count, received_count] : ends) {
      while (sent_count < kRecordCount && connection->is_writable())
        connection->send_record(create_numbered_record(sent_count++));
      while (const std::optional<Record> record = connection->receive_record())
        EXPECT_TRUE(is_same_record(*record, create_numbered_record(received_count++)));
    }
    return std::ranges::all_of(ends, [&](const End& end) { return end.received_count == kRecordCount; });
  });
}

TEST_P(TcpConnectorTest, MovesToAThreadInTheMiddleOfARecord) {
  outgoing_ = client_.connector.open_connection(server_address_, kService);
  const Record record = create_record(1, kMiB, 1);
  for (int count = 0; count < 10; ++count) outgoing_->send_record(record);
  incoming_ = wait_for_connection(*listener_);
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(is_same_record(wait_for_record(*incoming_), record));
    move_to_threads();
  }
}

TEST_P(TcpConnectorTest, StopsReadingWhileRecordsAreNotTaken) {
  constexpr size_t kRecordCount = 100;  // More than the socket buffers hold.
  open_pair();
  const Record record = create_record(1, kMiB, 1);
  for (size_t count = 0; count < kRecordCount; ++count) outgoing_->send_record(record);
  poll_until([&] { return incoming_->get_received_size() > RecordStream::kMaxReceivedQueueSize; });
  while (loop_.run_once(TimePoint::clock::now() + 100ms)) continue;
  EXPECT_FALSE(outgoing_->is_writable());
  for (size_t count = 0; count < kRecordCount; ++count) EXPECT_EQ(wait_for_record(*incoming_).payload.size, kMiB);
  wait_until([&] { return outgoing_->is_writable(); });
}

TEST_P(TcpConnectorTest, DestructionClosesThePeerAndKeepsItsReceivedRecords) {
  open_pair();
  const Record record = create_record(3, 100, 1);
  outgoing_->send_record(record);
  wait_until([&] { return incoming_->get_received_size() == get_sealed_size(record); });
  outgoing_.reset();
  incoming_->send_record(record);
  wait_for_closure(*incoming_);
  incoming_->send_record(record);
  EXPECT_TRUE(is_same_record(incoming_->receive_record().value(), record));
  EXPECT_FALSE(incoming_->receive_record());
}

TEST_P(TcpConnectorTest, RefusesAnotherServiceOrKey) {
  wait_for_closure(*client_.connector.open_connection(server_address_, {.channel = {.id = 8}, .session_tag = 9}));
  wait_for_closure(*client_.connector.open_connection(server_address_, {.channel = {.id = 7}, .session_tag = 8}));
  client_.keys = {ClusterKey{2}};
  wait_until([] { return true; });
  wait_for_closure(*client_.connector.open_connection(server_address_, kService));
  EXPECT_FALSE(listener_->accept_connection());
}

TEST_P(TcpConnectorTest, LatestListenerGetsTheConnections) {
  std::unique_ptr<Listener> latest = server_.connector.open_listener(kService);
  outgoing_ = client_.connector.open_connection(server_address_, kService);
  wait_for_connection(*latest);
  EXPECT_FALSE(listener_->accept_connection());
  latest.reset();
  open_pair();
  listener_.reset();
  wait_for_closure(*client_.connector.open_connection(server_address_, kService));
  EXPECT_EQ(incoming_->get_state(), ConnectionState::kOpen);
}

TEST_P(TcpConnectorTest, AcceptsEachKeyOfTheRingUntilItIsRemoved) {
  server_.keys = {ClusterKey{2}, ClusterKey{1}};
  open_pair();
  server_.keys.pop_back();
  wait_for_closure(*outgoing_);
  EXPECT_EQ(incoming_->get_state(), ConnectionState::kClosed);
}

TEST_P(TcpConnectorTest, FollowsAnAddressChangeAndWaitsForAnOccupiedPort) {
  open_pair();
  std::unique_ptr<TcpSocket> occupant = TcpSocket::open_listening_socket(Address::from_ipv4(0x7f000002, 0));
  const Address old_address = std::exchange(server_address_, get_address(*occupant));
  server_.connector.change_address(server_address_);
  wait_for_closure(*outgoing_);
  wait_for_closure(*client_.connector.open_connection(old_address, kService));
  EXPECT_TRUE(server_.connector.get_listen_failure());
  occupant.reset();
  server_.connector.flush(TimePoint::clock::now() + TcpConnector::kListenRetryInterval);
  EXPECT_FALSE(server_.connector.get_listen_failure());
  open_pair();
}

TEST_P(TcpConnectorTest, ClosesUnauthenticatedConnections) {
  for (const Bytes& input :
       {Bytes{'G', 'E', 'T'}, Bytes{kWireVersion, 255, 255, 0, 0}, Bytes{kWireVersion, 0, 0, 0, 0}}) {
    const std::unique_ptr<TcpSocket> socket = open_raw_socket(server_address_);
    poll_until([&] { return socket->send_bytes(input) == input.size(); });
    wait_for_closure(*socket);
  }

  std::vector<std::unique_ptr<TcpSocket>> silent_sockets(TcpConnector::kMaxHandshakeCount + 1);
  for (auto& socket : silent_sockets) socket = open_raw_socket(server_address_);
  wait_for_closure(*silent_sockets.front());
  open_pair();
  server_.connector.flush(TimePoint::clock::now() + TcpConnector::kHandshakeTimeout);
  wait_for_closure(*silent_sockets.back());
  EXPECT_EQ(incoming_->get_state(), ConnectionState::kOpen);
}

TEST_P(TcpConnectorTest, RejectsAReplayedHandshake) {
  const Bytes client_bytes = open_pair_through_proxy();
  const std::unique_ptr<TcpSocket> socket = open_raw_socket(server_address_);
  poll_until([&] { return socket->send_bytes(client_bytes) == client_bytes.size(); });
  wait_for_closure(*socket);
  EXPECT_FALSE(listener_->accept_connection());
}

TEST_P(TcpConnectorTest, CountsTheBytesOfAnIncompleteRecordAndClosesIfItIsCorrupted) {
  open_pair_through_proxy();
  Bytes bytes = intercept_record(create_record(1, 10'000, 1));
  bytes.back() ^= 1;
  for (size_t size = 100; size <= 300; size += 100) {
    server_side_->send_bytes(ByteView(bytes).subspan(size - 100, 100));
    poll_until([&] { return incoming_->get_received_size() == size; });
  }
  server_side_->send_bytes(ByteView(bytes).subspan(300));
  wait_for_closure(*incoming_);
  EXPECT_FALSE(incoming_->receive_record());
}

TEST_P(TcpConnectorTest, MarksBothDirectionsWithTheDscp) {
  const Service service{.channel = {.id = 1, .dscp = 10}};
  listener_ = server_.connector.open_listener(service);
  outgoing_ = client_.connector.open_connection(server_address_, service);
  incoming_ = wait_for_connection(*listener_);
  int marked_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int value = 0;
    socklen_t size = sizeof value;
    getsockopt(std::stoi(entry.path().filename()), IPPROTO_IP, IP_TOS, &value, &size);
    marked_count += value >> 2 == 10;
  }
  EXPECT_EQ(marked_count, 2);
}

}  // namespace
}  // namespace treecast
