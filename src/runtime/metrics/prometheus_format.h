#pragma once

#include "runtime/metrics/metric_set.h"
#include "treecast/status.h"

namespace treecast {

constexpr char kMetricsContentType[] = "text/plain; version=0.0.4; charset=utf-8";

/// Return the Prometheus text format. Every string in `status` must be valid UTF-8, as it is after parsing JSON.
std::string format_metrics(const ReceiverStatus& status);
std::string format_metrics(const SendStatus& status);

void add_send_metrics(const SendStatus& status, MetricSet& metrics);

}  // namespace treecast
