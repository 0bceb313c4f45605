#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "base/tagged_codec.h"
#include "crypto/datagram.h"
#include "protocol/forwarding/tunnel.h"

namespace treecast {
namespace {

constexpr uint32_t kSiteSize = 3;

/// Node 3s is an ordinary member of site s, and the next two are its gateways.
Address get_address(uint32_t node) { return Address::from_ipv4(0x7f000001 + node, 7400); }

Roster create_roster(bool has_gateways = true) {
  std::vector<RosterRow> rows;
  for (uint32_t node = 0; node < 2 * kSiteSize; ++node) {
    rows.push_back({.name = std::to_string(node),
                    .address = get_address(node),
                    .site = std::to_string(node / kSiteSize),
                    .is_gateway = has_gateways && node % kSiteSize > 0});
  }
  return build_roster(std::move(rows));
}

class ForwardingTest : public testing::Test {
 protected:
  struct Packet {
    Address source;
    Address recipient;
    Bytes bytes;
  };

  struct Node {
    Node(ForwardingTest& test, const Address& address)
        : output([&test, address](const Address& recipient, size_t, const TunnelEnvelope& envelope) {
            test.packets_.push_back({address, recipient, encode_tagged(envelope)});
          }),
          tunnel(table, output, test.random_()),
          relay(table, output, std::ref(test.random_)) {}

    EnvelopeOutput output;
    GatewayTable table;
    Tunnel tunnel;
    EnvelopeRelay relay;
    std::vector<Tunnel::Delivery> deliveries;
  };

  ForwardingTest() {
    for (uint32_t node = 0; node < 2 * kSiteSize; ++node)
      nodes_.try_emplace(get_address(node), *this, get_address(node));
    get_node(0).table.add_roster({roster_, 1, 0});
  }

  Node& get_node(uint32_t node) { return nodes_.at(get_address(node)); }

  /// Returns the number of times that the datagram is delivered. packets_ then holds all that was sent.
  size_t send_datagram(uint32_t origin, uint32_t destination, const Bytes& datagram = Bytes(100)) {
    packets_.clear();
    get_node(destination).deliveries.clear();
    get_node(origin).tunnel.send_datagram(get_address(destination), 0, 0, datagram, now_);
    for (size_t index = 0; index < packets_.size(); ++index) deliver_packet(packets_[index]);
    for (const Tunnel::Delivery& delivery : get_node(destination).deliveries) {
      EXPECT_EQ(delivery.origin, get_address(origin));
      EXPECT_EQ(delivery.datagram, datagram);
    }
    return get_node(destination).deliveries.size();
  }

  void deliver_packet(Packet packet) {
    if (silent_addresses_.contains(packet.recipient) || cut_links_.contains({packet.source, packet.recipient})) return;
    Node& node = nodes_.at(packet.recipient);
    TunnelEnvelope envelope = decode_tagged<TunnelEnvelope>(packet.bytes).value();
    if (const auto* challenge = std::get_if<AddressChallenge>(&envelope.body))
      return node.output(packet.source, 0, {AddressProof{challenge->token}});
    if (const auto* proof = std::get_if<AddressProof>(&envelope.body)) return node.relay.handle_proof(*proof, 0, now_);
    auto& datagram = std::get<ForwardedDatagram>(envelope.body);
    datagram.trace.push_back(packet.source);
    if (!datagram.route.empty()) return node.relay.forward_datagram(std::move(datagram), 0, now_);
    if (auto delivery = node.tunnel.receive_datagram(std::move(datagram), now_)) node.deliveries.push_back(*delivery);
  }

  const Roster roster_ = create_roster();
  std::mt19937_64 random_;
  TimePoint now_{100s};
  std::map<Address, Node> nodes_;
  std::vector<Packet> packets_;
  std::set<Address> silent_addresses_;
  std::set<std::pair<Address, Address>> cut_links_;
};

TEST_F(ForwardingTest, NodeWithoutARosterRepliesAndBothSettleOnOnePath) {
  EXPECT_FALSE(get_node(3).tunnel.is_required(get_address(0), now_));
  EXPECT_EQ(send_datagram(0, 3), 1U);
  EXPECT_TRUE(get_node(3).tunnel.is_required(get_address(0), now_));
  EXPECT_EQ(send_datagram(3, 0), 1U);
  for (const auto& [origin, destination] : {std::pair(0, 3), std::pair(3, 0)}) {
    EXPECT_EQ(send_datagram(origin, destination), 1U);
    EXPECT_EQ(packets_.size(), 3U);
  }
  EXPECT_FALSE(get_node(3).tunnel.is_required(get_address(0), now_ + 1min));
}

TEST_F(ForwardingTest, FirstDatagramPassesWithAnyOneGatewayOfEachSiteDown) {
  for (const uint32_t near : {1, 2}) {
    for (const uint32_t far : {4, 5}) {
      now_ += 300ms;
      silent_addresses_ = {get_address(near), get_address(far)};
      EXPECT_EQ(send_datagram(0, 3), 1U);
      EXPECT_EQ(send_datagram(3, 0), 1U);
    }
  }
}

TEST_F(ForwardingTest, EachDirectionFindsItsOwnPath) {
  ASSERT_EQ(send_datagram(0, 3), 1U);
  ASSERT_EQ(send_datagram(3, 0), 1U);
  cut_links_ = {{get_address(4), get_address(3)}, {get_address(3), get_address(5)}};
  now_ += 300ms;
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(send_datagram(0, 3), 1U);
    EXPECT_EQ(send_datagram(3, 0), 1U);
  }
}

TEST_F(ForwardingTest, LargestEnvelopeHasTheSizeOfTheDatagram) {
  constexpr size_t kMinSize = kMinPacketSize - 28;
  for (const size_t size : {1, 440, 500, 548, 549, 1252, 1472, 8972, 64'972}) {
    Bytes datagram(size);
    std::iota(datagram.begin(), datagram.end(), 0);
    ASSERT_EQ(send_datagram(0, 3, datagram), 1U);
    size_t largest_size = 0;
    for (const Packet& packet : packets_)
      largest_size = std::max(largest_size, packet.bytes.size() + kDatagramOverhead);
    EXPECT_EQ(std::max(largest_size, kMinSize), std::max(size, kMinSize));
  }
}

TEST_F(ForwardingTest, AddressOutsideTheRosterGetsOnlyChallengesUntilItAnswers) {
  silent_addresses_ = {get_address(3)};
  EXPECT_EQ(send_datagram(0, 3), 0U);
  size_t challenge_count = 0;
  for (const Packet& packet : packets_) {
    if (packet.recipient != get_address(3)) continue;
    EXPECT_TRUE(std::holds_alternative<AddressChallenge>(decode_tagged<TunnelEnvelope>(packet.bytes).value().body));
    ++challenge_count;
  }
  EXPECT_EQ(challenge_count, 2U);
  packets_.clear();
  get_node(4).relay.handle_proof({12345}, 0, now_);
  EXPECT_TRUE(packets_.empty());
}

TEST_F(ForwardingTest, RosterOfTheHighestGenerationHolds) {
  const Roster open_roster = create_roster(false);
  Node& node = get_node(0);
  node.table.add_roster({open_roster, 0, 0});
  EXPECT_TRUE(node.tunnel.is_required(get_address(3), now_));
  EXPECT_FALSE(node.tunnel.is_required(get_address(1), now_));
  node.table.add_roster({open_roster, 2, 0});
  node.table.add_roster({roster_, 1, 0});
  EXPECT_TRUE(node.tunnel.is_unused());
}

}  // namespace
}  // namespace treecast
