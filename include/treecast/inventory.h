#pragma once

// What each member holds right now. Field names equal the JSON names in docs/json.md.

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "treecast/status.h"

namespace treecast {

constexpr std::chrono::seconds kDefaultMaxLag{30};

struct InventoryOptions {
  std::filesystem::path roster_file;
  std::filesystem::path key_file;  ///< sender.key or receiver.key. Every key in the file is tried.
  std::string name;                ///< Selects one dataset or stream. Empty for all.
  std::stop_token stop_token;      ///< A stop request ends the query; members that have not answered are unreachable.
  std::chrono::nanoseconds max_lag = kDefaultMaxLag;  ///< See StreamInventory::lagging.
  std::filesystem::path sites_file;                   ///< Names the gateways through which sites are reached.
  std::string site;                                   ///< This host's. Empty infers it from the address.
};

struct VersionInventory {
  std::string version;
  std::string checksum;    ///< In hexadecimal.
  bool gate_open = false;  ///< `wait --version` would accept it now.
};

struct DatasetInventory {
  std::string name;
  std::optional<std::string> current;      ///< The label of the current version.
  std::optional<std::string> checksum;     ///< Of the current version.
  bool gate_open = false;                  ///< Of the current version.
  std::vector<VersionInventory> versions;  ///< The kept versions, oldest first.
  std::string transfer_version;            ///< The label of the latest transfer, which may be unfinished, or empty.
  std::string transfer_state;              ///< Its TransferStatus::state, or empty.
  uint64_t transfer_generation = 0;        ///< See TransferStatus.
  bool transfer_partial = false;
  std::optional<std::string> fleet_version;  ///< Last delivered to the whole roster. Unset after a retirement.
  uint64_t fleet_generation = 0;             ///< Of that delivery or retirement.
  /// Of the earlier run that published `current`, while the latest transfer has not replaced it. Otherwise 0.
  uint64_t predecessor_generation = 0;
  bool predecessor_partial = false;
};

struct StreamInventory {
  std::string name;
  std::string state;  ///< See TransferStatus::state.
  uint64_t durable_offset = 0;
  std::optional<std::string> base;  ///< "DATASET@LABEL".
  uint64_t generation = 0;          ///< See TransferStatus.
  std::optional<StreamGap> gap;
  double lag_s = 0;        ///< See StreamProgress.
  uint64_t lag_bytes = 0;  ///< The sender's input that is not durable here, as far as the member has heard.
  /// lag_s exceeds InventoryOptions::max_lag, or the member has yet to fetch bytes that the sender has released.
  bool lagging = false;
  /// The kept versions, as "DATASET@LABEL", whose replaced stream the member has received to its end, without a gap.
  std::vector<std::string> ended_bases;
};

struct KeyInventory {
  std::string public_key;          ///< In hexadecimal, as in receiver.key.
  std::vector<std::string> scope;  ///< Globs. Empty if the key is valid for every name.
};

struct MemberInventory {
  std::string name;
  std::string address;
  std::string site;
  std::string rack;
  bool reachable = false;            ///< If false, what the member holds is unknown.
  std::optional<std::string> error;  ///< Why the member is not reachable.
  std::optional<std::string> software_version;
  std::vector<DatasetInventory> datasets;
  std::vector<StreamInventory> streams;
  std::vector<DatasetInventory> retired_datasets;  ///< Those of which no version remains.
  std::optional<AuditStatus> audit;                ///< Unset before release 0.5.0.
  std::vector<KeyInventory> keys;                  ///< The sender keys that it accepts. Empty before release 0.5.0.
  std::vector<std::string> capabilities;           ///< See docs/wire-format.md.
};

struct FleetInventory {
  double duration_s = 0;
  std::vector<MemberInventory> members;  ///< Sorted by site and rack.
};

/// Asks every member of the roster, which takes seconds and needs no sender. Throws UsageError or Error.
FleetInventory query_inventory(const InventoryOptions& options);

/// True if the member answered, and its job gate is open for `version` of `dataset`.
bool has_open_gate(const MemberInventory& member, const std::string& dataset, const std::string& version);
/// Returns the checksum of that version if has_open_gate().
std::optional<std::string> find_open_checksum(const MemberInventory& member, const std::string& dataset,
                                              const std::string& version);

/// For example "receiving, base grch38@v1, gap from offset 10 to 20, lagging".
std::string describe_stream(const StreamInventory& stream);

std::string format_json(const FleetInventory& inventory);

}  // namespace treecast
