#include "runtime/sender/report_summary.h"

namespace treecast {

size_t count_members(const SendReport& report) {
  return report.delivered.size() + report.ejected.size() + report.unconfirmed.size() + report.joined_late.size();
}

SendStatus summarize_report(const SendReport& report, uint64_t generation) {
  return {.kind = report.kind,
          .name = report.dataset,
          .version = report.version,
          .state = to_string(report.result),
          .elapsed_s = report.duration_s,
          .member_count = static_cast<uint32_t>(count_members(report)),
          .joined_count = static_cast<uint32_t>(report.delivered.size()),
          .complete_count = static_cast<uint32_t>(report.delivered.size()),
          .ejected_count = static_cast<uint32_t>(report.ejected.size()),
          .counters = report.counters,
          .finished_at = report.finished_at,
          .error = report.error,
          .operation = report.operation,
          .generation = generation};
}

}  // namespace treecast
