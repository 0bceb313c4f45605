#include "protocol/receiver/uplink.h"

#include <gtest/gtest.h>

#include "null_transport.h"

namespace treecast {
namespace {

TEST(UplinkTest, SkipsThatAreAppliedAfterAHeartbeatAreNoBacklog) {
  NullTransport transport;
  uint64_t random_value = 0;
  Environment environment{transport, [&] { return ++random_value; }, [](LogLevel, const std::string&) {}};
  TransferContext context{environment, {{.run_size = 100}}};
  context.topology = build_topology(build_roster({{"n0", Address::from_ipv4(0x7f000001, 1), "site", "rack"}}), {});
  context.self = 0;
  RangeSet received{{0, 1'000}, {50'000, 51'000}};
  Uplink uplink(context, received, 0, BindingRole::kLive);
  const StripeDemand demand{.window = {0, 200'000}};
  PollTimer timer{TimePoint{}};
  uplink.poll(demand, timer);

  ASSERT_TRUE(uplink.handle_heartbeat(
      {.child_token = uplink.get_binding().get_child_token(), .is_accepting = true, .head = {{0, 100'000}}},
      kSenderIndex, timer.now));
  context.reuse_map.append_range({1'000, 50'000});
  received.insert({1'000, 50'000});
  context.reuse_map.advance_announced_end(92'000);
  uplink.poll(demand, timer);
  EXPECT_EQ(uplink.get_obtainable_size() * context.layout.get_stripe_count(), 8'000U);
}

}  // namespace
}  // namespace treecast
