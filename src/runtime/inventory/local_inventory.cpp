#include "runtime/inventory/local_inventory.h"

#include "runtime/control/control_client.h"
#include "runtime/naming.h"
#include "storage/dataset/catalog.h"
#include "storage/dataset/state_file.h"
#include "storage/dataset/version_gate.h"
#include "storage/fs/posix_file_system.h"
#include "storage/records/transfer_records.h"
#include "treecast/data_directory.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// Takes no hold, which would keep the version from a concurrent clean-up.
bool is_gate_open(const Catalog& catalog, const Path& data_directory, const TransferIdentity& transfer) {
  const std::optional<PublishedVersion> version = catalog.find_usable_version(transfer.name, transfer.version);
  if (!version) return false;
  const GateCheck gate = check_gate(get_posix_file_system(), data_directory, *version);
  if (gate.changed_path) query_control_socket(data_directory, {"check_files"});
  return gate.is_open();
}

std::vector<InventoryVersion> list_versions(const Catalog& catalog, const DatasetQuery& query) {
  std::vector<InventoryVersion> versions;
  for (const PublishedVersion& version : catalog.list_versions(query.name)) {
    const TransferIdentity& transfer = version.record.transfer;
    versions.push_back({transfer.version, version.record.checksum,
                        is_gate_open(catalog, query.data_directory, transfer), version.is_current});
  }
  return versions;
}

void read_predecessor(const Catalog& catalog, const Path& data_directory, InventoryEntry& dataset) {
  const Path path = data_directory / "transfers" / TransferIdentity{.name = dataset.name}.get_slot_name();
  const auto record = load_record_if_readable<ReceiverTransferRecord>(get_posix_file_system(), path);
  if (!record || !record->predecessor) return;
  const Announcement& predecessor = record->predecessor->value;
  if (!catalog.is_current(dataset.name, predecessor.transfer.version)) return;
  dataset.predecessor_generation = predecessor.generation;
  dataset.is_predecessor_partial = predecessor.scope == TransferScope::kPartial;
}

/// Sets the fleet-wide version of each of `datasets`, and returns the retired datasets of which nothing else remains.
std::vector<InventoryEntry> read_desired_states(const Path& data_directory, const std::string& name,
                                                std::map<std::string, InventoryEntry>& datasets) {
  std::vector<InventoryEntry> retired_datasets;
  for (const std::string& slot_name : get_posix_file_system().list_directory(get_state_directory(data_directory))) {
    const std::optional<DesiredState> state = load_state_file(get_posix_file_system(), data_directory, slot_name);
    if (!state || slot_name != TransferIdentity{.name = name.empty() ? state->name : name}.get_slot_name()) continue;
    const Announcement* fleet = state->find_fleet_announcement();
    if (const auto dataset = datasets.find(state->name); dataset != datasets.end()) {
      dataset->second.fleet_generation = state->get_min_generation();
      if (fleet) dataset->second.fleet_label = fleet->transfer.version;
    } else if (!fleet && state->find_retirement()) {
      retired_datasets.push_back({.name = state->name, .fleet_generation = state->get_min_generation()});
    }
  }
  return retired_datasets;
}

}  // namespace

Inventory collect_local_inventory(const std::filesystem::path& data_directory, const ReceiverStatus& status,
                                  const std::string& name) {
  const auto is_selected = [&](const std::string& candidate) { return name.empty() || candidate == name; };
  Inventory inventory{status.name};
  inventory.audit = {status.audit.state, status.audit.finished_at_s, status.audit.due_at_s, status.audit.damage_count};
  std::map<std::string, InventoryEntry> datasets;
  for (const TransferStatus& transfer : status.transfers) {
    if (!is_selected(transfer.name)) continue;
    const bool is_stream = transfer.kind == get_kind_name(TransferKind::kStream);
    InventoryEntry& entry = is_stream ? inventory.streams.emplace_back() : datasets[transfer.name];
    entry = {transfer.name,           {},
             transfer.version,        transfer.state,
             transfer.durable_offset, transfer.base,
             transfer.generation,     transfer.partial};
  }
  try {
    const Catalog catalog(get_posix_file_system(), data_directory);
    for (const std::string& dataset : catalog.list_datasets()) {
      if (!is_selected(dataset)) continue;
      datasets[dataset].name = dataset;
      datasets[dataset].versions = list_versions(catalog, {.data_directory = data_directory, .name = dataset});
      read_predecessor(catalog, data_directory, datasets[dataset]);
    }
    inventory.retired_datasets = read_desired_states(data_directory, name, datasets);
  } catch (const Error& error) {
    return {status.name, error.what()};
  }
  for (auto& [dataset, entry] : datasets) inventory.datasets.push_back(std::move(entry));
  return inventory;
}

}  // namespace treecast
