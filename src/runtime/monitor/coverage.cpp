#include "runtime/monitor/coverage.h"

namespace treecast {
namespace {

const auto* find_entry(const auto& entries, const std::string& name) {
  const auto entry = std::ranges::find_if(entries, [&](const auto& candidate) { return candidate.name == name; });
  return entry == entries.end() ? nullptr : &*entry;
}

/// Returns an empty entry if the member knows no such dataset.
const DatasetInventory& get_dataset(const MemberInventory& member, const std::string& name) {
  static const DatasetInventory no_dataset;
  const DatasetInventory* dataset = find_entry(member.datasets, name);
  if (dataset == nullptr) dataset = find_entry(member.retired_datasets, name);
  return dataset != nullptr ? *dataset : no_dataset;
}

std::optional<std::string> find_most_common_version(const FleetInventory& inventory, const std::string& name) {
  std::map<std::string, size_t, std::greater<>> counts;
  for (const MemberInventory& member : inventory.members) {
    if (const std::optional<std::string>& current = get_dataset(member, name).current) ++counts[*current];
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

/// The version that a run makes current.
struct Target {
  uint64_t generation = 0;
  std::optional<std::string> version;  ///< Unset for a retirement.

  bool operator<(const Target& other) const { return generation < other.generation; }
};

/// The run that published the member's current version, if its use of --only equals `is_partial`.
Target get_published_target(const DatasetInventory& dataset, bool is_partial) {
  const bool is_published = dataset.transfer_state == "complete" && dataset.current == dataset.transfer_version;
  const uint64_t generation = is_published ? dataset.transfer_generation : dataset.predecessor_generation;
  if (!dataset.current || generation == 0 ||
      (is_published ? dataset.transfer_partial : dataset.predecessor_partial) != is_partial) {
    return {};
  }
  return {generation, dataset.current};
}

Target get_fleet_target(const DatasetInventory& dataset) {
  return std::max(Target{dataset.fleet_generation, dataset.fleet_version}, get_published_target(dataset, false));
}

Holding classify_dataset(const DatasetInventory& dataset, const Target& fleet, const Target& latest) {
  const bool is_retired = !fleet.version && fleet.generation > 0;
  std::string detail = dataset.current.value_or("no version");
  if (dataset.current && !dataset.gate_open) detail += ", gate closed";
  if (is_retired && !dataset.gate_open) detail = "retired";
  const std::optional<std::string> open_version = dataset.gate_open ? dataset.current : std::nullopt;
  if (open_version == latest.version) return create_holding(open_version || is_retired, detail);
  const bool has_canary = dataset.transfer_partial && dataset.transfer_generation > fleet.generation;
  const bool is_selected = !(fleet < latest) || (has_canary && dataset.transfer_version == latest.version &&
                                                 dataset.transfer_state != "complete");
  const bool has_own_target = open_version == fleet.version ||
                              (has_canary && open_version == dataset.transfer_version) ||
                              (open_version && fleet < get_published_target(dataset, true));
  return {!is_selected && has_own_target ? Holding::State::kNotSelected : Holding::State::kOutdated, detail};
}

}  // namespace

size_t Coverage::count_members(Holding::State state) const {
  return std::ranges::count(holdings, state, &Holding::state);
}

Coverage compute_dataset_coverage(const FleetInventory& inventory, const std::string& inventory_time,
                                  const std::string& name, const TransferHistory* history) {
  Target fleet{0, find_most_common_version(inventory, name)};  // Release 0.2.0 reports no generations.
  Target latest;
  for (const MemberInventory& member : inventory.members) {
    const DatasetInventory& dataset = get_dataset(member, name);
    fleet = std::max(fleet, get_fleet_target(dataset));
    latest = std::max(latest, get_published_target(dataset, true));
  }
  for (const VerdictSummary& verdict : history ? std::span(history->verdicts) : std::span<const VerdictSummary>()) {
    if (verdict.finished_at > inventory_time) continue;
    if (verdict.sets_fleet_version()) fleet = std::max(fleet, {verdict.generation, verdict.version});
    if (verdict.operation == "retire" && verdict.delivered_count > 0) fleet = std::max(fleet, {verdict.generation});
  }
  latest = std::max(fleet, latest);
  return {latest.version, list_holdings(inventory, [&](const MemberInventory& member) {
            return classify_dataset(get_dataset(member, name), fleet, latest);
          })};
}

std::optional<uint64_t> find_delivery_generation(const FleetInventory& inventory, const std::string& name) {
  Target fleet;
  for (const MemberInventory& member : inventory.members) {
    const DatasetInventory& dataset = get_dataset(member, name);
    fleet = std::max(fleet, {dataset.fleet_generation, dataset.fleet_version});
  }
  return fleet.version ? std::optional(fleet.generation) : std::nullopt;
}

Coverage compute_stream_coverage(const FleetInventory& inventory, const std::string& name) {
  uint64_t latest_generation = 0;
  for (const MemberInventory& member : inventory.members) {
    if (const StreamInventory* stream = find_entry(member.streams, name))
      latest_generation = std::max(latest_generation, stream->generation);
  }
  return {std::nullopt, list_holdings(inventory, [&](const MemberInventory& member) {
            const StreamInventory* stream = find_entry(member.streams, name);
            if (stream == nullptr) return create_holding(false, "no data");
            const std::string detail = describe_stream(*stream);
            // Release 0.2.0 reports no generations.
            if (stream->generation != 0 && stream->generation < latest_generation)
              return create_holding(false, detail + ", of an earlier run");
            const bool is_following = stream->state == "receiving" || stream->state == "complete";
            return create_holding(is_following && !stream->gap && !stream->lagging, detail);
          })};
}

bool is_run_superseded(const FleetInventory& inventory, const TransferHistory& history) {
  const SendStatus& status = history.status;
  if ((status.state != "failed" && status.state != "interrupted") || status.operation == "revoke") return false;
  const auto follows_later_run = [&](const MemberInventory& member) {
    if (status.kind == "stream") {
      const StreamInventory* stream = find_entry(member.streams, status.name);
      return stream != nullptr && stream->generation > status.generation;
    }
    return get_fleet_target(get_dataset(member, status.name)).generation > status.generation;
  };
  return 2 * std::ranges::count_if(inventory.members, follows_later_run) >
         std::ranges::count(inventory.members, true, &MemberInventory::reachable);
}

}  // namespace treecast
