#include "runtime/metrics/prometheus_format.h"

#include "protocol/receiver/transfer_snapshot.h"
#include "runtime/node/counter_table.h"

namespace treecast {
namespace {

MetricLabels append_label(MetricLabels labels, const std::string& name, std::string_view value) {
  labels.push_back({name, std::string(value)});
  return labels;
}

void add_counter_metrics(const CounterValues& counters, const MetricLabels& labels, MetricSet& metrics) {
  for (const CounterDescription& counter : get_counter_table()) {
    const std::string name(counter.name);
    if (!counters.contains(name)) continue;  // An earlier release stored the status.
    const auto value = static_cast<double>(counters.at(name));
    if (name == "longest_loop_turn_us") {
      metrics.add_gauge("longest_loop_turn_seconds", "The longest turn of the network thread", labels, value / 1e6);
    } else {
      metrics.add_counter(name + "_total", counter.description, labels, value);
    }
  }
}

void add_transfer_metrics(const TransferStatus& transfer, const MetricLabels& labels, MetricSet& metrics) {
  metrics.add_gauge("transfer_info", "The transfer's version", append_label(labels, "version", transfer.version), 1);
  for (const TransferState state : {TransferState::kReceiving, TransferState::kComplete, TransferState::kEjected,
                                    TransferState::kLostContact, TransferState::kFailed}) {
    metrics.add_gauge("transfer_state", "1 for the transfer's current state",
                      append_label(labels, "state", to_string(state)), transfer.state == to_string(state));
  }
  metrics.add_gauge("transfer_cancelled", "1 if the sender withdrew the transfer", labels, transfer.cancelled);
  metrics.add_gauge("transfer_durable_bytes", "Verified and durable content", labels, transfer.durable_offset);
  metrics.add_gauge("transfer_rate_bytes_per_second", "The receive rate", labels, transfer.rate_bps / 8);
  metrics.add_gauge("transfer_relayed_stripes", "Stripes that arrive by relay", labels, transfer.relayed_stripes);
  metrics.add_gauge("transfer_children", "Children over all stripes", labels, transfer.children.size());
  metrics.add_gauge("transfer_lagging", "1 if the receiver is slower than the sender", labels, transfer.lagging);
}

void add_site_metrics(const SiteTimeline& site, const MetricLabels& labels, MetricSet& metrics) {
  metrics.add_gauge("send_site_members", "Members of the site", labels, site.member_count);
  metrics.add_gauge("send_site_rate_bytes_per_second", "A member's mean rate in this run", labels, site.rate_bps / 8);
  metrics.add_gauge("send_site_ingress_bytes", "Received from other sites in this run", labels, site.ingress_bytes);
  if (site.finish.all_s) {
    metrics.add_gauge("send_site_completion_seconds", "From the start of this run until the site was complete", labels,
                      *site.finish.all_s);
  }
  for (const auto& [cause, duration_s] : site.limit_s) {
    metrics.add_gauge("send_site_limit_seconds", "A member's mean time under each limit in this run",
                      append_label(labels, "cause", cause), duration_s);
  }
}

}  // namespace

std::string format_metrics(const ReceiverStatus& status) {
  MetricSet metrics;
  const MetricLabels labels{{"receiver", status.name}};
  add_counter_metrics(status.counters, labels, metrics);
  metrics.add_gauge("warnings", "Problems that `treecast status` lists", labels, status.warnings.size());
  metrics.add_gauge("failed_hooks", "Datasets whose latest hook failed", labels, status.failed_hooks.size());
  metrics.add_gauge("audit_state", "1 for the audit's state", append_label(labels, "state", status.audit.state), 1);
  metrics.add_gauge("audit_finished_timestamp_seconds", "The end of the latest audit", labels,
                    status.audit.finished_at_s.value_or(0));
  metrics.add_gauge("audit_damaged_versions", "Damaged versions that audits have ever found", labels,
                    status.audit.damage_count);
  for (const TransferStatus& transfer : status.transfers) {
    add_transfer_metrics(transfer, {labels.front(), {"kind", transfer.kind}, {"name", transfer.name}}, metrics);
  }
  return metrics.serialize();
}

std::string format_metrics(const SendStatus& status) {
  MetricSet metrics;
  add_send_metrics(status, metrics);
  return metrics.serialize();
}

void add_send_metrics(const SendStatus& status, MetricSet& metrics) {
  const MetricLabels labels{{"kind", status.kind}, {"name", status.name}};
  add_counter_metrics(status.counters, labels, metrics);
  metrics.add_gauge("send_info", "The version being sent", append_label(labels, "version", status.version), 1);
  metrics.add_gauge("send_limit", "What limits the rate", append_label(labels, "cause", status.limit.cause), 1);
  metrics.add_gauge("send_elapsed_seconds", "Time since the start of this run", labels, status.elapsed_s);
  metrics.add_gauge("send_size_bytes", "A dataset's size, or a stream's size so far", labels, status.bytes);
  metrics.add_gauge("send_sent_bytes", "Content sent or reused", labels, status.sent_offset);
  metrics.add_gauge("send_confirmed_bytes", "Content that every member confirmed", labels, status.confirmed_offset);
  metrics.add_gauge("send_rate_bytes_per_second", "The pacing rate", labels, status.rate_bps / 8);
  metrics.add_gauge("send_members", "Members of the roster", labels, status.member_count);
  metrics.add_gauge("send_joined_members", "Members that have reported", labels, status.joined_count);
  metrics.add_gauge("send_complete_members", "Members that have published", labels, status.complete_count);
  metrics.add_gauge("send_ejected_members", "Members that are ejected", labels, status.ejected_count);
  metrics.add_gauge("send_racks_in_relay", "Racks without group data", labels, status.racks_in_relay.size());
  metrics.add_gauge("send_state", "1 for the run's state", append_label(labels, "state", status.state), 1);
  metrics.add_gauge("send_cancelled", "1 if the run was cancelled or refused", labels, status.cancelled);
  if (status.timeline) {
    for (const SiteTimeline& site : status.timeline->sites)
      add_site_metrics(site, append_label(labels, "site", site.name), metrics);
  }
  if (status.buffer) {
    metrics.add_gauge("send_buffer_used_bytes", "A stream's unconfirmed data", labels, status.buffer->used_bytes);
    metrics.add_gauge("send_buffer_size_bytes", "A stream's --buffer", labels, status.buffer->total_bytes);
  }
}

}  // namespace treecast
