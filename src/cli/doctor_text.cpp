#include "cli/doctor_text.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/status_text.h"
#include "treecast/logging.h"

namespace treecast {
namespace {

struct RackFindings {
  size_t member_count = 0;
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> names;  ///< By problem and detail.
};

std::string format_label(const std::string& label) { return label.empty() ? "(none)" : escape_text(label); }

std::string format_findings(const DoctorReport& report) {
  std::map<std::pair<std::string, std::string>, RackFindings> racks;
  for (const MemberDiagnosis& member : report.members) {
    RackFindings& rack = racks[{member.site, member.rack}];
    ++rack.member_count;
    for (const DoctorFinding& finding : member.findings)
      rack.names[{finding.problem, finding.detail}].push_back(member.name);
  }
  std::string text;
  for (const auto& [labels, rack] : racks) {
    if (rack.names.empty()) continue;
    text += fmt::format("site {}, rack {} ({} members):\n", format_label(labels.first), format_label(labels.second),
                        rack.member_count);
    for (const auto& [finding, names] : rack.names) {
      text += fmt::format("  {}: {} ({})\n", finding.first, format_names(names), escape_text(finding.second));
    }
  }
  return text;
}

std::string format_skipped_checks(const DoctorReport& report) {
  std::vector<std::string> without_group_check;
  std::vector<std::string> without_write_check;
  for (const MemberDiagnosis& member : report.members) {
    if (member.path_mtu && !member.receives_multicast.has_value()) without_group_check.push_back(member.name);
    if (member.free_bytes && !member.disk_rate_bps) without_write_check.push_back(member.name);
  }
  std::string text;
  if (!report.has_group) {
    text += "multicast not checked: --multicast is not set\n";
  } else if (!without_group_check.empty()) {
    text += "multicast not checked on members that are catching up: " + format_names(without_group_check) + "\n";
  }
  if (without_write_check.empty()) return text;
  return text + "disk rate not checked on members that are receiving or full: " + format_names(without_write_check) +
         "\n";
}

}  // namespace

std::string format_doctor_text(const DoctorReport& report) {
  std::string text = format_findings(report);
  if (!report.remedies.empty()) {
    text += "\nremedies:\n";
    for (const auto& [problem, remedy] : report.remedies) text += fmt::format("  {}: {}\n", problem, remedy);
    text += "\n";
  }
  const auto passed_count =
      std::ranges::count_if(report.members, [](const MemberDiagnosis& member) { return member.findings.empty(); });
  return text + format_skipped_checks(report) +
         fmt::format("{} of {} members have no problem\n", passed_count, report.members.size());
}

}  // namespace treecast
