#include "fanout/daemon/link_config.h"

#include <gmock/gmock.h>

#include "fixtures.h"
#include "treecast/error.h"

namespace treecast {
namespace {

class LinkConfigTest : public testing::Test {
 protected:
  LinkTree tree_ = build_link_tree(make_test_roster(2, 2, 2), 0);
};

TEST_F(LinkConfigTest, ReadsEveryKey) {
  const LinkConfig config = parse_link_config(R"(
    [sender.up]
    loss = "50%"
    burst_length = 4
    delay = "20ms"
    jitter = "2ms"
    reorder = 0.1
    reorder_delay = "3ms"
    duplicate = 0.2
    corrupt = 1
    rate = "100mbit"
    queue = "64KiB"
    mtu = 1400
    group = false)",
                                              tree_);
  const auto& [up, down] = config[tree_.sender_node];
  EXPECT_EQ(up.parameters,
            (LinkParameters{0.5, 4, 20ms, 2ms, 0.1, 3ms, 0.2, 1, Rate::from_mbit(100), 64 * kKiB, 1400}));
  EXPECT_FALSE(up.passes_groups);
  EXPECT_EQ(down.parameters, LinkParameters{});
}

TEST_F(LinkConfigTest, LinkOverridesDefaultsAndDirectionOverridesLink) {
  const LinkConfig config = parse_link_config(R"(
    receiver.m1 = {loss = 0.3, up.loss = 0.4}
    defaults.receiver = {loss = 0.1, queue = 1000000, down.loss = 0.2})",
                                              tree_);
  const auto get_parameters = [&](MemberIndex member, LinkDirection direction) {
    return config[tree_.member_nodes[member]][direction].parameters;
  };
  EXPECT_EQ(get_parameters(0, kUp).loss, 0.1);
  EXPECT_EQ(get_parameters(0, kDown).loss, 0.2);
  EXPECT_EQ(get_parameters(1, kDown).loss, 0.3);
  EXPECT_EQ(get_parameters(1, kUp), (LinkParameters{.loss = 0.4, .queue_size = 1'000'000}));
}

TEST_F(LinkConfigTest, ErrorNamesTheKey) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\n[sender", "line 2"},
      {"[senders]", "senders: unknown table"},
      {"defaults.host.loss = 0", "defaults: host: unknown table"},
      {"sender.up = 1", "sender: up: expected a table"},
      {"sender.los = 0", "sender: los: unknown key"},
      {"rack.r0.loss = 0", "rack: r0: not in the roster, whose first rack is \"s0/r0\""},
      {"site.s1.down.loss = 5", "site: s1: down: loss: expected a number from 0 to 1, not 5"},
      {"sender.loss = nan", "loss: expected a number"},
      {"sender.burst_length = 0", "burst_length: expected a number"},
      {"sender.delay = 20", "sender: delay: "},
      {"sender.delay = '2m'", "delay: 2m exceeds"},
      {"sender.rate = 0", "rate: the rate must not be 0"},
      {"sender.queue = -1", "sender: queue: "},
      {"sender.group = 'no'", "group: expected true or false"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { parse_link_config(entry.first, tree_); },
                testing::ThrowsMessage<UsageError>(testing::HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace treecast
