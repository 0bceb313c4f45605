#pragma once

#include "base/bytes.h"

namespace treecast {

/// The stored form of a TreeSnapshot.
struct SnapshotRecord {
  Bytes encoded_manifest;
  std::vector<uint64_t> change_times_ns;
  std::vector<uint32_t> group_ids;
  bool has_published_modes = false;  ///< Release 0.1.0 stored the source's modes.

  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) { visit(encoded_manifest, change_times_ns, group_ids, has_published_modes); }
};

}  // namespace treecast
