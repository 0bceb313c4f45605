// A member joins a running stream late, while its neighbours keep trimming their spools.

#include <set>

#include "known_bugs.h"
#include "scripted_tree.h"

namespace treecast::sim {
namespace {

WorldOptions create_options(uint64_t seed, uint32_t max_ejected_count) {
  WorldOptions options{.cluster = {.seed = seed, .receiver_count = 3, .data_path = DataPath::kRelay},
                       .version_count = 0,
                       .stream_size = 2'000'000,
                       .stream_buffer_size = 200'000,
                       .stream_spool_size = 400'000};
  options.policy.max_ejected_count = max_ejected_count;
  options.policy.eject_after = 5s;
  return options;
}

/// Starts member 0, and returns how often it skips. It misses the heartbeats for `heartbeat_loss_time` after the first,
/// and gets no data until 1.8 s after its first skip, which is less than the entry margin covers.
size_t count_skips(World& world, Duration heartbeat_loss_time) {
  struct State {
    std::optional<TimePoint> heartbeat_time;
    TimePoint data_time = kInfiniteFuture;
  };
  const auto state = std::make_shared<State>();
  world.add_send_filter([&world, state, heartbeat_loss_time](const Transmission& transmission) {
    if (transmission.destination != 0) return true;
    const auto* message = std::get_if<Message>(&transmission.content);
    if (message == nullptr) return state->data_time == kInfiniteFuture || world.get_time() >= state->data_time;
    if (!std::holds_alternative<Heartbeat>(message->body)) return true;
    if (!state->heartbeat_time) state->heartbeat_time = world.get_time();
    return !(*state->heartbeat_time + 20ms < world.get_time() &&
             world.get_time() < *state->heartbeat_time + heartbeat_loss_time);
  });
  world.get_receiver(0).start();
  std::set<uint64_t> first_offsets;
  world.run_until([&] {
    for (const TransferSnapshot& snapshot : get_snapshots(world.get_cluster().get_node(0))) {
      if (snapshot.replica.first_offset > 0) first_offsets.insert(snapshot.replica.first_offset);
    }
    if (!first_offsets.empty()) state->data_time = std::min(state->data_time, world.get_time() + 1800ms);
    return world.get_time() - 10s >= state->data_time;
  });
  return first_offsets.size();
}

void expect_repeated_skip(size_t max_skip_count) {
  ASSERT_GT(max_skip_count, 0U);
  expect_open_bug("late-joiner-skips-twice", "skips", [&] {
    if (max_skip_count > 1) throw Violation("skips: the member has skipped more than once");
  });
}

TEST(LateJoin, EjectedMemberWithDelayedHeartbeatsSkipsOnce) {
  size_t max_skip_count = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    World world(create_options(seed, 1));
    world.run_for(2s);
    world.get_receiver(0).kill();
    world.run_for(25s + seed * 200ms);

    max_skip_count = std::max(max_skip_count, count_skips(world, 700ms));
  }
  expect_repeated_skip(max_skip_count);
}

TEST(LateJoin, WipedMemberThatHoldsBackTheReleasePointSkipsOnce) {
  size_t max_skip_count = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    World world(create_options(seed, 0));
    world.run_for(20s + seed * 200ms);
    world.get_receiver(0).replace_disk({});
    world.run_for(1s);

    max_skip_count = std::max(max_skip_count, count_skips(world, 0s));
  }
  expect_repeated_skip(max_skip_count);
}

}  // namespace
}  // namespace treecast::sim
