#pragma once

#include "storage/common/local_content.h"

namespace treecast {

/// A seeded file that seems unchanged since the base version.
struct InheritedFile {
  Range base_content_range;
  uint64_t content_offset = 0;
};

/// Returns a SeededContent::predict_chunks that takes the chunks of `files` from the base's frame file.
ChunkPredictor create_chunk_predictor(FileSystem& file_system, Path frame_file_path, std::vector<InheritedFile> files);

}  // namespace treecast
