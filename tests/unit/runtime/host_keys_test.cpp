#include <gtest/gtest.h>

#include "base/hex.h"
#include "connector_node.h"
#include "crypto/follower_key.h"
#include "protocol/identity/receipts.h"
#include "runtime/report_signature.h"

namespace treecast {
namespace {

std::shared_ptr<const Identity> create_identity(uint8_t number) {
  return std::make_shared<Identity>(Signer(SigningSeed{number}));
}

/// The parameter selects the engine. Member 0 has a host key, and member 1 has none.
class MemberAuthenticationTest : public testing::TestWithParam<const char*> {
 protected:
  /// Returns the member for which the server accepts a record that the client sends as `member`. Connections with the
  /// right key, which start later and send `kMarker`, end the wait.
  std::optional<MemberIndex> connect_as(MemberIndex member, const std::shared_ptr<const Identity>& identity,
                                        int max_round_count = 3) {
    const Bytes kMarker{9};
    const auto listener = server_.get_connector().open_listener({.topology = topology_});
    const Address address = server_.runtime->get_local_address();
    const auto connection = client_.get_connector().open_connection(address, {.member = member, .identity = identity});
    connection->send_record({Bytes{1}});
    std::optional<MemberIndex> accepted_member;
    std::vector<std::unique_ptr<Connection>> accepted;
    for (int round = 0; round < max_round_count && !accepted_member; ++round) {
      const auto control = client_.get_connector().open_connection(address, {.identity = create_identity(1)});
      control->send_record({kMarker});
      EXPECT_TRUE(run_until({&client_, &server_}, [&] {
        while (auto next = listener->accept_connection()) accepted.push_back(std::move(next));
        bool has_marker = false;
        for (const auto& candidate : accepted) {
          const std::optional<Record> record = candidate->receive_record();
          if (record && record->message != kMarker) accepted_member = candidate->get_peer_member();
          has_marker |= record && record->message == kMarker;
        }
        return has_marker;
      }));
    }
    return accepted_member;
  }

  std::shared_ptr<const Topology> topology_ =
      build_topology(build_roster({{.name = "a",
                                    .address = Address::from_ipv4(0x7f000001, 1),
                                    .public_key = create_identity(1)->get_public_key()},
                                   {.name = "b", .address = Address::from_ipv4(0x7f000001, 2)}}),
                     {});
  std::vector<ReceiverKey> keys_{generate_receiver_key()};
  ConnectorNode server_{keys_, GetParam(), Address::from_ipv4(0x7f4e0001, 0)};
  ConnectorNode client_{keys_, GetParam()};
};

TEST_P(MemberAuthenticationTest, OnlyTheOwnerOfAHostKeyConnectsAsItsMember) {
  EXPECT_EQ(connect_as(0, create_identity(1), /*max_round_count=*/200), 0);
  EXPECT_EQ(connect_as(1, nullptr, /*max_round_count=*/200), 1);
  EXPECT_EQ(connect_as(0, create_identity(2)), std::nullopt);
  EXPECT_EQ(connect_as(0, nullptr), std::nullopt);
  EXPECT_EQ(connect_as(2, nullptr), std::nullopt);
}

TEST(FollowerAuthenticationTest, EachServiceAcceptsOnlyItsOwnSecrets) {
  const ReceiverKey key = generate_receiver_key();
  const std::vector<ClusterKey> secrets{derive_follower_key(key).sender.cluster_key};
  ConnectorNode server({key}, "tcp", Address::from_ipv4(0x7f4e0001, 0));
  ConnectorNode client({key}, "tcp");
  const auto member_listener = server.get_connector().open_listener({.channel = {1}});
  const auto follower_listener = server.get_connector().open_listener({.follower_secrets = secrets});
  const auto connect = [&](const Service& service) {
    return client.get_connector().open_connection(server.runtime->get_local_address(), service);
  };
  const auto identity = create_identity(1);
  const auto to_members = connect({.channel = {1}, .identity = identity, .follower_secrets = secrets});
  const auto with_cluster_key = connect({.identity = identity, .follower_secrets = {key.cluster_key}});
  const auto follower = connect({.identity = identity, .follower_secrets = secrets});
  std::vector<std::unique_ptr<Connection>> accepted;
  ASSERT_TRUE(run_until({&client, &server}, [&] {
    EXPECT_FALSE(member_listener->accept_connection());
    while (auto connection = follower_listener->accept_connection()) accepted.push_back(std::move(connection));
    return !accepted.empty() && to_members->get_state() == ConnectionState::kClosed &&
           with_cluster_key->get_state() == ConnectionState::kClosed;
  }));
  ASSERT_EQ(accepted.size(), 1);
  EXPECT_EQ(accepted.front()->get_follower_key(), identity->get_public_key());
}

INSTANTIATE_TEST_SUITE_P(Engines, MemberAuthenticationTest, testing::Values("tcp", "datagram"));

TEST(GroupKeyTest, OnlyTheLatestKeyOfTheTransferOpensItsDatagrams) {
  const std::vector<ReceiverKey> keys{generate_receiver_key()};
  KeyRing sender(keys);
  KeyRing member(keys);
  KeyRing removed_member(keys);
  for (KeyRing* ring : {&sender, &member, &removed_member}) ring->add_group_key(7, ClusterKey{1});
  for (KeyRing* ring : {&sender, &member}) ring->add_group_key(7, ClusterKey{2});
  member.replace_keys(keys);
  for (const HeaderForm form : {HeaderForm::kLong, HeaderForm::kShort}) {
    Bytes datagram(100);
    sender.seal_group_datagram(7, datagram, form);
    EXPECT_EQ(removed_member.open_datagram(datagram).status, OpenStatus::kUnknownSession);
    EXPECT_EQ(member.open_datagram(datagram).status, OpenStatus::kOk);
  }
}

TEST(ReportSignatureTest, SenderCannotInventAReceipt) {
  const Signer sender(SigningSeed{9});
  const Signer member(SigningSeed{1});
  const auto find_defect = [&](const std::string& signed_version) {
    SendReport report{.dataset = "genome", .version = "v2", .checksum = format_hex(Digest{3})};
    const Signature signature = ReceiptStatement{"genome", signed_version, Digest{3}, "a"}.sign(member);
    report.receipts = {{"a", format_hex(member.get_public_key()), format_hex(signature)}};
    const std::string text = sign_report(report, sender);
    return find_report_defect(text, report, Verifier({sender.get_public_key()}));
  };
  EXPECT_EQ(find_defect("v2"), std::nullopt);
  EXPECT_EQ(find_defect("v1"), "the receipt of \"a\" is not signed with that member's key");
}

}  // namespace
}  // namespace treecast
