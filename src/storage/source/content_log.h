#pragma once

#include <deque>
#include <mutex>

#include "storage/log/chunk_locator.h"
#include "storage/log/frame_builder.h"
#include "storage/source/content_block.h"

namespace treecast {

/// The content frames of a dataset's log on disk: the headers in one file of the state directory, and the payloads in
/// the source files. One thread may append while others read.
class ContentLog {
 public:
  /// The first content frame starts at log offset `begin`. The file at `header_path` may hold an earlier run's headers.
  ContentLog(FileSystem& file_system, const SourceTree& tree, const Path& header_path, const FrameBuilder& builder,
             Offset begin);

  /// Returns the log ranges of the next frame's chunks that an appended frame has too. Call it on the appending thread.
  RangeSet find_repeated_ranges(const FrameHeader& header) const;
  /// Signs, stores and returns the next frame's header. Throws SourceChangedError if an earlier run signed another.
  Bytes append_header(const FrameHeader& header);
  /// Returns consecutive headers that an earlier run has stored from the end of the appended frames on: at most
  /// `max_count`, whose frames end at or below `end`. Verifies their signatures, and appends nothing.
  std::vector<FrameHeader> load_stored_headers(Offset end, size_t max_count) const;
  /// Appends a frame whose header is in the file already.
  void append_stored_header(const FrameHeader& header);
  void sync() { header_file_->sync(); }
  /// Reads log bytes of appended frames. Throws SourceChangedError unless the chunks have their signed digests.
  void read(Offset offset, MutableByteView output);
  /// Reads appended content again. Throws SourceChangedError unless its chunks have their signed digests.
  ContentPiece read_content(Range content);
  /// The number of appended content bytes below `log_offset`. Does not block.
  uint64_t get_content_offset(Offset log_offset) const;
  /// See LogSource. Does not block.
  Offset find_frame_begin(Offset offset) const { return offset < begin_ ? 0 : find_frame(offset).first.log_offset; }

 private:
  /// The boundaries around `log_offset`. Beyond the last frame, both are its end.
  std::pair<LogPosition, LogPosition> find_frame(Offset log_offset) const;
  /// The boundaries around an appended content byte.
  std::pair<LogPosition, LogPosition> find_content_frame(uint64_t content_offset) const;
  uint64_t get_header_file_offset(LogPosition frame) const { return frame.log_offset - begin_ - frame.content_offset; }
  /// Returns the encoded header of the frame between `boundaries`, and decodes it into `header`.
  Bytes read_header(std::pair<LogPosition, LogPosition> boundaries, FrameHeader& header) const;
  /// Reads the part of `output`, which starts at the log offset `offset`, that lies in the frame's payload.
  void read_payload(ContentReader& reader, const FrameHeader& header, Offset offset, MutableByteView output);
  /// Throws SourceChangedError, naming the file, unless the chunks that start at `content_offset` are equal.
  void check_chunks(uint64_t content_offset, const std::vector<Chunk>& actual,
                    const std::vector<Chunk>& expected) const;

  FileSystem& file_system_;
  const SourceTree& tree_;
  const FrameBuilder& builder_;
  const Offset begin_;
  const Path header_path_;
  std::shared_ptr<File> header_file_;
  ChunkLocator locator_;
  mutable std::mutex boundaries_mutex_;
  std::deque<LogPosition> boundaries_;
};

/// True if the content of `tree` has the chunk digests of all intact headers in the file `header_path`. Blocks.
bool matches_stored_headers(FileSystem& file_system, const SourceTree& tree, const Path& header_path);

}  // namespace treecast
