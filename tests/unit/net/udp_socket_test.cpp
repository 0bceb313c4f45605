#include "net/udp_socket.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <poll.h>

#include <numeric>
#include <thread>

#include "net/datagram_reader.h"
#include "net/route.h"
#include "net/send_queue.h"
#include "network_namespace.h"
#include "treecast/error.h"

namespace treecast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

Address make_address(const std::string& ip, uint16_t port = 0) { return Address::parse_ip(ip, port).value(); }

struct TestSocket {
  explicit TestSocket(const SocketOptions& options) : socket(options, counters) {}
  explicit TestSocket(const std::string& ip) : TestSocket(SocketOptions{make_address(ip)}) {}

  /// Queues the bytes 0, 1, 2 and so on. Returns false under back-pressure.
  bool queue_data(const SendOptions& options, uint32_t size, uint32_t segment_size) {
    const MutableByteView buffer = queue.allocate_data(options, size, segment_size);
    std::iota(buffer.begin(), buffer.end(), 0);
    return !buffer.empty();
  }

  void send_data(const SendOptions& options, uint32_t size, uint32_t segment_size) {
    ASSERT_TRUE(queue_data(options, size, segment_size) && queue.flush());
  }

  bool wait_until_readable() const {
    pollfd request{.fd = socket.get_descriptor(), .events = POLLIN};
    return poll(&request, 1, 5000) == 1;
  }

  std::vector<Bytes> receive_datagrams(size_t min_count) {
    std::vector<Bytes> datagrams;
    while (datagrams.size() < min_count && wait_until_readable()) {
      reader.read_datagrams(socket, [&](const Address& source, ByteView datagram) {
        last_source = source;
        datagrams.emplace_back(datagram.begin(), datagram.end());
      });
    }
    return datagrams;
  }

  void enable_option(int level, int name) const {
    const int value = 1;
    ASSERT_EQ(setsockopt(socket.get_descriptor(), level, name, &value, sizeof value), 0);
  }

  SocketCounters counters;
  UdpSocket socket;
  Address address = socket.get_local_address();
  SendQueue queue{socket};
  DatagramReader reader;
  Address last_source;
};

class UdpSocketPair : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    if (find_interface_index(make_address(GetParam())) == 0) GTEST_SKIP() << "this machine lacks " << GetParam();
    sender_.emplace(GetParam());
    receiver_.emplace(GetParam());
  }

  std::optional<TestSocket> sender_;
  std::optional<TestSocket> receiver_;
};
INSTANTIATE_TEST_SUITE_P(IpVersions, UdpSocketPair, testing::Values("127.0.0.1", "::1"));

TEST_P(UdpSocketPair, BatchArrivesAsSeparateDatagrams) {
  sender_->send_data({receiver_->address}, 5, 2);
  EXPECT_THAT(receiver_->receive_datagrams(3), ElementsAre(Bytes{0, 1}, Bytes{2, 3}, Bytes{4}));
  EXPECT_EQ(receiver_->last_source, sender_->address);
}

TEST_P(UdpSocketPair, ExtendedBatchKeepsTheDatagramBoundaries) {
  for (const uint32_t size : {2, 3, 2}) ASSERT_TRUE(sender_->queue_data({receiver_->address}, size, 2));
  sender_->send_data({receiver_->address}, 3, 3);
  EXPECT_THAT(receiver_->receive_datagrams(5),
              ElementsAre(Bytes{0, 1}, Bytes{0, 1}, Bytes{2}, Bytes{0, 1}, Bytes{0, 1, 2}));
}

TEST_P(UdpSocketPair, SendThreadKeepsTheOrderOfItsBuffers) {
  SendThread thread(sender_->socket);
  auto buffer = std::make_unique<SendBuffer>();
  std::vector<Bytes> expected;
  for (uint8_t index = 0; index < 100; ++index) {
    expected.push_back({index});
    buffer->append_batch({receiver_->address}, 1, 1, false)[0] = index;
    while (!thread.try_submit(buffer)) thread.wait_until_idle();
    ASSERT_TRUE(buffer->empty());
  }
  EXPECT_EQ(receiver_->receive_datagrams(expected.size()), expected);
}

TEST_P(UdpSocketPair, LargestBatchNeedsNoFallback) {
  sender_->send_data({receiver_->address}, kMaxBatchSize, kMaxBatchSize / kMaxSegmentCount + 1);
  EXPECT_THAT(receiver_->receive_datagrams(kMaxSegmentCount), SizeIs(kMaxSegmentCount));
  sender_->send_data({receiver_->address}, kMaxBatchSize, kMaxBatchSize);
  EXPECT_THAT(receiver_->receive_datagrams(1), ElementsAre(SizeIs(kMaxBatchSize)));
  EXPECT_EQ(sender_->counters.gso_failures, 0);
}

TEST_P(UdpSocketPair, RefusedGsoBatchIsSentAsSingleDatagrams) {
  // The kernel refuses GSO without checksums.
  sender_->enable_option(SOL_SOCKET, SO_NO_CHECK);
  sender_->enable_option(IPPROTO_UDP, UDP_NO_CHECK6_TX);
  receiver_->enable_option(IPPROTO_UDP, UDP_NO_CHECK6_RX);
  sender_->send_data({receiver_->address}, 4, 3);
  EXPECT_THAT(receiver_->receive_datagrams(2), ElementsAre(Bytes{0, 1, 2}, Bytes{3}));
  EXPECT_EQ(sender_->counters.gso_failures, 1);
}

TEST_P(UdpSocketPair, MessageCarriesItsDscpAndTtl) {
  const bool is_ipv4 = receiver_->address.is_ipv4();
  const int level = is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6;
  receiver_->enable_option(level, is_ipv4 ? IP_RECVTOS : IPV6_RECVTCLASS);
  receiver_->enable_option(level, is_ipv4 ? IP_RECVTTL : IPV6_RECVHOPLIMIT);
  sender_->send_data({.destination = receiver_->address, .dscp = 10, .ttl = 7}, 1, 1);
  ASSERT_TRUE(receiver_->wait_until_readable());

  alignas(cmsghdr) std::array<uint8_t, 256> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  ASSERT_EQ(recvmsg(receiver_->socket.get_descriptor(), &message, 0), 0);
  std::vector<int> values;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == level) values.push_back(*CMSG_DATA(header));
  }
  EXPECT_THAT(values, testing::UnorderedElementsAre(10 << 2, 7));
}

TEST_P(UdpSocketPair, PortIsExclusiveUntilClosed) {
  const Address address = receiver_->address;
  const auto bind_address = [&] { TestSocket duplicate(SocketOptions{address}); };
  EXPECT_THAT(bind_address, ThrowsMessage<Error>(HasSubstr(address.to_string())));
  receiver_->socket.share_port_with_groups();
  EXPECT_THROW(bind_address(), Error);
  sockaddr_storage name{};
  socklen_t name_size = sizeof(name);
  getsockname(receiver_->socket.get_descriptor(), reinterpret_cast<sockaddr*>(&name), &name_size);
  const Descriptor reusing_socket(socket(name.ss_family, SOCK_DGRAM, 0), "socket");
  const int enabled = 1;
  setsockopt(reusing_socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  EXPECT_EQ(bind(reusing_socket.get(), reinterpret_cast<sockaddr*>(&name), name_size), -1);
  EXPECT_EQ(errno, EADDRINUSE);
  receiver_.reset();
  EXPECT_NO_THROW(bind_address());
}

TEST(UdpSocket, ReceiveBufferOverflowIsCounted) {
  TestSocket sender("127.0.0.1");
  TestSocket receiver(SocketOptions{.address = make_address("127.0.0.1"), .receive_buffer_size = 8 * kKiB});
  EXPECT_EQ(receiver.socket.get_receive_buffer_size(), 8 * kKiB);
  for (int index = 0; index < 20; ++index) sender.send_data({receiver.address}, 4000, 4000);
  const size_t received_count = receiver.receive_datagrams(1).size();
  sender.send_data({receiver.address}, 1, 1);  // The kernel reports the count with the next datagram.
  receiver.receive_datagrams(1);
  EXPECT_LT(received_count, 20);
  EXPECT_EQ(receiver.counters.kernel_drops, 20 - received_count);
}

TEST(Route, UnknownInterfaceIsRefused) {
  EXPECT_THAT([] { get_interface_index("absent0"); }, ThrowsMessage<Error>(HasSubstr("absent0")));
}

TEST_F(NetworkNamespaceTest, RouteHasLocalAddressInterfaceAndMtu) {
  for (const std::string prefix : {"10.201.0.", "fd77::"}) {
    const Route route = find_route(make_address(prefix + "2", 7400)).value();
    EXPECT_EQ(route.local_address, make_address(prefix + "1"));
    EXPECT_EQ(route.interface_index, get_interface_index("test0"));
    EXPECT_EQ(route.mtu, 1400);
    EXPECT_TRUE(is_local_address(route.local_address));
    EXPECT_FALSE(is_local_address(make_address(prefix + "2")));
  }
  EXPECT_FALSE(find_route(make_address("10.78.0.1", 7400)));
}

TEST_F(NetworkNamespaceTest, DualStackSocketExchangesIpv4Datagrams) {
  TestSocket dual_stack("::");
  TestSocket ipv4("127.0.0.1");
  dual_stack.send_data({.destination = ipv4.address, .dscp = 8, .ttl = 3}, 2, 1);
  ASSERT_THAT(ipv4.receive_datagrams(2), SizeIs(2));
  ipv4.send_data({ipv4.last_source}, 1, 1);
  ASSERT_THAT(dual_stack.receive_datagrams(1), SizeIs(1));
  EXPECT_EQ(dual_stack.last_source, ipv4.address);
}

TEST_F(NetworkNamespaceTest, FailedSendDropsOnlyItsOwnDatagrams) {
  TestSocket sender("0.0.0.0");
  TestSocket receiver("127.0.0.1");
  sender.queue_data({receiver.address}, 1, 1);
  sender.queue_data({make_address("10.201.0.2", 7400)}, 1372, 1372);
  sender.queue_data({make_address("10.201.0.2", 7400)}, 1373, 1373);
  sender.queue_data({make_address("10.201.0.2", 7400)}, 3000, 1500);
  sender.queue_data({make_address("10.78.0.1", 7400)}, 1, 1);
  sender.send_data({receiver.address}, 2, 2);
  EXPECT_THAT(receiver.receive_datagrams(2), ElementsAre(SizeIs(1), SizeIs(2)));
  EXPECT_EQ(sender.counters.oversized_sends, 2);
  EXPECT_EQ(sender.counters.send_errors, 1);
  EXPECT_EQ(sender.counters.gso_failures, 0);
}

TEST_F(NetworkNamespaceTest, FullSocketBufferRefusesDataButKeepsControlMessages) {
  run_command("tc qdisc add dev test0 root tbf rate 8kbit burst 2000 limit 100000000");
  TestSocket sender(SocketOptions{.address = make_address("0.0.0.0"), .send_buffer_size = 64 * kKiB});
  TestSocket receiver("127.0.0.1");
  int batch_count = 0;
  while (sender.queue_data({make_address("10.201.0.2", 7400)}, 60'000, 1000)) ASSERT_LT(++batch_count, 100);

  const MutableByteView message = sender.queue.allocate_message({receiver.address}, 1);
  ASSERT_THAT(message, SizeIs(1));
  message[0] = 42;
  EXPECT_FALSE(sender.queue.flush());

  run_command("tc qdisc del dev test0 root");
  EXPECT_TRUE(sender.queue.flush());
  EXPECT_THAT(receiver.receive_datagrams(1), ElementsAre(Bytes{42}));
}

TEST_F(NetworkNamespaceTest, FullInterfaceQueueBlocksGroupDataUntilATimeout) {
  run_command("tc qdisc add dev test0 root tbf rate 8bit burst 2000 limit 3000");
  for (const auto& [ip, group] : {std::pair("10.201.0.1", "239.1.2.3"), std::pair("fd77::1", "ff15::1")}) {
    TestSocket sender(ip);
    sender.socket.set_multicast_interface(get_interface_index("test0"));
    for (int count = 0; count < 8; ++count) ASSERT_TRUE(sender.queue_data({make_address(group, 7400)}, 1000, 1000));
    EXPECT_FALSE(sender.queue.flush()) << group;
    EXPECT_EQ(sender.counters.send_errors, 0);

    std::this_thread::sleep_for(60ms);
    EXPECT_TRUE(sender.queue.flush()) << group;
    EXPECT_GT(sender.counters.send_errors.exchange(0), 0);
    if (!sender.address.is_ipv4()) continue;
    sender.send_data({make_address("10.201.0.2", 7400)}, 1000, 1000);
    EXPECT_EQ(sender.counters.send_errors, 1) << "a unicast drop after a group drop must be detected";
  }
}

TEST_F(NetworkNamespaceTest, ReadingEmptiesTheErrorQueue) {
  TestSocket sender("127.0.0.1");
  sender.enable_option(IPPROTO_IP, IP_RECVERR);
  sender.send_data({make_address("127.0.0.1", 7400)}, 1, 1);
  ASSERT_TRUE(sender.wait_until_readable());
  sender.reader.read_datagrams(sender.socket, [](const Address&, ByteView) { ADD_FAILURE(); });
  pollfd request{.fd = sender.socket.get_descriptor()};
  EXPECT_EQ(poll(&request, 1, 0), 0);
}

TEST_F(NetworkNamespaceTest, ClosedPortFailsNoSendAfterGroupData) {
  TestSocket sender("10.201.0.1");
  TestSocket receiver("10.201.0.1");
  sender.socket.set_multicast_interface(get_interface_index("test0"));
  for (const Address& address : {make_address("239.1.2.3", 7400), make_address("10.201.0.1", 7400), receiver.address}) {
    sender.send_data({address}, 1, 1);
  }
  EXPECT_THAT(receiver.receive_datagrams(1), SizeIs(1));
  EXPECT_EQ(sender.counters.send_errors, 0);
}

}  // namespace
}  // namespace treecast
