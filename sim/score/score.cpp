#include "sim/score/score.h"

#include <fmt/format.h>

#include <ctime>

#include "sim/score/lower_bound.h"

namespace treecast::sim {
namespace {

constexpr Duration kMinTimeLimit = 5s;
constexpr size_t kListedMemberCount = 6;

/// Completion times in seconds, the latest first.
std::vector<std::pair<double, MemberIndex>> list_completions(const VirtualTransfer& transfer, const RangeSet& members,
                                                             Duration time_limit) {
  std::vector<std::pair<double, MemberIndex>> completions;
  for (MemberIndex member = 0; member < transfer.disks.size(); ++member) {
    if (!members.contains_value(member)) continue;
    completions.emplace_back(to_seconds(transfer.disks[member].completion_time.value_or(TimePoint(time_limit))),
                             member);
  }
  std::ranges::sort(completions, std::greater());
  return completions;
}

std::string format_completions(const std::vector<std::pair<double, MemberIndex>>& completions) {
  if (completions.empty()) return "no members";
  std::string text = fmt::format("median {:.2f} s; last", completions[completions.size() / 2].first);
  for (const auto& [seconds, member] : std::span(completions).first(std::min(completions.size(), kListedMemberCount))) {
    text += fmt::format(" n{}={:.2f}", member, seconds);
  }
  return text;
}

void score_links(VirtualTransfer& transfer, Score& score) {
  const auto compute_ratio = [&](const Link& link) {
    if (link.counters.offered_bytes < transfer.log.end) return Score::kAbsent;  // It did not count the whole log.
    return static_cast<double>(link.counters.offered_bytes) *
           compute_link_efficiency(link, transfer.options.sender.announcement, transfer.options.cluster.data_path) /
           static_cast<double>(transfer.log.end);
  };
  Network& network = transfer.cluster.get_network();
  for (const Level level : {Level::kSite, Level::kRack, Level::kHost}) {
    double& max_ratio = level == Level::kHost ? score.host_link_ratio : score.shared_link_ratio;
    for (const Domain& domain : network.get_domains(level))
      max_ratio = std::fmax(max_ratio, compute_ratio(domain.downlink));
  }
  score.sender_link_ratio = compute_ratio(network.get_domains(Level::kHost).back().uplink);
}

uint64_t count_wrong_ejections(const Json& result, const LowerBound& bound) {
  RangeSet members;
  for (const Json& reason_members : result["ejections"]["members"]) {
    for (const Json& member : reason_members) members.insert_value(member);
  }
  members.erase_all(bound.ejectable_members);
  return members.count_values();
}

}  // namespace

Score score_scenario(Scenario scenario, double time_limit_factor, std::ostream* details) {
  const std::clock_t start_clock = std::clock();
  VirtualTransfer transfer(scenario.transfer);
  const uint32_t member_count = transfer.cluster.get_receiver_count();
  RangeSet members{{0, member_count}};
  const LowerBound bound = compute_lower_bound(scenario, members);
  scenario.time_limit =
      std::min(scenario.time_limit, std::max(from_seconds(bound.verdict_seconds * time_limit_factor), kMinTimeLimit));
  const Json result = run_scenario(scenario, transfer);

  Score score{.is_delivered = result["is_delivered"], .member_count = member_count};
  score.verdict_seconds = score.is_delivered ? result["verdict_s"].get<double>() : to_seconds(scenario.time_limit);
  score.verdict_ratio = score.verdict_seconds / bound.verdict_seconds;
  bound.bottleneck.copy(score.bottleneck.data(), score.bottleneck.size() - 1);
  score_links(transfer, score);
  score.wrong_ejection_count = static_cast<double>(count_wrong_ejections(result, bound));
  score.stall_seconds = result["longest_uninterrupted_stall"]["duration_s"];
  score.flood_seconds = result["links"]["longest_flood_s"];
  score.peak_memory_megabytes =
      static_cast<double>(
          std::ranges::max_element(transfer.disks, {}, &VirtualDisk::peak_memory_size)->peak_memory_size) /
      1e6;
  score.parent_changes_per_member = result["counters"].at("parent_changes").get<double>() / member_count;
  score.sender_packet_rate = result["sender"]["packets_received_per_s"]["mean"];
  for (const Json& share : result["links"].value("tcp_over_fair_share", Json::array())) {
    score.tcp_share = std::fmin(score.tcp_share, share.get<double>());
  }

  members.erase_all(bound.ejectable_members);
  RangeSet healthy_members = members;
  healthy_members.erase_all(transfer.faulted_nodes);
  const LowerBound healthy_bound = compute_lower_bound(scenario, healthy_members);
  const auto healthy_completions = list_completions(transfer, healthy_members, scenario.time_limit);
  if (!healthy_completions.empty()) {
    score.healthy_seconds = healthy_completions.front().first;
    score.healthy_ratio = score.healthy_seconds / healthy_bound.completion_seconds;
  }
  if (details) {
    *details << format_result(result)
             << fmt::format("verdict: bound {:.2f} s ({}); {}\n", bound.verdict_seconds, bound.bottleneck,
                            format_completions(list_completions(transfer, members, scenario.time_limit)))
             << fmt::format("healthy: bound {:.2f} s ({}); {}\n", healthy_bound.completion_seconds,
                            healthy_bound.bottleneck, format_completions(healthy_completions));
  }
  score.cpu_seconds = static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
  return score;
}

}  // namespace treecast::sim
