#include "runtime/inventory/local_inventory.h"

#include "runtime/control/control_client.h"
#include "runtime/naming.h"
#include "storage/dataset/catalog.h"
#include "storage/dataset/state_file.h"
#include "storage/dataset/version_gate.h"
#include "storage/fs/posix_file_system.h"
#include "storage/records/transfer_records.h"
#include "storage/stream/stream_history.h"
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

void add_stream_progress(const StreamProgress& progress, InventoryEntry& stream) {
  if (progress.gap) stream.gap = {progress.gap->begin_offset, progress.gap->end_offset};
  stream.lag_ms = static_cast<uint64_t>(progress.lag_s * std::milli::den);
  stream.sender_offset = progress.sender_offset;
  stream.released_offset = progress.released_offset;
}

std::vector<std::string> list_ended_bases(const Catalog& catalog, const Path& data_directory,
                                          const InventoryEntry& stream) {
  const Path directory = get_spool_directory(data_directory, stream.name);
  std::map<std::string, TransferId> latest_ids;
  for (const StreamHistory::Entry& entry :
       StreamHistory::load(get_posix_file_system(), get_history_path(directory)).entries) {
    if (entry.base != stream.base && !entry.base.empty()) latest_ids[entry.base] = entry.transfer_id;
  }
  std::vector<std::string> bases;
  for (const std::string& dataset : latest_ids.empty() ? std::vector<std::string>() : catalog.list_datasets()) {
    const auto first = latest_ids.lower_bound(dataset + "@");
    if (first == latest_ids.end() || !first->first.starts_with(dataset + "@")) continue;
    for (const PublishedVersion& version : catalog.list_versions(dataset)) {
      const auto entry = latest_ids.find(dataset + "@" + version.record.transfer.version);
      if (entry == latest_ids.end()) continue;
      const StreamReceipt receipt =
          load_stream_receipt({get_posix_file_system(), directory, entry->second}, std::nullopt);
      if (receipt.has_ended && receipt.covers(receipt.released_offset)) bases.push_back(entry->first);
    }
  }
  return bases;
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
    if (transfer.stream) add_stream_progress(*transfer.stream, entry);
  }
  try {
    const Catalog catalog(get_posix_file_system(), data_directory);
    for (const std::string& dataset : catalog.list_datasets()) {
      if (!is_selected(dataset)) continue;
      datasets[dataset].name = dataset;
      datasets[dataset].versions = list_versions(catalog, {.data_directory = data_directory, .name = dataset});
      read_predecessor(catalog, data_directory, datasets[dataset]);
    }
    for (InventoryEntry& stream : inventory.streams)
      stream.ended_bases = list_ended_bases(catalog, data_directory, stream);
    inventory.retired_datasets = read_desired_states(data_directory, name, datasets);
  } catch (const Error& error) {
    return {status.name, error.what()};
  }
  for (auto& [dataset, entry] : datasets) inventory.datasets.push_back(std::move(entry));
  return inventory;
}

}  // namespace treecast
