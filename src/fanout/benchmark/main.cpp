// Measures the fan-out layer alone, on loopback: a paced sender, the daemons, and receiver processes that only count.

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "base/check.h"
#include "fanout/daemon/service.h"
#include "fanout/fanout_client.h"
#include "net/endpoint.h"

namespace treecast {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint32_t kFirstMachineIp = 0x7f4d0001;  // 127.77.0.1
constexpr uint16_t kDaemonPort = 9000;
constexpr uint32_t kMaxReceiverCount = 10'000;
constexpr Duration kStartupDuration = 2s;
constexpr Duration kDrainDuration = 1s;

struct Workload {
  uint32_t receiver_count = 32;
  uint32_t machine_count = 1;
  double size_mb = 1000;
  double rate_mbit = 4000;
  uint32_t packet_size = kStandardPacketSize;
  FanoutOptions daemon;
  FanoutServiceOptions service;
};

/// In memory shared with the receiver's process.
struct alignas(64) ReceiverResult {
  uint64_t byte_count = 0;
  TimePoint last_arrival_time;
};

const Channel kChannel{.id = 1, .group = {GroupKind::kFanout}};

pid_t start_process(const std::function<void()>& run) {
  const pid_t process = check_system_call(fork(), "fork");
  if (process != 0) return process;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  run();
  _exit(0);
}

double sum_cpu_seconds(const std::vector<pid_t>& processes) {
  double seconds = 0;
  for (const pid_t process : processes) {
    clockid_t clock{};
    timespec time{};
    TREECAST_CHECK(clock_getcpuclockid(process, &clock) == 0 && clock_gettime(clock, &time) == 0);
    seconds += to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
  return seconds;
}

[[noreturn]] void run_receiver(const Address& address, ReceiverResult& result) {
  EventLoop loop;
  uint64_t byte_count = 0;
  Endpoint endpoint(loop, {address, "", Address{address.ip, kDaemonPort}}, create_fanout_client,
                    [&](const Address&, ByteView datagram) { byte_count += datagram.size(); });
  endpoint.join_group(kChannel);
  while (true) {
    loop.run_once(endpoint.flush(Clock::now()));
    if (byte_count != result.byte_count) result = {byte_count, Clock::now()};
  }
}

/// Returns the number of bytes sent.
double run_sender(const Workload& workload) {
  const Address daemon_address = Address::from_ipv4(kFirstMachineIp, kDaemonPort);
  const uint32_t segment_size = workload.packet_size - daemon_address.get_header_size();
  const uint32_t batch_size = std::min(kMaxPacketSize / segment_size, kMaxSegmentCount) * segment_size;
  const Destination group{.scope = Destination::Scope::kGroup, .channel = kChannel};
  EventLoop loop;
  Endpoint endpoint(loop, {Address{daemon_address.ip}, "", daemon_address}, create_fanout_client,
                    [](const Address&, ByteView) {});
  const TimePoint start_time = Clock::now();
  uint64_t sent_size = 0;
  while (sent_size < workload.size_mb * 1e6) {
    sent_size += endpoint.allocate_data(group, batch_size, segment_size).size();
    endpoint.flush(Clock::now());
    loop.run_once(start_time + Rate::from_mbit(workload.rate_mbit).get_transmission_time(sent_size));
  }
  return sent_size;
}

Roster build_benchmark_roster(const Workload& workload) {
  std::vector<RosterRow> rows;
  for (uint32_t index = 0; index < workload.receiver_count; ++index) {
    const uint32_t ip = kFirstMachineIp + index % workload.machine_count;
    rows.push_back({fmt::format("r{}", index), Address::from_ipv4(ip, kDaemonPort + 1 + index)});
  }
  return build_roster(std::move(rows));
}

std::vector<pid_t> start_daemons(Workload workload, const Roster& roster) {
  std::vector<pid_t> daemons;
  workload.daemon.uses_forest = workload.machine_count > 1;
  for (uint32_t machine = 0; machine < workload.machine_count; ++machine) {
    workload.daemon.listen_address = Address::from_ipv4(kFirstMachineIp + machine, kDaemonPort);
    daemons.push_back(start_process([&] { run_fanout_service(roster, workload.daemon, workload.service); }));
    workload.service.statistics_file.clear();
  }
  return daemons;
}

void run_benchmark(const Workload& workload) {
  const Roster roster = build_benchmark_roster(workload);
  void* const memory = mmap(nullptr, sizeof(ReceiverResult) * workload.receiver_count, PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  TREECAST_CHECK(memory != MAP_FAILED);
  const std::span results(static_cast<ReceiverResult*>(memory), workload.receiver_count);
  const std::vector<pid_t> daemons = start_daemons(workload, roster);
  std::vector<pid_t> processes = daemons;
  for (size_t index = 0; index < results.size(); ++index) {
    processes.push_back(start_process([&] { run_receiver(roster.members[index].address, results[index]); }));
  }
  std::this_thread::sleep_for(kStartupDuration);

  const double initial_cpu_seconds = sum_cpu_seconds(daemons);
  const TimePoint start_time = Clock::now();
  const double sent_size = run_sender(workload);
  std::this_thread::sleep_for(kDrainDuration);
  const double cpu_seconds = sum_cpu_seconds(daemons) - initial_cpu_seconds;
  for (const pid_t process : processes) kill(process, SIGTERM);
  for (const pid_t process : processes) waitpid(process, nullptr, 0);

  double delivered_gb = 0;
  double seconds = 0;
  for (const ReceiverResult& result : results) {
    delivered_gb += result.byte_count / 1e9;
    seconds = std::max(seconds, to_seconds(result.last_arrival_time - start_time));
  }
  fmt::print("delivered {:.2f}% in {:.2f} s: {:.1f} GB/s; daemon CPU {:.3f} s per GB delivered\n",
             100 * delivered_gb * 1e9 / (sent_size * results.size()), seconds, delivered_gb / seconds,
             cpu_seconds / delivered_gb);
}

}  // namespace
}  // namespace treecast

int main(int argument_count, char** arguments) {
  using namespace treecast;
  Workload workload;
  CLI::App app("Measures the throughput and CPU cost of the fan-out layer");
  app.option_defaults()->always_capture_default();
  app.add_option("--receivers", workload.receiver_count)->check(CLI::Range(1U, kMaxReceiverCount));
  app.add_option("--machines", workload.machine_count, "More than 1 runs a forest")
      ->check(CLI::Range(1U, kMaxReceiverCount));
  app.add_option("--size-mb", workload.size_mb)->check(CLI::PositiveNumber);
  app.add_option("--rate-mbit", workload.rate_mbit)->check(CLI::PositiveNumber);
  app.add_option("--mtu", workload.packet_size)->check(CLI::Range(kMinPacketSize, kMaxPacketSize));
  app.add_option("--forest-mtu", workload.daemon.forest_mtu)->check(CLI::Range(kMinPacketSize, kMaxPacketSize));
  app.add_option("--threads", workload.daemon.thread_count);
  app.add_option("--links", workload.service.link_config_file)->check(CLI::ExistingFile);
  app.add_option("--stats", workload.service.statistics_file, "Of the first daemon");
  CLI11_PARSE(app, argument_count, arguments);
  workload.machine_count = std::min(workload.machine_count, workload.receiver_count);
  workload.service.read_file = [](const std::filesystem::path& path) {
    std::ifstream file(path);
    return std::string(std::istreambuf_iterator<char>(file), {});
  };
  workload.service.write_log = [](LogSeverity severity, std::string_view text) {
    if (severity != LogSeverity::kInfo) fmt::print(stderr, "{}\n", text);
  };
  run_benchmark(workload);
}
