#include "sim/fuzz/archive_world.h"

#include "sim/fuzz/disk_receiver.h"
#include "sim/fuzz/fault_injector.h"
#include "sim/fuzz/violation.h"

namespace treecast::sim {
namespace {

constexpr Duration kDuration = 15s;

uint64_t get_first_offset(World& world, MemberIndex member) {
  const std::vector<TransferSnapshot> snapshots = get_snapshots(world.get_cluster().get_node(member));
  return snapshots.empty() ? 0 : snapshots.front().replica.first_offset;
}

void check_no_member_has_skipped(World& world) {
  const ClusterOptions& cluster = world.get_options().cluster;
  bool has_complete_archive = false;
  for (MemberIndex member = 0; member < cluster.receiver_count; ++member) {
    has_complete_archive |= cluster.archives.contains_value(member) && get_first_offset(world, member) == 0 &&
                            world.get_receiver(member).get_data_loss_count() == 0;
  }
  for (MemberIndex member = 0; has_complete_archive && member < cluster.receiver_count; ++member) {
    if (const uint64_t offset = get_first_offset(world, member); offset > 0)
      throw Violation("archive: member {} has skipped to offset {}, although an archive is complete", member, offset);
  }
}

}  // namespace

void run_stream_with_archives(WorldOptions options) {
  // A separate generator keeps the seed's other worlds independent of this one.
  Random random(options.cluster.seed + 2);
  options.cluster.receiver_count += 2;
  for (uint64_t count = random.draw_element({1, 1, 2, 3}); count > 0; --count)
    options.cluster.archives.insert_value(random.draw_integer(0, options.cluster.receiver_count - 1));
  options.version_count = 0;
  options.stream_buffer_size = 20 * kKiB;
  options.stream_spool_size = random.draw_element({15 * kKiB, 40 * kKiB});
  options.stream_size = random.draw_integer(100'000, 200'000);
  options.stream_rate = Rate::from_bytes(options.stream_size, kDuration);
  options.announcement.max_rate = random.draw_element({kUnlimitedRate, options.stream_rate * 2});
  options.announcement.min_rate = {};
  // Members do not ask an archive that the roster omits.
  bool has_changed_roster = false;
  World world(options);
  world.add_send_filter([&](const Transmission& transmission) {
    const auto* message = std::get_if<Message>(&transmission.content);
    if (const auto* offer = message ? std::get_if<Offer>(&message->body) : nullptr)
      has_changed_roster |=
          offer->announcement.value.roster.size < world.get_cluster().get_topology()->encoded_roster.size();
    return true;
  });
  FaultInjector injector(world, random, false);
  injector.schedule_outages(random.draw_integer(0, 3));
  injector.schedule_host_losses(random.draw_integer(0, 3), kDuration);
  injector.run_faults(random.draw_integer(0, 5), kDuration);
  world.run_to_completion();
  if (!has_changed_roster) check_no_member_has_skipped(world);
}

}  // namespace treecast::sim
