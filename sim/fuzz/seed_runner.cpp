#include "sim/fuzz/seed_runner.h"

#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "sim/core/child_processes.h"
#include "sim/fuzz/archive_world.h"
#include "sim/fuzz/fault_injector.h"
#include "sim/fuzz/random_operator.h"
#include "sim/fuzz/random_options.h"
#include "sim/fuzz/violation.h"

namespace treecast::sim {
namespace {

constexpr Duration kMaxStall = 10s;
/// The multiples of this number run a second world, with rival senders.
constexpr uint64_t kRivalSeedInterval = 4;
/// The seeds with this remainder run a second world, with roster changes.
constexpr uint64_t kRosterChangeRemainder = 1;
/// The seeds with this remainder run a second world, with transfers of many receive windows.
constexpr uint64_t kLongTransferRemainder = 2;
/// The seeds with this remainder run a second world, in which a rack fails until the verdict.
constexpr uint64_t kRackFaultRemainder = 3;
/// The multiples of this number also run a world with standby senders.
constexpr uint64_t kStandbySeedInterval = 5;
/// The longest seeds take minutes under a sanitizer on a busy machine.
constexpr unsigned kSeedTimeoutSeconds = 1200;

void check_survivor_stalls(World& world) {
  for (const auto& workload : world.get_workloads()) {
    for (MemberIndex member = 0; member < world.get_cluster().get_receiver_count(); ++member) {
      const Duration stall = workload->get_longest_stall(member);
      if (stall <= kMaxStall || world.get_receiver(member).unhealthy_until != kInfinitePast) continue;
      throw Violation("stall: surviving member {} made no progress for {} s", member, to_seconds(stall));
    }
  }
}

void run_rival_senders(WorldOptions options, Random& random) {
  options.has_rival_senders = true;
  World world(options);
  FaultInjector(world, random, false).run_faults(random.draw_integer(1, 12), 10s);
  world.run_to_completion();
}

/// The stream outlasts its spools and several take-overs.
void run_stream_with_host_losses(WorldOptions options, Random& random) {
  constexpr Duration kDuration = 15s;
  options.version_count = 0;
  options.stream_size *= 2;
  options.stream_rate = Rate::from_bytes(options.stream_size, kDuration);
  options.announcement.min_rate = {};
  World world(options);
  FaultInjector injector(world, random, false);
  injector.schedule_host_losses(random.draw_integer(1, 5), kDuration);
  injector.run_faults(random.draw_integer(0, 8), kDuration);
  world.run_to_completion();
}

void run_roster_changes(WorldOptions options, Random& random, Duration period) {
  options.has_rival_senders = random.draw_boolean(0.2);
  World world(options);
  FaultInjector injector(world, random, false);
  injector.schedule_roster_changes(random.draw_integer(1, 6), period);
  injector.run_faults(random.draw_integer(0, 6), period);
  world.run_to_completion();
}

/// A receive window holds 2.5 s of data, or 96 runs. The smallest runs let a transfer of `size` bytes span several.
void configure_long_transfers(WorldOptions& options, Random& random, uint64_t size, Duration duration) {
  const Rate rate = Rate::from_bytes(size, duration);
  options.announcement.max_packet_size = kMinPacketSize;
  options.announcement.run_size = compute_payload_size(kMinPacketSize, kIpAndUdpHeaderSize);
  options.version_count = std::min(options.version_count, 2U);
  options.dataset_size = size;
  options.stream_size = options.stream_size > 0 ? size : 0;
  options.stream_rate = rate * 0.8;
  options.announcement.max_rate = options.version_count == 0 && random.draw_boolean(0.25) ? kUnlimitedRate : rate;
  options.announcement.min_rate = std::min(options.announcement.min_rate, options.stream_rate * 0.5);
}

CursorCountsByKind run_long_transfers(WorldOptions options, Random& random) {
  constexpr Duration kDuration = 20s;
  configure_long_transfers(options, random, random.draw_integer(300'000, 600'000), kDuration);
  options.stream_buffer_size *= 8;
  options.stream_spool_size *= 8;
  World world(options);
  FaultInjector injector(world, random, false);
  injector.schedule_outages(random.draw_integer(2, 6));
  injector.run_faults(random.draw_integer(0, 6), std::max(options.version_count, 1U) * kDuration);
  world.run_to_completion();
  // Only a member that receives a group opens a live cursor.
  return options.cluster.data_path == DataPath::kRelay ? CursorCountsByKind{} : world.get_cursor_counts();
}

void run_rack_fault(WorldOptions options, Random& random) {
  constexpr Duration kDuration = 6s;
  // Above 64 members, the protocol samples its voters and limits the probes at the sender.
  const bool is_large = random.draw_boolean(0.05);
  options.cluster.receiver_count = is_large ? random.draw_integer(66, 100) : random.draw_integer(5, 14);
  options.cluster.mean_rack_size = is_large ? random.draw_integer(3, 16) : random.draw_integer(1, 3);
  options.cluster.receivers_per_host = 1;
  options.version_count = options.stream_size > 0 ? 0 : 1;
  options.abandonment_time = kInfiniteFuture;
  options.policy.eject_after = kMaxStall + 4s;  // A stall that only the ejection ends must exceed kMaxStall.
  options.policy.max_ejected_count = options.cluster.receiver_count - 1;
  configure_long_transfers(options, random, random.draw_integer(110'000, 150'000), kDuration);
  World world(options);
  FaultInjector(world, random, true).run_permanent_rack_fault(kDuration / 2);
  world.run_to_completion();
  check_survivor_stalls(world);
}

/// The transfer outlasts several losses of its leader.
void run_standbys(WorldOptions options, uint64_t seed) {
  constexpr Duration kDuration = 25s;
  Random random(seed + (uint64_t{1} << 63));  // Keeps the seed's other worlds independent of this one.
  const uint64_t size = random.draw_integer(40'000, 120'000);
  options.has_standbys = true;
  options.cluster.receiver_count = std::clamp(options.cluster.receiver_count, 3U, 12U);
  options.policy.max_ejected_count = options.cluster.receiver_count / 2;
  options.dataset_size = size;
  options.stream_size = random.draw_boolean(0.7) ? size : 0;
  options.stream_rate = Rate::from_bytes(size, kDuration);
  options.stream_spool_size = 16 * kMiB;
  options.announcement.max_rate = options.stream_size > 0 ? kUnlimitedRate : Rate::from_bytes(size, kDuration / 3);
  options.announcement.min_rate = {};
  World world(options);
  FaultInjector injector(world, random, false);
  injector.schedule_leader_losses(random.draw_integer(1, 4), options.stream_size > 0 ? kDuration : kDuration / 2);
  injector.run_faults(random.draw_integer(0, 6), kDuration);
  world.run_to_completion();
}

void check_no_send_failed(World& world) {
  for (const auto& workload : world.get_workloads()) {
    if (!workload->get_failures().empty())
      throw Violation("failure: a send failed with a healthy sender: {}", workload->get_failures()[0]);
  }
}

int run_child(const SeedOptions& seed_options, uint64_t seed) {
  alarm(kSeedTimeoutSeconds);
  try {
    run_seed(seed, seed_options);
  } catch (const std::exception& error) {
    fmt::print("seed {}: {}\n", seed, error.what());
    return 1;
  }
  return 0;
}

}  // namespace

CursorCountsByKind run_seed(uint64_t seed, const SeedOptions& seed_options) {
  Random random(seed);
  const Duration transfer_duration = random.draw_duration(500ms, 3s);
  const bool fails_heads_only = random.draw_boolean(0.2);
  const uint32_t fault_count = random.draw_integer(0, random.draw_element({3, 6, 12}));
  WorldOptions options = draw_world_options(random, transfer_duration);
  // At the ejection limit, a stream stalls and a push fails by design.
  if (fails_heads_only) options.policy.max_ejected_count = options.cluster.receiver_count - 1;
  const bool has_permanent_fault = fails_heads_only && fault_count == 0 && options.cluster.receiver_count > 1;
  if (seed_options.has_site_budgets) draw_site_budgets(options);
  options.uses_basic_faults = seed_options.uses_basic_faults;
  options.fault_observer = seed_options.fault_observer;
  options.cluster.node.traced_nodes = seed_options.traced_nodes;
  if (seed_options.is_verbose) {
    options.cluster.node.log_level = LogLevel::kDebug;
    fmt::print(stderr, "{}\n", describe_options(options));
  }

  if (seed_options.runs_only_archives) {
    if (options.stream_size > 0) run_stream_with_archives(options);
    return {};
  }
  if (seed % kStandbySeedInterval == 0 || seed_options.runs_only_standbys) {
    if (!seed_options.runs_only_operator) run_standbys(options, seed);
    if (seed_options.runs_only_standbys) return {};
  }
  Random operator_random(~seed);
  run_random_operator(options, operator_random);
  if (seed_options.runs_only_operator) return {};

  World world(options);
  FaultInjector injector(world, random, fails_heads_only);
  if (has_permanent_fault) injector.run_permanent_fault(transfer_duration);
  injector.run_faults(fault_count, std::max(options.version_count, 1U) * (transfer_duration + 500ms));
  world.run_to_completion();
  if (fails_heads_only) check_survivor_stalls(world);
  if (fault_count == 0) check_no_send_failed(world);
  if (seed % kRivalSeedInterval == 0) run_rival_senders(options, random);
  if (seed % kRivalSeedInterval == kRosterChangeRemainder) run_roster_changes(options, random, 2 * transfer_duration);
  if (seed % 2 == 1 && options.stream_size > 0) run_stream_with_host_losses(options, random);
  if (seed % 2 == 0 && options.stream_size > 0) run_stream_with_archives(options);
  if (seed % kRivalSeedInterval == kRackFaultRemainder && !options.uses_basic_faults) run_rack_fault(options, random);
  return seed % kRivalSeedInterval == kLongTransferRemainder ? run_long_transfers(options, random)
                                                             : CursorCountsByKind{};
}

uint64_t run_seeds(Range seeds, uint32_t job_count, const SeedOptions& seed_options) {
  uint64_t failure_count = 0;
  run_in_child_processes(seeds, job_count, std::bind_front(run_child, seed_options), [&](uint64_t seed, int status) {
    if (WIFSIGNALED(status)) fmt::print("seed {}: signal: {}\n", seed, strsignal(WTERMSIG(status)));
    failure_count += status != 0;
  });
  return failure_count;
}

}  // namespace treecast::sim
