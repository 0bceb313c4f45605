#include "sim/scale/option_values.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

#include "base/units.h"
#include "topology/roster.h"
#include "treecast/error.h"

namespace treecast::sim {
namespace {

std::vector<std::string> split_text(std::string_view text, const char* separator) {
  std::vector<std::string> fields;
  boost::split(fields, text, boost::is_any_of(separator));
  return fields;
}

std::pair<std::string, std::string> split_pair(std::string_view text, std::string_view syntax) {
  const std::vector<std::string> fields = split_text(text, ",");
  if (fields.size() != 2) throw UsageError(fmt::format("invalid value '{}'; expected {}", text, syntax));
  return {fields[0], fields[1]};
}

}  // namespace

Rate parse_positive_rate(std::string_view text) {
  const Rate rate = parse_rate(text);
  if (rate.is_zero()) throw UsageError(fmt::format("rate '{}' must be above zero", text));
  return rate;
}

double parse_cpu_speed(std::string_view text) {
  const double speed = parse_percentage(text);
  if (speed < 1e-4) throw UsageError(fmt::format("CPU speed '{}' must be at least 0.01%", text));
  return speed;
}

CpuCost parse_cpu_cost(std::string_view text) {
  const auto [per_gigabyte, per_packet] = split_pair(text, "PER_GIGABYTE,PER_PACKET");
  return {parse_duration(per_gigabyte), parse_duration(per_packet)};
}

HostPauses parse_host_pauses(std::string_view text) {
  const auto [duration, interval] = split_pair(text, "DURATION,INTERVAL");
  const HostPauses pauses{parse_duration(duration), parse_duration(interval)};
  if (pauses.duration < pauses.interval) return pauses;
  throw UsageError(fmt::format("pause duration {} must be below the interval {}", duration, interval));
}

Policer parse_policer(std::string_view text) {
  const auto [rate, burst_size] = split_pair(text, "RATE,BURST");
  return {parse_positive_rate(rate), parse_size(burst_size)};
}

std::vector<std::vector<uint32_t>> parse_rack_sizes(std::string_view text) {
  std::vector<std::vector<uint32_t>> sites;
  uint64_t total_host_count = 0;
  for (const std::string& site : split_text(text, "/")) {
    sites.emplace_back();
    for (const std::string& rack : split_text(site, ",")) {
      uint32_t& host_count = sites.back().emplace_back();
      const bool is_valid = boost::conversion::try_lexical_convert(rack, host_count) && host_count > 0;
      total_host_count += host_count;
      if (is_valid && total_host_count <= kMaxMemberCount && sites.size() <= kMaxSiteCount) continue;
      throw UsageError(fmt::format(
          "invalid rack sizes '{}'; expected host counts such as 14,6/4, with at most {} hosts and {} sites", text,
          kMaxMemberCount, kMaxSiteCount));
    }
  }
  return sites;
}

}  // namespace treecast::sim
