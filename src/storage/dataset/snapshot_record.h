#pragma once

#include "base/bytes.h"

namespace treecast {

/// The stored form of a TreeSnapshot. SnapshotReader finds the first two fields by their numbers.
struct SnapshotRecord {
  Bytes encoded_manifest;
  std::vector<uint64_t> change_times_ns;
  std::vector<uint32_t> group_ids;  ///< For the manifest's groups. The default is the group of the record's file.
  bool has_root_mode_if_partial = false;
  std::vector<uint32_t> partial_group_ids;  ///< In a partial snapshot: the groups that have one. Empty before 0.4.0.

  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) {
    visit(encoded_manifest, change_times_ns, group_ids, has_root_mode_if_partial, partial_group_ids);
  }
};

}  // namespace treecast
