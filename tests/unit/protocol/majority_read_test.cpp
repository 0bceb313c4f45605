#include "protocol/state/majority_read.h"

#include <gtest/gtest.h>

#include "topology/plan.h"

namespace treecast {
namespace {

constexpr size_t kMemberCount = 5000;

/// Member 0, whose name breaks ties, reads the others.
struct MajorityReadTest : testing::Test {
  static std::shared_ptr<const Topology> create_topology() {
    std::vector<RosterRow> rows;
    for (size_t index = 0; index < kMemberCount; ++index)
      rows.push_back({std::to_string(index), {.port = static_cast<uint16_t>(index + 1)}});
    return build_topology(build_roster(std::move(rows)), {});
  }

  /// Returns true if the read ends within `duration`. The first `running_count` members answer at once.
  bool run_for(Duration duration, size_t running_count) {
    const auto request_offer = [&](const Address& address) {
      request_times.push_back(now);
      if (address.port <= running_count) read.record_offer(address, {});
    };
    for (const TimePoint end = now + duration; now < end; now += 50ms) {
      PollTimer timer(now);
      if (read.poll(false, kInfinitePast, {[](const ObjectReference&) { return true; }, request_offer}, timer))
        return true;
    }
    return false;
  }

  MajorityRead read{create_topology(), 0};
  TimePoint now = TimePoint() + 1h;
  std::vector<TimePoint> request_times;
};

TEST_F(MajorityReadTest, ReadsAHealthyRosterInFiveMinutes) {
  EXPECT_TRUE(run_for(300s, kMemberCount));
  EXPECT_EQ(request_times.size(), kMemberCount / 2 - 1);
  EXPECT_GT(request_times.back() - request_times.front(), 290s);
}

TEST_F(MajorityReadTest, WaitsForAMajorityWithinHalfOfTheNeighbourTable) {
  EXPECT_FALSE(run_for(900s, kMemberCount / 2 - 1));
  EXPECT_TRUE(run_for(320s, kMemberCount / 2));
  constexpr size_t kMaxEntryCount = 512;
  for (size_t index = kMaxEntryCount; index < request_times.size(); ++index)
    ASSERT_GT(request_times[index] - request_times[index - kMaxEntryCount], 45s);
}

}  // namespace
}  // namespace treecast
