#include "protocol/head/report_collector.h"

#include "protocol/head/aggregation.h"

namespace treecast {
namespace {

constexpr Duration kSummaryLifetime = 1s;
constexpr uint32_t kMaxPartCount = 4096;

}  // namespace

bool ReportCollector::handle_report(const Report& report, TimePoint now) {
  if (report.generation != context_.sender.generation || report.part_index >= kMaxPartCount ||
      head_.find_binding(report.parent_token) == nullptr) {
    return false;
  }
  const bool is_stale = std::any_of(parts_.begin(), parts_.end(), [&](const Part& part) {
    return part.parent_token == report.parent_token &&
           (part.sequence_number > report.sequence_number ||
            (part.sequence_number == report.sequence_number && part.index == report.part_index));
  });
  if (is_stale) return false;
  std::erase_if(parts_, [&](const Part& part) {
    return part.parent_token == report.parent_token &&
           (part.index == report.part_index || part.index >= report.part_count);
  });
  parts_.push_back({report.parent_token, report.part_index, report.sequence_number, now, report.summary});
  return true;
}

void ReportCollector::collect_summaries(Summary& summary, TimePoint now) {
  std::erase_if(parts_, [&](const Part& part) { return head_.find_binding(part.parent_token) == nullptr; });
  for (Part& part : parts_) {
    if (now - part.arrival_time > kSummaryLifetime) part.summary = {};
    merge_summary(summary, part.summary);
  }
}

void ReportCollector::forward_admissions(std::vector<Registration> admitted) {
  std::sort(admitted.begin(), admitted.end());
  for (Part& part : parts_) {
    std::vector<Registration>& reported = part.summary.registrations;
    const auto first_admitted = std::partition(reported.begin(), reported.end(), [&](const Registration& registration) {
      return !std::binary_search(admitted.begin(), admitted.end(), registration);
    });
    const ChildBinding* binding = head_.find_binding(part.parent_token);
    if (binding != nullptr && first_admitted != reported.end()) {
      context_.send(binding->get_member(), Admission{binding->get_request().child_token,
                                                     context_.sender.generation,
                                                     context_.sender.epoch,
                                                     {first_admitted, reported.end()}});
    }
    reported.erase(first_admitted, reported.end());
  }
}

}  // namespace treecast
