#pragma once

#include "base/bytes.h"

namespace treecast {

/// The stored form of a TreeSnapshot.
struct SnapshotRecord {
  Bytes encoded_manifest;
  std::vector<uint64_t> change_times_ns;

  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) { visit(encoded_manifest, change_times_ns); }
};

}  // namespace treecast
