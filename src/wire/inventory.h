#pragma once

// The inventory exchange. Its datagrams have no wire version (see HeaderForm::kInventory), and every release answers
// them, so that a fleet of mixed releases can be diagnosed. Fields may be appended, but never changed or retired.

#include "base/tagged_codec.h"
#include "crypto/signature.h"

namespace treecast {

struct InventoryVersion {
  std::string label;
  Digest checksum{};
  bool is_gate_open = false;
  bool is_current = false;

  void visit_fields(auto& visit) { visit(label, checksum, is_gate_open, is_current); }
};

/// A dataset or a stream.
struct InventoryEntry {
  std::string name;
  std::vector<InventoryVersion> versions;
  std::string transfer_label;
  std::string transfer_state;
  uint64_t durable_offset = 0;
  std::optional<std::string> base;
  uint64_t transfer_generation = 0;
  bool is_transfer_partial = false;
  std::optional<std::string> fleet_label;
  uint64_t fleet_generation = 0;
  uint64_t predecessor_generation = 0;  ///< See DatasetInventory.
  bool is_predecessor_partial = false;
  /// These are for streams. See StreamProgress and StreamInventory.
  Range gap;
  uint64_t lag_ms = 0;
  uint64_t sender_offset = 0;
  uint64_t released_offset = 0;
  std::vector<std::string> ended_bases;

  void visit_fields(auto& visit) {
    visit(name, versions, transfer_label, transfer_state, durable_offset, base, transfer_generation,
          is_transfer_partial, fleet_label, fleet_generation, predecessor_generation, is_predecessor_partial, gap,
          lag_ms, sender_offset, released_offset, ended_bases);
  }
};

/// See AuditStatus.
struct InventoryAudit {
  std::string state;
  std::optional<uint64_t> finished_at_s;
  std::optional<uint64_t> due_at_s;
  uint64_t damage_count = 0;

  void visit_fields(auto& visit) { visit(state, finished_at_s, due_at_s, damage_count); }
};

/// A sender key that the member accepts.
struct InventoryKey {
  PublicKey public_key{};
  std::vector<std::string> scope_patterns;  ///< See KeyScope.

  void visit_fields(auto& visit) { visit(public_key, scope_patterns); }
};

/// What a member held at one moment after the first request of a query.
struct Inventory {
  std::string member_name;
  std::string error;  ///< Empty unless the member could not read its data directory.
  std::vector<InventoryEntry> datasets;
  std::vector<InventoryEntry> streams;
  std::vector<InventoryEntry> retired_datasets;
  bool is_host_name = false;  ///< `member_name` was not configured; see ReceiverName.
  std::optional<InventoryAudit> audit;
  std::vector<InventoryKey> keys;
  std::vector<std::string> capabilities;  ///< Names, because the requester may be of an earlier release.

  void visit_fields(auto& visit) {
    visit(member_name, error, datasets, streams, retired_datasets, is_host_name, audit, keys, capabilities);
  }
};

/// Asks for a part of the encoded Inventory.
struct InventoryRequest {
  std::string name;  ///< Selects one dataset or stream. Empty for all.
  uint64_t offset = 0;
  uint32_t max_size = 0;  ///< With 0, the reply has only the software version.

  void visit_fields(auto& visit) { visit(name, offset, max_size); }
};

struct InventoryReply {
  std::string software_version;
  uint64_t snapshot_id = 0;  ///< Random. Names one encoded Inventory; 0 while the member still collects it.
  uint64_t total_size = 0;
  Bytes part;
  uint8_t wire_version = 0;  ///< 0 before release 0.5.0.

  void visit_fields(auto& visit) { visit(software_version, Fixed{snapshot_id}, total_size, part, wire_version); }
};

/// A reply repeats the request's other fields.
struct InventoryMessage {
  std::variant<InventoryRequest, InventoryReply> body;
  uint64_t query_id = 0;  ///< Random.
  uint32_t member = 0;    ///< An index into the requester's roster.
  uint32_t sequence_number = 0;

  void visit_fields(auto& visit) { visit(body, Fixed{query_id}, member, sequence_number); }
};

}  // namespace treecast
