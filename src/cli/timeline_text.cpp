#include "cli/timeline_text.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "treecast/logging.h"

namespace treecast {
namespace {

using Row = std::vector<std::string>;

/// The causes with a smaller share of the time are not listed.
constexpr double kMinListedShare = 0.05;

std::string format_time(std::optional<double> time_s) { return time_s ? fmt::format("{:.1f} s", *time_s) : "-"; }

std::string format_limits(const SecondsByCause& limit_s) {
  std::vector<std::pair<double, std::string>> limits;
  double total_s = 0;
  for (const auto& [cause, duration_s] : limit_s) total_s += limits.emplace_back(duration_s, cause).first;
  std::ranges::sort(limits, std::greater());
  std::vector<std::string> parts;
  for (const auto& [duration_s, cause] : limits) {
    if (duration_s >= total_s * kMinListedShare) parts.push_back(cause + " " + format_time(duration_s));
  }
  return parts.empty() ? "-" : fmt::to_string(fmt::join(parts, ", "));
}

std::string format_table(std::vector<Row> rows) {
  std::vector<size_t> widths(rows.front().size());
  for (Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_text(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  widths.back() = 0;
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) text += fmt::format("  {:{}}", row[column], widths[column]);
    text += "\n";
  }
  return text + "\n";
}

}  // namespace

std::string format_timeline(const Timeline& timeline) {
  const auto describe_cause = [&](const std::string& cause) {
    return timeline.descriptions.contains(cause) ? timeline.descriptions.at(cause) : cause;
  };
  std::vector<Row> phases{{"PHASE", "START", "HALF", "90%", "ALL"}};
  for (const auto& [name, start_s, finish] : timeline.phases) {
    phases.push_back({name, format_time(start_s), format_time(finish.half_s), format_time(finish.ninety_s),
                      format_time(finish.all_s)});
  }
  std::vector<Row> sites{{"SITE", "MEMBERS", "HALF", "90%", "ALL", "RATE", "INGRESS", "LIMITED BY", "MEAN TIME"}};
  for (const SiteTimeline& site : timeline.sites) {
    sites.push_back({site.name.empty() ? "(no site)" : site.name, std::to_string(site.member_count),
                     format_time(site.finish.half_s), format_time(site.finish.ninety_s), format_time(site.finish.all_s),
                     format_rate({site.rate_bps}), format_size(site.ingress_bytes), describe_cause(site.cause),
                     format_limits(site.limit_s)});
  }
  std::vector<Row> members{{"LAST MEMBER", "RACK", "FINISHED", "CAUSE", "TIME"}};
  for (const LastMember& member : timeline.last_members) {
    members.push_back({member.name, member.site + "/" + member.rack,
                       format_time(member.finish_s) + (member.ejection_reason ? ", " + *member.ejection_reason : ""),
                       describe_cause(member.cause), format_limits(member.limit_s)});
  }
  return "  mostly limited by " + escape_text(describe_cause(timeline.cause)) + "\n\n" + format_table(phases) +
         format_table(sites) + (timeline.last_members.empty() ? "" : format_table(members));
}

}  // namespace treecast
