#include "storage/stream/unreadable_segments.h"

#include "storage/fs/bad_blocks.h"

namespace treecast {

bool replace_unreadable_segments(const SpoolFiles& files) {
  bool has_replaced = false;
  for (const LogPosition segment : files.list_segments())
    has_replaced |= replace_if_unreadable(files.get_file_system(), files.get_segment_path(segment));
  return has_replaced;
}

}  // namespace treecast
