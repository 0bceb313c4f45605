#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "null_transport.h"
#include "protocol/follow/follow_link.h"
#include "protocol/follow/referrals.h"

namespace treecast {
namespace {

TEST(ReferralsTest, FollowersOfEachNetworkFormABinaryTreeOfEarlierOnes) {
  std::vector<Address> followers;
  std::map<Address, int> child_counts;
  int crossing_count = 0;
  for (uint32_t index = 0; index < 200; ++index) {
    const Address address = Address::from_ipv4(0x0a000000 + index % 2 * 0x10000 + index / 2, 7400);
    const std::vector<Address> peers = list_supplying_peers(followers, address);
    for (const Address& peer : peers) EXPECT_EQ(std::ranges::count(followers, peer), 1);
    ASSERT_EQ(peers.empty(), index == 0);
    if (!peers.empty()) ++(peers.front().ip[13] == address.ip[13] ? child_counts[peers.front()] : crossing_count);
    followers.push_back(address);
  }
  EXPECT_EQ(crossing_count, 1);
  for (const auto& [address, count] : child_counts) EXPECT_LE(count, 2);
}

TEST(ReferralsTest, ReplacementMembersBeginInTheSameSiteAndIncludeTheArchive) {
  std::vector<RosterRow> rows;
  for (uint32_t index = 0; index < 1000; ++index)
    rows.push_back({std::to_string(index), Address::from_ipv4(0x0a000000 + index, 7400), index < 500 ? "a" : "b"});
  rows[777].role = MemberRole::kArchive;
  const std::vector<Address> members = list_replacement_members(build_roster(rows), 490);
  EXPECT_EQ(members.size(), 11);
  EXPECT_EQ(members.front(), rows[491].address);
  EXPECT_EQ(std::ranges::count(members, rows[777].address), 1);
  EXPECT_EQ(std::ranges::count(members, rows[490].address), 0);
}

/// Its connections share one queue in each direction.
class FollowLinkTest : public testing::Test, private Connector {
 protected:
  /// Queues the part `range` of `record`, and returns what the link makes of it.
  std::optional<FollowLink::Reply> reply_with(const std::string& record, Range range) {
    const Buffer buffer = allocate_buffer(record.size());
    std::ranges::copy(record, buffer.bytes.begin());
    const FollowStatus status{.state = ObjectReference::compute(as_bytes(record)), .state_offset = range.begin};
    replies_.push_back({encode_tagged(status), {range.size(), {buffer.share(range)}}});
    return link_.poll(timer_);
  }

  std::deque<Record> replies_;
  std::vector<FollowRequest> requests_;
  NullTransport transport_;
  Environment environment_{.transport = transport_, .connector = this};
  PollTimer timer_{TimePoint()};
  FollowLink link_{environment_, {}, {}, {}, 1s};

 private:
  struct QueueConnection final : Connection {
    explicit QueueConnection(FollowLinkTest& owner) : test(owner) {}
    ConnectionState get_state() const override { return ConnectionState::kOpen; }
    CapabilitySet get_capabilities() const override { return {}; }
    void send_record(Record record) override {
      test.requests_.push_back(decode_tagged<FollowRequest>(record.message).value());
    }
    bool is_writable() const override { return true; }
    std::optional<Record> receive_record() override {
      if (test.replies_.empty()) return std::nullopt;
      Record record = std::move(test.replies_.front());
      test.replies_.pop_front();
      return record;
    }
    uint64_t get_received_size() const override { return 0; }
    uint64_t get_undelivered_size() const override { return 0; }

    FollowLinkTest& test;
  };

  std::unique_ptr<Connection> open_connection(const Address&, const Service&) override {
    return std::make_unique<QueueConnection>(*this);
  }
  std::unique_ptr<Listener> open_listener(const Service&) override { return nullptr; }
};

TEST_F(FollowLinkTest, AssemblesALargeRecordAndStartsAgainIfItChanges) {
  link_.send_request({}, timer_);
  EXPECT_FALSE(reply_with("abcdef", {0, 4}));
  EXPECT_EQ(requests_.back().state_offset, 4);
  EXPECT_FALSE(reply_with("uvwxyz", {0, 2}));
  EXPECT_EQ(as_text(reply_with("uvwxyz", {2, 6}).value().record.value()), "uvwxyz");
  link_.send_request({}, timer_);
  EXPECT_FALSE(reply_with("uvwxyz", {6, 6}).value().record);
}

TEST_F(FollowLinkTest, FailsForAPartAtAnotherOffset) {
  link_.send_request({}, timer_);
  EXPECT_FALSE(reply_with("abcdef", {2, 6}));
  EXPECT_TRUE(link_.has_failed());
}

TEST_F(FollowLinkTest, FailsForAReplyWithoutARequest) {
  EXPECT_FALSE(reply_with("abcdef", {0, 6}));
  EXPECT_TRUE(link_.has_failed());
}

}  // namespace
}  // namespace treecast
