// Schedules that the fault finder has found. They are scripted, because a seed's schedule changes with the code.

#include "pull_traffic.h"
#include "scripted_tree.h"
#include "storage/fs/file_operations.h"
#include "storage/stream/spool_reader.h"

namespace treecast::sim {
namespace {

bool is_complete(World& world, MemberIndex member) {
  const std::vector<TransferSnapshot> snapshots = get_snapshots(world.get_cluster().get_node(member));
  return !snapshots.empty() && snapshots[0].state == TransferState::kComplete;
}

/// Returns the number of ejected members.
size_t run_until_delivered(World& world) {
  const Workload& workload = *world.get_workloads().front();
  world.run_until([&] { return !workload.get_deliveries().empty(); });
  return std::ranges::count_if(workload.get_deliveries()[0], &MemberRecord::is_ejected);
}

TEST(Regression, OnlyHolderServesReleasedBytesAgainAfterAReadError) {
  World world({.cluster = {.receiver_count = 2}, .version_count = 0, .stream_size = 100'000});
  world.run_to_completion();
  world.run_for(10s);  // The holder frees its buffers.
  Machine& holder = world.get_receiver(0);
  holder.set_error_probability(FileOperation::kRead, 1);
  world.get_receiver(1).replace_disk({});
  world.get_receiver(1).start();
  world.run_for(10s);
  ASSERT_FALSE(is_complete(world, 1));

  holder.set_error_probability(FileOperation::kRead, 0);

  world.run_until([&] { return is_complete(world, 1); });
}

TEST(Regression, MemberThatCannotBeEjectedRecoversReleasedBytesAfterAReadError) {
  World world({.cluster = {.receiver_count = 1}, .version_count = 0, .stream_size = 400'000});
  const Workload& workload = *world.get_workloads().front();
  world.run_until(
      [&] { return workload.get_session() && workload.get_session()->get_progress().release_offset > 100'000; });
  Machine& machine = world.get_receiver(0);
  machine.reader_absence_count = 1;  // A reader's damage mark would also make the receiver read its spool again.
  machine.kill();
  machine.start();
  machine.set_error_probability(FileOperation::kRead, 1, ".segment.");
  world.run_for(5s);
  ASSERT_LT(workload.get_record(0).confirmed_end, workload.get_session()->get_progress().release_offset);

  machine.set_error_probability(FileOperation::kRead, 0);

  world.run_until([&] { return !workload.get_deliveries().empty(); }, 180s);
  machine.reader_absence_count = 0;
  world.run_to_completion();
  EXPECT_EQ(workload.get_deliveries().at(0)[0].first_offset, 0U);
}

// Wrong bytes cause no read error, so the replica does not fail. The sender has no later frame at which to join late.
TEST(Regression, MemberRecoversReleasedBytesBeforeTheVerdictAfterATransientlyCorruptRead) {
  World world({.cluster = {.receiver_count = 1}, .version_count = 0, .stream_size = 100'000});
  const Workload& workload = *world.get_workloads().front();
  Machine& machine = world.get_receiver(0);
  machine.reader_absence_count = 1;  // A reader's damage mark would also make the receiver read its spool again.
  bool hides_publication = true;
  world.add_send_filter([&](Transmission& transmission) {
    auto* message = std::get_if<Message>(&transmission.content);
    // As if the sender had deleted the released segment.
    if (!hides_publication && message == nullptr) return false;
    auto* report = message && hides_publication ? std::get_if<Report>(&message->body) : nullptr;
    if (!report) return true;
    for (Claim& claim : report->summary.claims) claim.published_digest.reset();
    return true;
  });
  world.run_until([&] { return is_complete(world, 0); });
  world.run_for(2s);
  const SessionProgress progress = workload.get_session()->get_progress();
  ASSERT_EQ(progress.release_offset, progress.sent_end);
  std::vector<Path> paths = machine.file_system.list_files_recursively(kDataDirectory);
  std::erase_if(paths, [](const Path& path) { return path.string().find(".segment.") == std::string::npos; });
  const auto invert_byte = [&] { machine.file_system.corrupt_byte(paths.at(0), 50'000); };
  invert_byte();
  machine.replace_disk(MemoryFileSystem(machine.file_system));
  machine.start();
  hides_publication = false;
  world.run_for(5s);
  ASSERT_TRUE(workload.get_deliveries().empty());
  ASSERT_LT(workload.get_record(0).confirmed_end, progress.release_offset);

  invert_byte();

  world.run_until([&] { return !workload.get_deliveries().empty(); }, 180s);
  machine.reader_absence_count = 0;
  world.run_to_completion();
  EXPECT_EQ(workload.get_deliveries().at(0)[0].first_offset, 0U);
}

TEST(Regression, GeneratedLabelThatNobodyHasSeenPassesToAChangedSource) {
  size_t reused_label_count = 0;
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    World world({.cluster = {.seed = seed, .receiver_count = 1},
                 .max_job_latency = 50ms,
                 .version_count = 2,
                 .dataset_size = 1000,
                 .abandonment_time = TimePoint(20ms),
                 .has_generated_labels = true});
    Machine& sender = world.get_workloads().front()->get_sender_machine();
    world.run_for(World::kStepInterval);
    sender.cut_power();
    world.run_for(100ms);
    sender.start();

    world.run_to_completion();

    reused_label_count += get_snapshots(world.get_cluster().get_node(0)).at(0).announcement.transfer.version == "0";
  }
  EXPECT_GT(reused_label_count, 0U);
}

TEST(Regression, SenderNamesTheMajorityWhileTooFewHaveStoredItsProposal) {
  World world({.cluster = {.receiver_count = 3}});
  world.add_send_filter([](Transmission& transmission) {
    auto* message = std::get_if<Message>(&transmission.content);
    auto* report = message ? std::get_if<Report>(&message->body) : nullptr;
    if (!report) return true;
    for (Vote& vote : report->summary.votes) vote.is_durable &= !vote.checksum;
    return true;
  });

  world.run_for(10s);

  const SenderSession& session = *world.get_workloads().front()->get_session();
  ASSERT_FALSE(session.get_announcement().is_label_committed());
  EXPECT_EQ(to_string(session.get_progress().cause), "majority");
}

TEST(Regression, ReaderMarksASegmentThatWasReplacedWhileItWasOpen) {
  World world(
      {.cluster = {.receiver_count = 1}, .version_count = 0, .stream_size = 100'000, .stream_spool_size = 200'000});
  world.run_to_completion();
  MemoryFileSystem& disk = world.get_receiver(0).file_system;
  const auto list_paths = [&](std::string_view infix) {
    std::vector<Path> paths = disk.list_files_recursively(kDataDirectory);
    std::erase_if(paths, [&](const Path& path) { return path.string().find(infix) == std::string::npos; });
    return paths;
  };
  const std::vector<Path> expected_marks = list_paths(".read.");
  ASSERT_GE(expected_marks.size(), 2U);
  for (const Path& path : expected_marks) disk.remove(path);
  SpoolReader reader(disk, kDataDirectory, "stream", {});
  ASSERT_EQ(reader.read().state, SpoolReadState::kData);

  for (const Path& path : list_paths(".segment.")) replace_file(disk, path, read_file(disk, path).value());
  while (reader.read().state == SpoolReadState::kData) {
  }

  EXPECT_EQ(list_paths(".read."), expected_marks);
}

TEST(Regression, NewLabelEndsTheWaitForDamagedVotes) {
  World world({.cluster = {.receiver_count = 4}});
  const Path binding_path = Path(kDataDirectory) / "bindings" / "dataset" / "0";
  for (const MemberIndex member : {0, 1}) {
    Machine& machine = world.get_receiver(member);
    machine.replace_disk({});
    create_directories(machine.file_system, binding_path.parent_path());
    replace_file(machine.file_system, binding_path, Bytes(1));
    machine.start();
  }

  world.run_to_completion();

  EXPECT_EQ(get_snapshots(world.get_cluster().get_node(0)).at(0).announcement.transfer.version, "0-1");
}

// Each member needs bytes that the others reuse in frames which they cannot complete either, and the sender adopts only
// a few of them.
TEST(Regression, MembersWithDifferentlyDamagedBasesDoNotWaitForEachOther) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    WorldOptions options{
        .cluster = {.receiver_count = 12, .data_path = seed % 2 == 1 ? DataPath::kRelay : DataPath::kMulticast},
        .version_count = 2};
    options.cluster.seed = seed;
    World world(options);
    const Workload& workload = *world.get_workloads().front();
    run_until_delivered(world);
    // No member repairs its base before the second version arrives.
    const TransferId base_id = get_snapshots(world.get_cluster().get_node(0)).at(0).announcement.transfer.id;
    world.add_send_filter([base_id](Transmission& transmission) {
      return !(is_pull_request(transmission) && transmission.channel_id == base_id);
    });
    Random random(seed);
    for (MemberIndex member = 0; member < options.cluster.receiver_count; ++member) {
      Machine& machine = world.get_receiver(member);
      MemoryFileSystem disk = machine.file_system;
      for (const Path& path : disk.list_files_recursively(Path(kDataDirectory) / "datasets/dataset/versions")) {
        const uint64_t size = disk.get_status(path)->size;
        for (uint64_t count = size / 10'000; count > 0; --count)
          disk.corrupt_byte(path, random.draw_integer(0, size - 1));
      }
      machine.replace_disk(disk);
      machine.start();
    }

    world.run_until([&] { return workload.get_deliveries().size() == 2; }, 10s);

    for (MemberIndex member = 0; member < options.cluster.receiver_count; ++member) {
      const ReplicaStatus status = get_snapshots(world.get_cluster().get_node(member)).at(0).replica;
      EXPECT_GT(status.reused_byte_count, 0U) << "seed " << seed << ", member " << member;
      EXPECT_GT(status.literal_end, 0U) << "seed " << seed << ", member " << member;
    }
  }
}

TEST(Regression, WindowOfAnEjectedRootDoesNotStopAStream) {
  World world({.cluster = {.receiver_count = 3, .plan = {.stripe_count = 1, .max_children = 2}},
               .policy = {.max_ejected_count = 1},
               .version_count = 0,
               .stream_size = 1'000'000});
  const auto roots = world.get_cluster().get_topology()->plan.get_children(0, kSenderIndex);
  ASSERT_EQ(roots.size(), 1U);
  world.run_for(2s);
  world.get_receiver(roots[0]).unhealthy_until = kInfiniteFuture;
  world.add_send_filter(
      [&](Transmission& transmission) { return transmission.source != roots[0] || !is_pull_request(transmission); });

  ASSERT_TRUE(world.get_workloads().front()->eject_member(roots[0]));

  EXPECT_EQ(run_until_delivered(world), 1U);
}

TEST(Regression, SenderAtItsAdoptionLimitAcceptsTheReportsOfACutOffMember) {
  World world({.cluster = {.receiver_count = 7, .plan = {.stripe_count = 1, .max_children = 2}},
               .policy = {.eject_after = 10s, .max_ejected_count = 3},
               .dataset_size = 1'500'000});
  world.run_for(2s);
  for (MemberIndex member = 0; member < 7; ++member) {
    if (!world.get_cluster().get_topology()->plan.get_children(0, member).empty()) continue;
    world.get_cluster().get_network().add_partition({Range::from_value(member)}, {{0, 7}});
  }

  EXPECT_EQ(run_until_delivered(world), 0U);
}

}  // namespace
}  // namespace treecast::sim
