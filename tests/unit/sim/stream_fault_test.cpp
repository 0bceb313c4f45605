// Streams with damaged records, restored senders and key rotations.

#include <gmock/gmock.h>

#include "known_bugs.h"
#include "record_ranges.h"
#include "sim/fuzz/world.h"

namespace treecast::sim {
namespace {

TEST(StreamFault, ImportedSpoolResumesWithAnotherKey) {
  World world({.version_count = 0, .stream_size = 200'000});
  Workload& workload = *world.get_workloads().front();
  world.run_for(3s);
  workload.destroy_sender();
  const Node& sender = workload.get_sender_machine().get_node();
  world.run_until([&] { return sender.is_started(); });
  world.run_until([&] { return !sender.is_started(); });

  world.rotate_key();

  world.run_to_completion();
  EXPECT_EQ(workload.get_deliveries().size(), 1U);
}

TEST(StreamFault, TakeOverFindsAStreamWhoseTransferRecordsAreDamaged) {
  World world({.cluster = {.receiver_count = 3}, .version_count = 0, .stream_size = 200'000});
  Workload& workload = *world.get_workloads().front();
  world.run_for(3s);
  workload.destroy_sender();
  for (MemberIndex member = 0; member < 3; ++member) {
    Machine& machine = world.get_receiver(member);
    MemoryFileSystem disk = machine.file_system;
    disk.corrupt_byte(kDataDirectory / "transfers/stream-stream", 100);
    machine.replace_disk(disk);
    machine.start();
  }

  world.run_to_completion();

  EXPECT_EQ(workload.get_deliveries().size(), 1U);
}

TEST(StreamFault, RestoredSenderWithANewKeyDetectsAForkAfterItHasResumed) {
  World world({.cluster = {.receiver_count = 1}, .version_count = 0, .stream_size = 400'000});
  Workload& workload = *world.get_workloads().front();
  Machine& sender = workload.get_sender_machine();
  world.run_for(3s);
  const MemoryFileSystem backup = sender.file_system.copy_durable_state();
  world.run_for(2s);
  // The member answers as if its later frames were not synced yet.
  world.add_send_filter([](Transmission& transmission) {
    auto* message = std::get_if<Message>(&transmission.content);
    auto* reply = message ? std::get_if<ExtentReply>(&message->body) : nullptr;
    if (reply && reply->spool) reply->spool->synced_end = reply->spool->last_run_id = 0;
    return true;
  });
  world.get_receiver(0).replace_disk(world.get_receiver(0).file_system.copy_durable_state());
  world.get_receiver(0).start();

  workload.Workload::restore_sender(backup);
  world.rotate_key();

  world.run_until([&] { return !workload.get_failures().empty(); });
  EXPECT_THAT(workload.get_failures().front(), testing::HasSubstr("restore from a backup"));
}

TEST(StreamFault, RestoredSenderCompletesMembersThatHoldItsLostFramesBeyondAGap) {
  size_t drop_count = 0;
  const auto run_world = [&](uint64_t seed) {
    World world({.cluster = {.seed = seed, .receiver_count = 3, .data_path = DataPath::kRelay},
                 .announcement = {.max_packet_size = kMinPacketSize,
                                  .run_size = compute_payload_size(kMinPacketSize, kIpAndUdpHeaderSize),
                                  .max_rate = Rate::from_mbit(0.5)},
                 .version_count = 0,
                 .stream_size = 500'000});
    Workload& workload = *world.get_workloads().front();
    world.run_for(3s);
    const MemoryFileSystem backup = workload.back_up_sender().value();
    const Offset gap_offset = workload.get_session()->get_progress().sent_end;
    const TimePoint restore_time = world.get_time() + seed * 700ms;
    world.add_send_filter([&](const Transmission& transmission) {
      const bool is_dropped =
          world.get_time() < restore_time && find_record_ranges(transmission).contains_value(gap_offset);
      drop_count += is_dropped ? 1 : 0;
      return !is_dropped;
    });
    world.run_for(restore_time - world.get_time());
    workload.restore_sender(backup);
    world.run_to_completion();
  };

  for (uint64_t seed = 1; seed <= 8; ++seed) EXPECT_NO_THROW(run_world(seed)) << "seed " << seed;
  EXPECT_GT(drop_count, 0U);
}

// The members then make one common claim, and the sender must prove the fork for half of them.
TEST(StreamFault, RestoredSenderDetectsAForkThatAMinorityHasPassedOn) {
  World world({.cluster = {.receiver_count = 8, .data_path = DataPath::kRelay, .plan = {.stripe_count = 1}},
               .policy = {.max_ejected_count = 7},
               .version_count = 0,
               .stream_size = 400'000});
  Workload& workload = *world.get_workloads().front();
  world.run_for(3s);
  const MemoryFileSystem backup = workload.back_up_sender().value();
  world.run_for(2s);
  // The members answer as if they received the later frames only after the resume check.
  world.add_send_filter([&](Transmission& transmission) {
    auto* message = std::get_if<Message>(&transmission.content);
    auto* reply = message && workload.get_failures().empty() ? std::get_if<ExtentReply>(&message->body) : nullptr;
    if (reply && reply->spool) reply->spool->synced_end = reply->spool->last_run_id = 0;
    // A request shows a fork only until the sender has sent as much again.
    auto* request = message ? std::get_if<Request>(&message->body) : nullptr;
    if (request && transmission.destination >= 8) request->received_end = 0;
    return true;
  });

  workload.Workload::restore_sender(backup);

  world.run_until([&] { return !workload.get_failures().empty(); });
  EXPECT_THAT(workload.get_failures().front(), testing::HasSubstr("restore from a backup"));
}

TEST(StreamFault, TakeOverFromAMemberThatMissedAKeyRotationKeepsConfirmedBytes) {
  World world({.version_count = 0, .stream_size = 600'000});
  Workload& workload = *world.get_workloads().front();
  world.run_for(3s);
  world.get_receiver(0).kill();
  world.rotate_key();
  world.run_for(2s);
  world.remove_earlier_keys();
  world.run_for(4s);

  workload.destroy_sender();
  workload.change_roster({{1, 4}});
  world.get_receiver(0).start();

  EXPECT_NO_THROW(world.run_for(70s));
}

}  // namespace
}  // namespace treecast::sim
