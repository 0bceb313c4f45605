#include "runtime/receiver/hook_runner.h"

#include <fmt/format.h>

#include "runtime/log.h"

namespace treecast {
namespace {

constexpr Duration kRetryInterval = 30s;

}  // namespace

TimePoint HookRunner::poll(TimePoint now) {
  if (options_.completion_command.empty() || is_scan_pending_) return kInfiniteFuture;
  if (now < scan_time_) return scan_time_;
  is_scan_pending_ = true;
  scan_time_ = kInfiniteFuture;
  const auto result = std::make_shared<ScanResult>();
  executor_.submit([this, result] { *result = scan_datasets(); },
                   [this, result] {
                     is_scan_pending_ = false;
                     scan_time_ = std::min(scan_time_, result->next_scan_time);
                     failed_hooks_ = std::move(result->failed_hooks);
                     if (result->has_found_change) request_repair_();
                   });
  return kInfiniteFuture;
}

HookRunner::ScanResult HookRunner::scan_datasets() {
  const TimePoint now = TimePoint::clock::now();
  ScanResult result;
  std::optional<std::vector<std::string>> datasets;
  try {
    datasets = catalog_.list_datasets();
    for (const std::string& dataset : *datasets) {
      HookQueue& queue = queues_.try_emplace(dataset, options_, catalog_, dataset).first->second;
      result.next_scan_time = std::min(result.next_scan_time, queue.poll(now));
      result.has_found_change |= queue.take_found_change();
    }
  } catch (const Error& error) {
    write_log(LogSeverity::kWarning, fmt::format("--on-complete: {}", error.what()));
    result.next_scan_time = now + kRetryInterval;
  }
  for (const auto& [dataset, queue] : queues_) {
    const std::optional<FailedHook> failure = queue.get_failure();
    if (failure && (!datasets || std::ranges::binary_search(*datasets, dataset)))
      result.failed_hooks.push_back(*failure);
  }
  return result;
}

}  // namespace treecast
