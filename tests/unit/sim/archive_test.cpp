// Members fetch from archives the bytes of a stream that their neighbours have trimmed.

#include "record_ranges.h"
#include "scripted_tree.h"

namespace treecast::sim {
namespace {

constexpr uint64_t kSpoolSize = 80'000;
constexpr uint64_t kStreamSize = 20 * kSpoolSize;

WorldOptions create_options(DataPath data_path, std::initializer_list<MemberIndex> archives) {
  WorldOptions options{.cluster = {.rack_sizes = {{2, 2}, {4, 2}}, .data_path = data_path},
                       .announcement = {.run_size = 2 * compute_payload_size(kStandardPacketSize, kIpAndUdpHeaderSize)},
                       .policy = {.eject_after = 5s, .max_ejected_count = 5},
                       .version_count = 0,
                       .stream_size = kStreamSize,
                       .stream_rate = Rate::from_mbit(0.64),
                       .stream_buffer_size = 60'000,
                       .stream_spool_size = kSpoolSize};
  options.cluster.apply_rack_sizes();
  for (const MemberIndex archive : archives) options.cluster.archives.insert_value(archive);
  return options;
}

ReplicaStatus get_status(World& world, MemberIndex member) {
  const std::vector<TransferSnapshot> snapshots = get_snapshots(world.get_cluster().get_node(member));
  return snapshots.empty() ? ReplicaStatus{} : snapshots.front().replica;
}

/// Returns once member 9 is more than ten spools ahead of `members`.
void stop_for_ten_spools(World& world, Range members) {
  world.run_for(2s);
  for (MemberIndex member = members.begin; member < members.end; ++member) world.get_receiver(member).kill();
  world.run_until([&] { return get_status(world, 9).durable_content_size > 12 * kSpoolSize; });
}

void expect_no_gaps(World& world) {
  world.run_to_completion();
  for (MemberIndex member = 0; member < world.get_cluster().get_receiver_count(); ++member) {
    EXPECT_EQ(get_status(world, member).first_offset, 0U) << member;
    EXPECT_EQ(get_status(world, member).durable_content_size, kStreamSize) << member;
  }
}

class Archive : public testing::TestWithParam<DataPath> {};

INSTANTIATE_TEST_SUITE_P(DataPaths, Archive, testing::Values(DataPath::kRelay, DataPath::kMulticast));

// Members 0 to 5 are the remote site.
TEST_P(Archive, RackThatReturnsTakesAboutOneCopyAcrossTheSiteLink) {
  World world(create_options(GetParam(), {9}));
  stop_for_ten_spools(world, {0, 4});
  uint64_t sent_size = 0;
  const Offset missed_end = get_status(world, 9).durable_end;
  world.add_send_filter([&](const Transmission& transmission) {
    if (transmission.source == 9 && transmission.destination < 4) {
      sent_size += find_record_ranges(transmission).count_values({0, missed_end});
    }
    return true;
  });

  for (MemberIndex member = 0; member < 4; ++member) world.get_receiver(member).start();

  expect_no_gaps(world);
  EXPECT_GT(sent_size, missed_end / 2);
  EXPECT_LT(sent_size, 2 * missed_end);
}

TEST_P(Archive, MemberUsesTheNearestOne) {
  World world(create_options(GetParam(), {5, 9}));
  stop_for_ten_spools(world, {0, 1});
  std::map<NodeIndex, uint64_t> sent_sizes;
  const Offset missed_end = get_status(world, 9).durable_end;
  world.add_send_filter([&](const Transmission& transmission) {
    if (transmission.destination == 0)
      sent_sizes[transmission.source] += find_record_ranges(transmission).count_values({0, missed_end});
    return true;
  });

  world.get_receiver(0).start();

  expect_no_gaps(world);
  EXPECT_GT(sent_sizes[5], 8 * kSpoolSize);
  EXPECT_LT(sent_sizes[9], sent_sizes[5] / 10);
}

TEST(ArchiveFault, MemberWaitsForASilentArchive) {
  World world(create_options(DataPath::kRelay, {9}));
  stop_for_ten_spools(world, {0, 1});
  world.run_until([&] { return get_status(world, 9).published_digest.has_value(); });
  world.get_receiver(9).kill();
  world.get_receiver(0).start();
  world.run_for(50s);

  world.get_receiver(9).start();

  expect_no_gaps(world);
}

TEST(ArchiveFault, MemberSkipsIfTheArchiveStaysDown) {
  World world(create_options(DataPath::kRelay, {9}));
  stop_for_ten_spools(world, {0, 1});
  world.get_receiver(9).kill();

  world.get_receiver(0).start();

  world.run_until([&] { return get_status(world, 0).durable_content_size == kStreamSize; }, 75s);
  EXPECT_GT(get_status(world, 0).first_offset, 0U);
}

TEST(ArchiveFault, MemberContinuesFromAnotherArchive) {
  WorldOptions options = create_options(DataPath::kRelay, {5, 9});
  options.announcement.max_rate = Rate::from_mbit(2);
  World world(options);
  stop_for_ten_spools(world, {0, 1});
  world.get_receiver(0).start();
  world.run_until([&] { return get_status(world, 0).durable_content_size > 4 * kSpoolSize; });

  world.get_receiver(5).kill();

  world.run_until([&] { return get_status(world, 0).durable_content_size > 10 * kSpoolSize; }, 15s);
  world.get_receiver(5).start();
  expect_no_gaps(world);
}

TEST(ArchiveFault, MemberCatchesUpWhileTheSenderIsDown) {
  World world(create_options(DataPath::kRelay, {9}));
  stop_for_ten_spools(world, {0, 1});
  world.get_workloads().front()->get_sender_machine().kill();
  world.get_receiver(0).replace_disk({});

  world.get_receiver(0).start();

  // Without a release point, the member trims nothing.
  world.run_until([&] { return get_status(world, 0).durable_content_size > kSpoolSize / 2; }, 15s);
  EXPECT_EQ(get_status(world, 0).first_offset, 0U);
}

}  // namespace
}  // namespace treecast::sim
