#include <fmt/format.h>

#include "sim/score/score_case.h"

namespace treecast::sim {
namespace {

class CaseList {
 public:
  void add_case(std::string_view name, std::string_view arguments) {
    cases.push_back({std::string(name), fmt::format("{} {}", kModelArguments, arguments)});
  }
  void add_both_paths(std::string_view name, std::string_view arguments) {
    add_case(fmt::format("{}-group", name), arguments);
    add_case(fmt::format("{}-relay", name), fmt::format("{} --data-path relay", arguments));
  }

  std::vector<ScoreCase> cases;
};

void add_slow_member_cases(CaseList& list) {
  const std::string two_sites = "--racks 4/4 --size 40MB --max-rate 40mbit";
  list.add_both_paths(
      "slow-local-members",
      two_sites + " --site-rtt 0s --fault 0s:input-link-rate:node=5:6mbit 0s:input-link-rate:node=6:6mbit");
  list.add_both_paths(
      "slow-remote-members",
      two_sites + " --site-rtt 0s --fault 0s:input-link-rate:node=2:6mbit 0s:input-link-rate:node=3:6mbit");
  list.add_case("remote-restarts",
                "--racks 14/4 --size 150MB --max-rate 50mbit --min-rate 15mbit --rate-window 4s --site-rate 50mbit "
                "--shared-queue 600kB --site-rtt 80ms --site-loss 0.8% --fault 3s:kill:node=2 4s:start:node=2 "
                "7s:kill:node=2 8s:start:node=2");
  list.add_case("narrow-site-link",
                "--racks 3/16 --data-path relay --size 6MB --max-rate 10mbit --site-rate 4mbit --shared-queue 64kB "
                "--site-rtt 0s");
  list.add_case("lossy-site-entry",
                "--racks 2/3 --size 30MB --max-rate 100mbit --site-rtt 0s --fault 0s:input-loss:node=1:2%");
}

void add_link_cases(CaseList& list) {
  const std::string one_switch = "--racks 4 --size 80MB --sender-rate 1gbit --link-rate 100gbit --rack-rtt 50us";
  list.add_both_paths("shallow-queue", one_switch + " --fault 0s:input-link-rate:all:100mbit 0s:input-queue:all:38kB");
  list.add_both_paths("policer", one_switch + " --fault 0s:input-policer:all:100mbit,30280");
  list.add_both_paths("mtu-decrease",
                      "--racks 4/4 --size 125MB --link-rate 100mbit --mtu 9000 --fault 3s:mtu:all:1500");
  list.add_both_paths("tcp-at-sender",
                      "--racks 8 --size 125MB --link-rate 100mbit --queue 250kB --fault 0s:output-tcp:sender:1ms");
  list.add_both_paths(
      "tcp-on-site-link",
      "--racks 8/8 --size 125MB --site-rate 100mbit --shared-queue 500kB --fault 0s:input-tcp:site=1:20ms");
}

/// One-core virtual machines whose traffic crosses a tunnel. journal/simulator-score.md has the calibration.
void add_busy_host_cases(CaseList& list) {
  const auto format_arguments = [](uint32_t receivers_per_host) {
    std::string arguments = fmt::format(
        "--racks 8,7/8,8/8,8 --receivers-per-host {} --site-rtt 12ms,68ms --rack-rtt 3ms --mtu 59900 --queue 4MB "
        "--cores 1 --link-cost 5s,10us --receive-cost 700ms,5us --send-cost 700ms,10us --wakeup-cost 20us "
        "--scheduling-delay 300us --host-pauses 20ms,1s",
        receivers_per_host);
    for (const uint32_t host : {3, 21, 40}) {
      arguments += fmt::format(" --fault 0s:cpu-speed:node={0}:65% 0s:host-pauses:node={0}:60ms,300ms",
                               host * receivers_per_host);
    }
    return arguments;
  };
  list.add_both_paths("shared-hosts", format_arguments(5) + " --size 1GB");
  list.add_case("shared-hosts-capped", format_arguments(5) + " --size 1GB --max-rate 160mbit");
  list.add_case("one-core-hosts-relay", format_arguments(1) + " --size 2GB --data-path relay");
}

/// Costs that match real receivers at 20 to 800 Mbit/s. journal/simulator-wakeups.md has the calibration.
void add_wakeup_cost_cases(CaseList& list) {
  constexpr std::string_view kCosts = "--coalesce 1500us --wakeup-cost 160us --storage-cost 700ms,150us";
  const std::string one_machine =
      fmt::format("{} --racks 12 --rack-rtt 20us --link-rate 50gbit --mtu 9000 --data-path relay", kCosts);
  list.add_case("cpu-at-80mbit", one_machine + " --size 100MB --max-rate 80mbit");
  list.add_case("cpu-at-800mbit", one_machine + " --size 400MB --max-rate 800mbit");

  // Four-core virtual machines with 13% steal time. One has 40% of the speed, and half of its time is stolen.
  const std::string small_hosts = fmt::format(
      "{} --racks 3/3/3 --receivers-per-host 10 --size 1300MB --site-rtt 12ms,68ms --mtu 59900 --queue 4MB "
      "--allocation-cost 8s,0s --scheduling-delay 300us --host-pauses 4ms,30ms "
      "--fault 0s:host-pauses:node=40:10ms,20ms 0s:cpu-speed:node=40:40%",
      kCosts);
  // The link cost includes the fan-out daemon, where there is one.
  list.add_case("starved-host-group", small_hosts + " --link-cost 11s,10us --loss 0.1%");
  list.add_case("starved-host-relay", small_hosts + " --link-cost 2s,10us --data-path relay");
}

/// Two-core machines at a forced rate, of which three lack CPU time for 4 s.
void add_overload_cases(CaseList& list) {
  std::string arguments =
      "--racks 8,7/8,8/8,8 --receivers-per-host 5 --size 1300MB --site-rtt 12ms,68ms --rack-rtt 3ms --mtu 59900 "
      "--queue 4MB --link-rate 1400mbit --loss 0.1% --cores 2 --link-cost 10s,10us --receive-cost 700ms,5us "
      "--send-cost 700ms,10us --allocation-cost 8s,0s --wakeup-cost 20us --scheduling-delay 1ms --host-pauses "
      "20ms,160ms";
  for (const uint32_t node : {15, 105, 200}) {
    arguments += fmt::format(" --fault 1s:cpu-speed:node={0}:50% 5s:cpu-speed:node={0}:100%", node);
  }
  list.add_both_paths("host-overload", arguments);
  list.add_case("host-overload-forced", arguments + " --min-rate 550mbit --max-rate 555mbit --rate-window 200s");
  list.add_both_paths(
      "halved-site-link",
      "--racks 15,15/15,15/10,10,10 --receivers-per-host 5 --size 600MB --site-rtt 12ms,68ms --mtu 59900 "
      "--loss 0.1% --min-rate 300mbit --max-rate 305mbit --rate-window 200s "
      "--fault 3s:input-link-rate:site=2:150mbit 11s:input-link-rate:site=2:1gbit");
}

void add_noise_cases(CaseList& list) {
  list.add_both_paths("reordering",
                      "--racks 1/4 --size 100MB --site-rate 100mbit --site-rtt 4ms --scheduling-delay 1ms --fault "
                      "0s:reorder:site=1:50%");
  const std::string one_switch = "--racks 4 --size 250MB --link-rate 100mbit --queue 250kB --sender-rate 1gbit";
  list.add_both_paths("jitter", one_switch + " --fault 0s:input-jitter:all:20ms");
  list.add_both_paths("clock-slew", one_switch + " --size 1GB --fault 0s:clock-loss:sender:0.05%");
  list.add_both_paths("saturated-stream", one_switch + " --stream-rate 1gbit");
  list.add_both_paths("slow-port-stream",
                      one_switch + " --stream-rate 1gbit --size 100MB --fault 0s:link-rate:node=3:25mbit");
}

/// As in bench/cases.py. Each shaper has a burst of 10 ms and a queue of 20 ms.
void add_benchmark_cases(CaseList& list) {
  constexpr std::string_view kSlowLinks =
      "--size 250MB --link-rate 100mbit --shaper-burst 125kB --queue 250kB --rack-rtt 100us";
  constexpr std::string_view kFastLinks = "--size 2500MB --shaper-burst 1250kB --queue 2500kB --rack-rtt 100us";
  for (const int loss : {0, 1, 5}) {
    list.add_both_paths(fmt::format("32x100mbit-loss{}", loss),
                        fmt::format("{} --receivers 32 --rack-size 8 --loss {}%", kSlowLinks, loss));
    list.add_both_paths(fmt::format("8x1gbit-loss{}", loss), fmt::format("{} --racks 8 --loss {}%", kFastLinks, loss));
  }
  list.add_both_paths("three-sites",
                      fmt::format("{} --racks 4/4/4 --loss 1% --fault 0s:link-rate:node=3:25mbit", kSlowLinks));
}

/// As in tools/faults/scenarios/failover.py: one head fails, then two more, then a rack.
void add_head_failure_cases(CaseList& list) {
  for (const auto& [tree, tree_arguments] :
       {std::pair{"striped", "--stripes 8"}, {"classic", "--stripes 1 --max-children 32"}}) {
    for (const char* action : {"kill", "pause", "block-input", "block-output"}) {
      list.add_both_paths(
          fmt::format("head-{}-{}", action, tree),
          fmt::format(
              "--racks 31,31,31 --size 150MB --link-rate 10gbit --max-rate 40mbit --loss 1% --eject-after 12s {1} "
              "--fault 4.5s:{0}:busiest-head 12s:{0}:busiest-head=1 12s:{0}:busiest-head=2 19.5s:{0}:rack=1",
              action, tree_arguments));
    }
  }
}

}  // namespace

std::vector<ScoreCase> list_named_cases() {
  CaseList list;
  add_busy_host_cases(list);
  add_wakeup_cost_cases(list);
  add_overload_cases(list);
  add_noise_cases(list);
  add_slow_member_cases(list);
  add_link_cases(list);
  add_benchmark_cases(list);
  add_head_failure_cases(list);
  return list.cases;
}

}  // namespace treecast::sim
