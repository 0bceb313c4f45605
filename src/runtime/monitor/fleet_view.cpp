#include "runtime/monitor/fleet_view.h"

#include <nlohmann/json.hpp>

#include "runtime/client/sender_query.h"
#include "runtime/json_codec.h"
#include "runtime/metrics/prometheus_format.h"
#include "runtime/naming.h"

namespace treecast {

using nlohmann::json;

NLOHMANN_JSON_SERIALIZE_ENUM(Holding::State, {{Holding::State::kUpToDate, "up_to_date"},
                                              {Holding::State::kNotSelected, "not_selected"},
                                              {Holding::State::kOutdated, "outdated"},
                                              {Holding::State::kUnreachable, "unreachable"}})

static void to_json(json& document, const VerdictSummary& verdict) {
  document = {{"result", to_string(verdict.result)},
              {"operation", verdict.operation},
              {"error", verdict.error},
              {"version", verdict.version},
              {"finished_at", verdict.finished_at},
              {"duration_s", verdict.duration_s},
              {"delivered_count", verdict.delivered_count},
              {"not_selected_count", verdict.not_selected_count},
              {"member_count", verdict.member_count}};
}

namespace {

json describe_inventory(const InventorySample& inventory, const Coverage& coverage) {
  json members = json::array();
  for (const MemberInventory& member : inventory.fleet.members) {
    const Holding& holding = coverage.holdings[members.size()];
    members.push_back({{"name", member.name},
                       {"address", member.address},
                       {"site", member.site},
                       {"rack", member.rack},
                       {"software_version", member.software_version.value_or("")},
                       {"state", holding.state},
                       {"detail", holding.detail}});
  }
  return {{"version", coverage.version.value_or("")},
          {"age_s", to_seconds(TimePoint::clock::now() - inventory.start_time)},
          {"members", std::move(members)}};
}

std::time_t parse_timestamp(const std::string& timestamp) {
  std::tm fields{};
  strptime(timestamp.c_str(), "%Y-%m-%dT%H:%M:%S", &fields);
  return timegm(&fields);
}

size_t count_recent_failures(const std::vector<VerdictSummary>& verdicts) {
  const std::string begin_time = format_timestamp(std::chrono::system_clock::now() - 1h);
  size_t count = 0;
  for (const VerdictSummary& verdict : verdicts) {
    if (verdict.result != SendResult::kFailed) {
      count = 0;
    } else if (verdict.finished_at >= begin_time && !verdict.error.starts_with("interrupted")) {
      ++count;
    }
  }
  return count;
}

void add_history_metrics(const TransferHistory& history, const MetricLabels& labels, MetricSet& metrics) {
  add_send_metrics(history.status, metrics);
  metrics.add_gauge("send_recent_failures",
                    "Runs that failed in the last hour and since the latest delivery, except by a signal", labels,
                    count_recent_failures(history.verdicts));
  if (!history.status.finished_at) return;
  metrics.add_gauge("send_last_verdict_timestamp_seconds", "The time of the latest run's verdict", labels,
                    parse_timestamp(*history.status.finished_at));
}

void add_version_metrics(const FleetInventory& inventory, MetricSet& metrics) {
  std::map<std::pair<std::string, std::string>, size_t> counts;
  for (const MemberInventory& member : inventory.members) {
    for (const DatasetInventory& dataset : member.datasets) {
      if (dataset.current && dataset.gate_open) ++counts[{dataset.name, *dataset.current}];
    }
  }
  for (const auto& [key, count] : counts) {
    metrics.add_gauge("inventory_version_members", "Members that have this current version, with an open gate",
                      {{"kind", "dataset"}, {"name", key.first}, {"version", key.second}}, count);
  }
}

/// Only the affected members have a series.
void add_stream_metrics(const FleetInventory& inventory, MetricSet& metrics) {
  for (const MemberInventory& member : inventory.members) {
    for (const StreamInventory& stream : member.streams) {
      const MetricLabels labels{{"kind", "stream"}, {"name", stream.name}, {"member", member.name}};
      if (stream.gap) {
        metrics.add_gauge("inventory_stream_gap_bytes", "From the first to the last byte that the member has lost",
                          labels, stream.gap->end_offset - stream.gap->begin_offset);
      }
      if (stream.lagging)
        metrics.add_gauge("inventory_stream_lag_seconds", "How far a lagging member is behind the sender", labels,
                          stream.lag_s);
    }
  }
}

}  // namespace

FleetView::FleetView(std::vector<TransferHistory> histories, std::shared_ptr<const InventorySample> inventory,
                     std::vector<std::string> errors)
    : inventory_(std::move(inventory)), errors_(std::move(errors)) {
  for (TransferHistory& history : histories) {
    Transfer& transfer = add_transfer(history.status.kind, history.status.name);
    if (inventory_ && is_run_superseded(inventory_->fleet, history)) history.status.state = "superseded";
    transfer.history = std::move(history);
  }
  if (!inventory_) return;
  for (const MemberInventory& member : inventory_->fleet.members) {
    for (const DatasetInventory& dataset : member.datasets) add_transfer("dataset", dataset.name);
    for (const StreamInventory& stream : member.streams) add_transfer("stream", stream.name);
  }
}

std::string FleetView::select_default_key() const {
  const auto selected = std::ranges::max_element(transfers_, {}, [](const auto& entry) {
    const std::optional<TransferHistory>& history = entry.second.history;
    return std::tuple(history && history->status.running, entry.second.kind == "dataset",
                      history && !history->verdicts.empty() ? history->verdicts.back().finished_at : "");
  });
  return selected == transfers_.end() ? "" : selected->first;
}

const TransferHistory* FleetView::find_history(const std::string& key) const {
  const auto entry = transfers_.find(key);
  return entry != transfers_.end() && entry->second.history ? &*entry->second.history : nullptr;
}

bool FleetView::has_verdict_after_inventory() const {
  // A verdict in the future, after a step of the clock, must not cause endless queries.
  const std::string now = format_timestamp(std::chrono::system_clock::now());
  return inventory_ && std::ranges::any_of(transfers_, [&](const auto& entry) {
           const std::optional<TransferHistory>& history = entry.second.history;
           return history && history->status.finished_at > inventory_->started_at && history->status.finished_at <= now;
         });
}

std::string FleetView::format_overview(const std::string& key) const {
  json overview{{"transfers", json::array()}, {"errors", errors_}};
  for (const auto& [transfer_key, transfer] : transfers_) {
    json& entry = overview["transfers"].emplace_back(
        json{{"key", transfer_key}, {"state", transfer.history ? transfer.history->status.state : "unknown"}});
    if (transfer_key == key) overview["selected"] = key;
    if (!inventory_) continue;
    const Coverage coverage = compute_coverage(transfer);
    entry["outdated_count"] =
        coverage.count_members(Holding::State::kOutdated) + coverage.count_members(Holding::State::kUnreachable);
    if (transfer_key == key) overview["inventory"] = describe_inventory(*inventory_, coverage);
  }
  if (const TransferHistory* history = find_history(key)) {
    const bool lacks_members =
        history->status.members.size() < history->status.member_count && history->status.operation != "revoke";
    overview["status"] = json::parse(format_json(lacks_members ? query_send_status(history->state) : history->status));
    if (history->status.state == "superseded") overview["status"]["state"] = history->status.state;
    overview["verdicts"] = history->verdicts;
  }
  return overview.dump(-1, ' ', false, json::error_handler_t::replace);
}

std::string FleetView::format_metrics() const {
  MetricSet metrics;
  metrics.add_gauge("monitor_errors", "Sources that the monitor cannot read", {}, errors_.size());
  if (inventory_) {
    const std::vector<MemberInventory>& members = inventory_->fleet.members;
    metrics.add_gauge("inventory_members", "Members of the roster", {}, members.size());
    metrics.add_gauge("inventory_unreachable_members", "Members that did not answer", {},
                      std::ranges::count(members, false, &MemberInventory::reachable));
    add_version_metrics(inventory_->fleet, metrics);
    add_stream_metrics(inventory_->fleet, metrics);
  }
  for (const auto& [key, transfer] : transfers_) {
    const MetricLabels labels{{"kind", transfer.kind}, {"name", transfer.name}};
    if (transfer.history) add_history_metrics(*transfer.history, labels, metrics);
    if (const std::optional<std::time_t> time = find_delivery_time(transfer)) {
      metrics.add_gauge("send_last_delivery_timestamp_seconds", "The time of the latest delivery to the whole roster",
                        labels, *time);
    }
    if (!inventory_) continue;
    metrics.add_gauge("inventory_outdated_members", "Members that answered, and lack the latest version or the stream",
                      labels, compute_coverage(transfer).count_members(Holding::State::kOutdated));
  }
  return metrics.serialize();
}

FleetView::Transfer& FleetView::add_transfer(const std::string& kind, const std::string& name) {
  return transfers_.try_emplace(kind + "/" + name, Transfer{kind, name}).first->second;
}

std::optional<std::time_t> FleetView::find_delivery_time(const Transfer& transfer) const {
  if (transfer.history && !transfer.history->state.record.is_retired()) {
    const std::vector<VerdictSummary>& verdicts = transfer.history->verdicts;
    const auto delivery =
        std::find_if(verdicts.rbegin(), verdicts.rend(), std::mem_fn(&VerdictSummary::sets_fleet_version));
    if (delivery != verdicts.rend()) return parse_timestamp(delivery->finished_at);
  }
  if (!inventory_ || transfer.kind != "dataset") return std::nullopt;
  const std::optional<uint64_t> generation = find_delivery_generation(inventory_->fleet, transfer.name);
  const bool is_retired = transfer.history && transfer.history->state.record.is_retired() &&
                          generation < transfer.history->status.generation;
  if (!generation || is_retired) return std::nullopt;
  return *generation / std::micro::den;  // See kGenerationPeriod.
}

Coverage FleetView::compute_coverage(const Transfer& transfer) const {
  if (transfer.kind == "stream") return compute_stream_coverage(inventory_->fleet, transfer.name);
  return compute_dataset_coverage(inventory_->fleet, inventory_->started_at, transfer.name,
                                  transfer.history ? &*transfer.history : nullptr);
}

}  // namespace treecast
