#pragma once

// A receiver's segments with blocks that cannot be read. Functions block and throw Error.

#include "storage/stream/spool_files.h"

namespace treecast {

/// Replaces each such segment with a copy that has zeros there, which is ordinary damage. Keeps the original, because
/// the error may be transient and its bytes the only ones. Returns false if it has replaced none.
bool replace_unreadable_segments(const SpoolFiles& files);
/// Copies the blocks that have become readable from the kept originals, and deletes those that are no longer needed.
void restore_unreadable_segments(const SpoolFiles& files);
/// Removes a segment that will be written again. If a reader has its lock, keeps the file as an empty original.
void remove_segment_keeping_locks(const SpoolFiles& files, LogPosition segment);
/// True if a reader has the lock of one of the originals of `segment`. See SegmentCursor::lock_segment().
bool has_reader_in_original(const SpoolFiles& files, LogPosition segment);

}  // namespace treecast
