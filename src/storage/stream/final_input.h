#pragma once

#include "storage/fs/file_operations.h"

namespace treecast {

/// What a stopped pipeline wrote after its first stage got SIGTERM. Its filters saw an early end of file, so these
/// bytes may differ from those of a replay. They therefore enter the stream only if it ends without a resume.
struct FinalInput {
  uint64_t offset = 0;  ///< The spooled offset at the stop.
  Bytes content;
  std::string loss;  ///< The stop's error if some output is, or may be, in neither the spool nor `content`.

  static Path get_path(const Path& transfer_directory) { return transfer_directory / "final-input"; }
  void visit_fields(auto& visit) { visit(offset, content, loss); }
};

}  // namespace treecast
