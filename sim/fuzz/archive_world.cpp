#include "sim/fuzz/archive_world.h"

#include "sim/core/roster_subset.h"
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

void check_no_member_has_skipped(World& world, const RangeSet& listed_archives) {
  const ClusterOptions& cluster = world.get_options().cluster;
  bool has_complete_archive = false;
  for (MemberIndex member = 0; member < cluster.receiver_count; ++member) {
    has_complete_archive |= listed_archives.contains_value(member) && get_first_offset(world, member) == 0 &&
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
  RangeSet listed_archives = options.cluster.archives;
  World world(options);
  world.add_send_filter([&](const Transmission& transmission) {
    const auto* message = std::get_if<Message>(&transmission.content);
    const auto* offer = message ? std::get_if<Offer>(&message->body) : nullptr;
    const Workload& workload = *world.get_workloads().front();
    const SenderSession* session = offer ? workload.get_session() : nullptr;
    if (!session || session->get_announcement().roster != offer->announcement.value.roster) return true;
    for (NodeIndex node = 0; node < options.cluster.receiver_count; ++node) {
      if (is_omitted(workload.get_record(node))) listed_archives.erase({node, node + 1});
    }
    return true;
  });
  FaultInjector injector(world, random, false);
  injector.schedule_outages(random.draw_integer(0, 3));
  injector.schedule_host_losses(random.draw_integer(0, 3), kDuration);
  injector.run_faults(random.draw_integer(0, 5), kDuration);
  world.run_to_completion();
  check_no_member_has_skipped(world, listed_archives);
}

}  // namespace treecast::sim
