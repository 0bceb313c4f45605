#pragma once

#include <map>
#include <mutex>

#include "storage/stream/spool.h"

namespace treecast {

/// Holds a stream's live frames while earlier ones are missing. The spool thus never has a hole that readers, recovery
/// or a take-over would have to know of. Each run of consecutive frames has its own file, and ends at a segment
/// boundary, so that the spool can take most files as they are.
///
/// Functions block and throw Error. One thread makes the changes; read() may run on others.
class AheadFrames {
 public:
  explicit AheadFrames(Spool& spool) : spool_(spool), file_system_(spool.get_files().get_file_system()) {}

  /// Also deletes the files of earlier processes and transfers.
  void clear();
  /// Stores the chained frames from `first` to `last`, which belong to one segment.
  void write(const FrameHeader& first, const FrameHeader& last, std::span<const ByteView> pieces);
  /// Returns the ranges that are not stored.
  RangeSet read(Offset offset, MutableByteView output) const;
  /// If a run that is the start of a segment begins at the spool's end, moves it there and returns its last header.
  std::optional<FrameHeader> move_segment_to_spool();
  /// Deletes the runs that end at or below `offset`.
  void erase_below(Offset offset);

 private:
  struct Run {
    LogPosition begin;
    FrameHeader last_header;
    bool starts_segment = false;  ///< Known only if the preceding frame is in a run too.
  };

  Path get_path(const Run& run) const;
  void close_file();

  Spool& spool_;
  FileSystem& file_system_;
  std::unique_ptr<File> open_file_;
  const Run* open_run_ = nullptr;

  mutable std::mutex mutex_;    ///< Guards changes to runs_, and read()'s use of their files.
  std::map<Offset, Run> runs_;  ///< By their first offset.
};

}  // namespace treecast
