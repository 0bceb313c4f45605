#include "runtime/monitor/coverage.h"

#include <set>

namespace treecast {
namespace {

const auto* find_entry(const auto& entries, const std::string& name) {
  const auto entry = std::ranges::find_if(entries, [&](const auto& candidate) { return candidate.name == name; });
  return entry == entries.end() ? nullptr : &*entry;
}

std::optional<std::string> find_most_common_version(const FleetInventory& inventory, const std::string& name) {
  std::map<std::string, size_t, std::greater<>> counts;
  for (const MemberInventory& member : inventory.members) {
    const DatasetInventory* dataset = find_entry(member.datasets, name);
    if (dataset != nullptr && dataset->current) ++counts[*dataset->current];
  }
  if (counts.empty()) return std::nullopt;
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
}

Holding create_holding(bool is_up_to_date, std::string detail) {
  return {is_up_to_date ? Holding::State::kUpToDate : Holding::State::kOutdated, std::move(detail)};
}

std::vector<Holding> list_holdings(const FleetInventory& inventory, const auto& get_reachable_holding) {
  std::vector<Holding> holdings;
  holdings.reserve(inventory.members.size());
  for (const MemberInventory& member : inventory.members) {
    holdings.push_back(member.reachable ? get_reachable_holding(member) : Holding{.detail = member.error.value_or("")});
  }
  return holdings;
}

Coverage compute_retirement_coverage(const FleetInventory& inventory, const std::string& name) {
  return {std::nullopt, list_holdings(inventory, [&](const MemberInventory& member) {
            const DatasetInventory* dataset = find_entry(member.datasets, name);
            const bool is_retired = dataset == nullptr || !dataset->gate_open;
            return create_holding(is_retired, is_retired ? "retired" : "not retired");
          })};
}

}  // namespace

size_t Coverage::count_members(Holding::State state) const {
  return std::ranges::count(holdings, state, &Holding::state);
}

Coverage compute_dataset_coverage(const FleetInventory& inventory, const std::string& inventory_time,
                                  const std::string& name, const TransferHistory* history) {
  if (history != nullptr && history->state.record.is_retired()) return compute_retirement_coverage(inventory, name);
  std::optional<std::string> version = find_most_common_version(inventory, name);
  std::set<std::string> later_versions;
  if (history != nullptr) {
    for (const VerdictSummary& verdict : history->verdicts) {
      if (publishes_version(verdict.operation)) later_versions.insert(verdict.version);
      if (!verdict.sets_fleet_version() || verdict.finished_at > inventory_time) continue;
      version = verdict.version;
      later_versions.clear();
    }
    if (publishes_version(history->status.operation)) later_versions.insert(history->status.version);
  }
  return {version, list_holdings(inventory, [&](const MemberInventory& member) {
            const DatasetInventory* dataset = find_entry(member.datasets, name);
            if (dataset == nullptr || !dataset->current) return create_holding(false, "no version");
            if (!dataset->gate_open) return create_holding(false, *dataset->current + ", gate closed");
            return create_holding(dataset->current == version || later_versions.contains(*dataset->current),
                                  *dataset->current);
          })};
}

Coverage compute_stream_coverage(const FleetInventory& inventory, const std::string& name) {
  return {std::nullopt, list_holdings(inventory, [&](const MemberInventory& member) {
            const StreamInventory* stream = find_entry(member.streams, name);
            if (stream == nullptr) return create_holding(false, "no data");
            return create_holding(stream->state == "receiving" || stream->state == "complete", stream->state);
          })};
}

}  // namespace treecast
