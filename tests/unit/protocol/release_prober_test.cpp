#include "protocol/inventory/release_prober.h"

#include <gmock/gmock.h>

#include "crypto/datagram.h"
#include "topology/roster_csv.h"

namespace treecast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Three members, of which the first keeps reporting. A member's port is its index plus 1.
struct ReleaseProberTest : testing::Test {
  /// Returns the port of each request. The second member answers as release 0.4.0, and the third as a compatible one.
  std::vector<uint16_t> run_for(Duration duration) {
    std::vector<uint16_t> ports;
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      records[0].last_seen_time = now;
      prober.poll(topology, records, now);
      for (auto& [message, port] : std::exchange(requests, {})) {
        ports.push_back(port);
        message.body = port == 2 ? InventoryReply{"0.4.0"} : InventoryReply{.wire_version = kWireVersion};
        prober.handle_message(message, now);
      }
    }
    return ports;
  }
  std::optional<std::string> find_release(MemberIndex member) const {
    return prober.find_incompatible_release(topology->roster.members[member].address);
  }

  TimePoint now{1h};
  const std::shared_ptr<const Topology> topology =
      build_topology(parse_roster_csv("name,address\na,127.0.0.1:1\nb,127.0.0.1:2\nc,127.0.0.1:3\n"), PlanParameters{});
  std::vector<MemberRecord> records = std::vector<MemberRecord>(3);
  std::vector<std::pair<InventoryMessage, uint16_t>> requests;
  ReleaseProber prober{
      {.min_silence = 2s,
       .generate_random = [] { return 1; },
       .find_neighbour_budget = [](const Roster&) { return NeighbourBudget(); },
       .send_request = [this](const InventoryMessage& request,
                              const Address& address) { requests.emplace_back(request, address.port); },
       .log_warning = [](const std::string&) {}}};
};

TEST_F(ReleaseProberTest, AsksEachSilentMemberOnceAfterTheMinimumSilence) {
  EXPECT_THAT(run_for(2s), IsEmpty());
  EXPECT_THAT(run_for(60s), ElementsAre(2, 3));
  EXPECT_EQ(find_release(1), "0.4.0");
  EXPECT_EQ(find_release(2), std::nullopt);
}

TEST_F(ReleaseProberTest, ForgetsTheReleaseOfAMemberThatReportsAfterItsUpgrade) {
  run_for(4s);
  records[1].last_seen_time = now;
  run_for(1s);
  EXPECT_EQ(find_release(1), std::nullopt);
  EXPECT_EQ(prober.describe_incompatible_members(), std::nullopt);
}

}  // namespace
}  // namespace treecast
