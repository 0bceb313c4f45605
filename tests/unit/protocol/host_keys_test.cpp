#include <gtest/gtest.h>

#include <random>

#include "protocol/empty_log.h"
#include "protocol/head/aggregation.h"
#include "protocol/identity/group_key_holder.h"
#include "protocol/identity/summary_authenticator.h"
#include "protocol/identity/summary_verifier.h"
#include "protocol/objects/object_fetcher.h"
#include "protocol/objects/object_responder.h"

namespace treecast {
namespace {

constexpr MemberIndex kMemberCount = 4;

Signer create_signer(MemberIndex node) { return Signer(SigningSeed{static_cast<uint8_t>(node), 1}); }

/// One node of a stream whose roster has a key in every row. It records what it sends.
struct KeyedNode final : Transport {
  /// Has the identity of `key_owner`, and acts as `self`.
  KeyedNode(MemberIndex self, MemberIndex key_owner, uint64_t generation = 5)
      : random(key_owner), context{environment, sign_announcement(generation), self, build_keyed_topology()} {
    environment.identity = std::make_shared<Identity>(create_signer(key_owner));
  }
  explicit KeyedNode(MemberIndex self) : KeyedNode(self, self) {}

  static Signed<Announcement> sign_announcement(uint64_t generation) {
    return Signed<Announcement>::create({.transfer = {7, TransferKind::kStream, "updates"},
                                         .generation = generation,
                                         .sender_address = Address::from_ipv4(1, 99),
                                         .group = {GroupKind::kFanout},
                                         .run_size = 1000},
                                        create_signer(kSenderIndex));
  }
  static std::shared_ptr<const Topology> build_keyed_topology() {
    std::vector<RosterRow> rows;
    for (MemberIndex member = 0; member < kMemberCount; ++member) {
      rows.push_back({.name = std::to_string(member),
                      .address = Address::from_ipv4(1, member + 1),
                      .public_key = create_signer(member).get_public_key()});
    }
    return build_topology(build_roster(rows), {});
  }

  void send_message(const Destination&, const Message& message) override { messages.push_back(message); }
  bool send_data(const Destination&, const DataHeader& header, uint64_t size, uint32_t, LogReader& log) override {
    log.read(header.offset, data.emplace_back(header, Bytes(size)).second);
    return true;
  }
  void join_group(const Channel&) override {}
  void leave_group(const Channel&) override {}
  void add_group_key(TransferId, const ClusterKey& key) override { group_key = key; }

  std::mt19937_64 random;
  Environment environment{*this, std::ref(random), [](LogLevel, const std::string&) {}};
  TransferContext context;
  std::vector<Message> messages;
  std::vector<std::pair<DataHeader, Bytes>> data;
  std::optional<ClusterKey> group_key;
};

class ConstantLog final : public EmptyLog<LogSource> {
 public:
  const RangeSet& get_available() const override { return available_; }
  void read(Offset, MutableByteView output) override { std::ranges::fill(output, 'x'); }
  const SourceStatus& get_status() const override { return status_; }
  void set_read_ahead_end(Offset) override {}

 private:
  RangeSet available_{{0, 1000}};
  SourceStatus status_;
};

const PublicKey kSenderKey = create_signer(kSenderIndex).get_public_key();

Summary build_summary(MemberIndex member, MemberIndex key_owner, uint64_t generation = 5) {
  const KeyedNode node(member, key_owner, generation);
  const RangeSet members{Range::from_value(member)};
  Summary summary{.claims = {{members, 100}}, .votes = {{.members = members, .has_label_vote = true}}};
  SummaryAuthenticator(node.context, kSenderKey).authenticate_summary(summary, 0, {});
  return summary;
}

Summary merge_summaries(const std::vector<Summary>& summaries) {
  Summary merged;
  for (const Summary& summary : summaries) merge_summary(merged, summary);
  merge_authenticated_entries(merged, 300);
  compact_summary(merged, 1000);
  return merged;
}

/// Returns the members whose claim counts, and those whose vote does.
std::pair<RangeSet, RangeSet> verify_summary(Summary summary) {
  const KeyedNode sender(kSenderIndex);
  const ConstantLog log;
  SummaryVerifier(sender.context, log).verify_summary(summary);
  std::pair<RangeSet, RangeSet> result;
  for (const Claim& claim : summary.claims) result.first.insert_all(claim.members);
  for (const Vote& vote : summary.votes) result.second.insert_all(vote.members);
  return result;
}

TEST(SummaryMacTest, EqualStatementsMergeAndOverlappingOnesStayValid) {
  const Summary left = merge_summaries({build_summary(0, 0), build_summary(1, 1), build_summary(1, 1)});
  const Summary right = merge_summaries({build_summary(1, 1), build_summary(2, 2)});
  EXPECT_EQ(left.claims.size(), 1);
  EXPECT_EQ(left.votes.size(), 1);
  const RangeSet members{{0, 3}};
  EXPECT_EQ(verify_summary(merge_summaries({left, right, left})), std::pair(members, members));
}

TEST(SummaryMacTest, NoChangeByAHeadCounts) {
  const Summary genuine = merge_summaries({build_summary(0, 0), build_summary(1, 1)});
  const std::vector<std::function<void(Claim&, Vote&)>> forgeries{
      [](Claim& claim, Vote& vote) {
        claim.members = vote.members = {{0, 3}};
      },
      [](Claim& claim, Vote& vote) {
        claim.members = vote.members = {{0, kMaxOffset}};
      },
      [](Claim& claim, Vote& vote) { claim.mac = vote.mac = std::nullopt; },
      [](Claim& claim, Vote& vote) { std::swap(claim.mac, vote.mac); },
      [](Claim& claim, Vote& vote) { std::tie(claim.durable_end, vote.is_durable) = std::tuple(101, true); },
      [](Claim& claim, Vote& vote) { claim.published_digest = vote.checksum = Digest{1}; },
      [](Claim& claim, Vote& vote) { claim.run_id = vote.state.size = 1; },
      [](Claim& claim, Vote& vote) { std::tie(claim.first_offset, vote.is_unconfirmed) = std::tuple(1, true); }};
  for (const auto& forge : forgeries) {
    Summary summary = genuine;
    forge(summary.claims.at(0), summary.votes.at(0));
    EXPECT_EQ(verify_summary(summary), std::pair(RangeSet(), RangeSet()));
  }
  EXPECT_EQ(verify_summary(build_summary(1, /*key_owner=*/0)), std::pair(RangeSet(), RangeSet()));
  EXPECT_EQ(verify_summary(build_summary(1, 1, /*generation=*/4)), std::pair(RangeSet(), RangeSet()));
}

TEST(SummaryMacTest, NoRegistrationMarksAKeyedMemberAsLate) {
  const KeyedNode sender(kSenderIndex);
  const ConstantLog log;
  Summary summary{.registrations = {{1, 7, 1000}, {kMemberCount, 8, 1000, {{1, 3}}}}};
  SummaryVerifier(sender.context, log).verify_summary(summary);
  for (const Registration& registration : summary.registrations) EXPECT_EQ(registration.first_offset, 0);
}

TEST(SummaryMacTest, MemberThatIsBehindRoundsItsOffsetOnlyUntilItStalls) {
  KeyedNode node(0);
  node.context.sender.sent_end = 27'936;
  SummaryAuthenticator authenticator(node.context, kSenderKey);
  const auto claim_offset = [&](Duration time) {
    Summary summary{.claims = {{{{0, 1}}, 22'849}}};
    authenticator.authenticate_summary(summary, 0, TimePoint(time));
    return summary.claims.at(0).durable_end;
  };
  EXPECT_EQ(claim_offset(1s), 22'784);
  EXPECT_EQ(claim_offset(1s + kClaimTolerance), 22'849);
}

TEST(GroupKeyHolderTest, OnlyTheNamedMemberOpensAGrantOfItsGeneration) {
  KeyedNode sender(kSenderIndex);
  GroupKeyHolder sender_holder(sender.context, create_signer(kSenderIndex));
  sender_holder.handle_message({GroupKeyRequest{5}, 7, /*origin=*/1});
  const auto accept_grant = [&](KeyedNode&& node, const PublicKey& sender_key) {
    GroupKeyHolder holder(node.context, sender_key);
    holder.handle_message(sender.messages.at(0));
    EXPECT_EQ(holder.is_missing(), !node.group_key);
    return node.group_key;
  };
  ASSERT_TRUE(sender.group_key);
  EXPECT_EQ(accept_grant(KeyedNode(1), kSenderKey), sender.group_key);
  EXPECT_FALSE(accept_grant(KeyedNode(1, /*key_owner=*/9), kSenderKey));
  EXPECT_FALSE(accept_grant(KeyedNode(1, 1, /*generation=*/6), kSenderKey));
  EXPECT_FALSE(accept_grant(KeyedNode(1), create_signer(9).get_public_key()));
}

/// Returns what `client` obtains of the stream's log from `server`.
std::string fetch_log(KeyedNode&& client, KeyedNode& server, const RangeSet& verified = {{0, 1000}}) {
  ConstantLog log;
  const Verifier verifier({kSenderKey});
  ObjectFetcher fetcher(client.environment, describe_header_fetch(client.context, 0, 70, 200), {});
  for (PollTimer timer({}); !fetcher.poll(timer) && !client.messages.empty();) {
    for (const Message& query : std::exchange(client.messages, {}))
      answer_object_query(server.context, log, verified, query, Address::from_ipv4(1, 2), &verifier);
    for (const Message& reply : std::exchange(server.messages, {}))
      client.environment.object_router.handle_message(reply);
    for (const auto& [header, bytes] : std::exchange(server.data, {})) {
      EXPECT_EQ(as_text(bytes).find("xxxxxxxx"), std::string_view::npos);
      client.environment.object_router.handle_data(header, bytes.size(), bytes, {});
    }
  }
  return std::string(as_text(fetcher.get_bytes()));
}

TEST(EncryptedLogTest, OmitsBytesThatAreNotVerified) {
  KeyedNode server(0);
  EXPECT_EQ(fetch_log(KeyedNode(1), server, {{0, 100}}), std::string(30, 'x'));
}

TEST(EncryptedLogTest, QueryNeedsTheKeyForEachRange) {
  KeyedNode server(0);
  KeyedNode client(1);
  ConstantLog log;
  const auto count_data_replies = [&](const Message& query) {
    answer_object_query(server.context, log, log.get_available(), query, Address::from_ipv4(1, 2));
    return std::exchange(server.data, {}).size();
  };
  ObjectFetcher fetcher(client.environment, describe_header_fetch(client.context, 0, 70, 200), {});
  PollTimer timer({});
  fetcher.poll(timer);
  Message query = client.messages.back();
  EXPECT_EQ(count_data_replies(query), 0);
  const Message cookie_reply = server.messages.back();
  std::get<ObjectQuery>(query.body).cookie = std::get<ObjectCookie>(cookie_reply.body).cookie;
  EXPECT_EQ(count_data_replies(query), 0);

  client.environment.object_router.handle_message(cookie_reply);
  PollTimer later_timer(timer.now + 1ms);
  fetcher.poll(later_timer);
  query = client.messages.back();
  EXPECT_EQ(count_data_replies(query), 1);
  std::get<ObjectQuery>(query.body).ranges = {{300, 400}};
  EXPECT_EQ(count_data_replies(query), 0);
}

TEST(EncryptedLogTest, OnlyAMemberOrATrustedSenderReadsIt) {
  KeyedNode server(0);
  EXPECT_EQ(fetch_log(KeyedNode(1), server), std::string(130, 'x'));
  EXPECT_EQ(fetch_log(KeyedNode(kSenderIndex), server), std::string(130, 'x'));
  EXPECT_EQ(fetch_log(KeyedNode(1, /*key_owner=*/9), server), "");
  EXPECT_EQ(fetch_log(KeyedNode(kSenderIndex, /*key_owner=*/9), server), "");
  EXPECT_EQ(fetch_log(KeyedNode(kMemberCount, /*key_owner=*/9), server), "");
}

}  // namespace
}  // namespace treecast
