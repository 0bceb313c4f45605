#include "fanout/fanout_client.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

class FanoutClientTest : public testing::Test {
 protected:
  void receive_envelope(const Address& source, const Envelope& envelope) {
    Bytes datagram;
    encode_envelope(envelope, datagram);
    client_.handle_datagram(source, datagram, [](const Address&, ByteView) {});
  }

  /// Offers 100 full batches, and returns the number accepted.
  int send_batches(Destination::Scope scope = Destination::Scope::kGroup) {
    const Channel channel;
    int count = 0;
    while (count < 100 && !client_.allocate_data({scope, {}, channel}, 64'000, 1000).empty()) ++count;
    return count;
  }

  SocketCounters counters_;
  UdpSocket socket_{{Address::from_ipv4(0x7f000001, 0)}, counters_};
  Address daemon_address_ = socket_.get_local_address();
  SendQueue queue_{socket_};
  FanoutClient client_{daemon_address_, socket_.get_local_address(), queue_};
};

TEST_F(FanoutClientTest, GroupDataWaitsForCreditOrTheNextHello) {
  EXPECT_EQ(send_batches(), 16);
  EXPECT_EQ(send_batches(Destination::Scope::kUnicast), 100);
  receive_envelope(daemon_address_, FanoutCredit{});
  EXPECT_EQ(send_batches(), 4);
  client_.poll({});
  EXPECT_EQ(send_batches(), 16);
}

TEST_F(FanoutClientTest, DeadDaemonDoesNotBlockTheSender) {
  client_.poll(client_.poll({}));
  EXPECT_EQ(send_batches(), 100);
}

TEST_F(FanoutClientTest, IgnoresEnvelopesThatAreNotFromItsDaemon) {
  const Address other_address = Address::from_ipv4(0x7f000002, daemon_address_.port);
  send_batches();
  receive_envelope(other_address, FanoutWelcome{});
  receive_envelope(other_address, FanoutCredit{});
  EXPECT_EQ(client_.carries_unicast(), std::nullopt);
  EXPECT_EQ(send_batches(), 0);
}

}  // namespace
}  // namespace treecast
