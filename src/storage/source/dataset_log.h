#pragma once

#include <atomic>

#include "storage/log/trailer.h"
#include "storage/source/content_log.h"
#include "storage/source/file_hasher.h"
#include "storage/source/reuse_index.h"
#include "storage/source/sender_transfer.h"

namespace treecast {

/// A content frame on its way through the stages of DatasetLog.
struct ContentFrame {
  FrameHeader header;
  Bytes encoded_header;
  Bytes payload;
  RangeSet reusable;
};

/// The blocking work of producing and re-reading the log of the state's current transfer. Each frame passes through
/// read_next_frame(), hash_files() and sign_frame(). Each stage takes the frames in order, and the stages and read()
/// may run on different threads. All throw Error.
class DatasetLog {
 public:
  DatasetLog(const SenderStore& state, const TransferRequest& request, SourceTree tree);

  void index_bases(const std::vector<TransferId>& base_ids);
  /// Reads and chunks the next frame. After the last one, leaves `frame` without chunks.
  void read_next_frame(ContentFrame& frame);
  void hash_files(const ContentFrame& frame) { file_hasher_.update(frame.payload); }
  /// Hashes the chunks, and completes and stores the header.
  void sign_frame(ContentFrame& frame);
  /// Checks that the source is unchanged since the scan. Returns the ranges that also need check_content().
  RangeSet check_entries() const;
  /// Checks that produced content is unchanged, by reading it again. Must not overlap with read().
  void check_content(Range content);
  /// Durably binds the version label to the checksum, and builds the trailer. Call it after the last sign_frame().
  void finish();

  /// Reads produced bytes.
  void read(Offset offset, MutableByteView output);

  const Manifest& get_manifest() const { return tree_.manifest; }
  /// The end of the manifest frames.
  Offset get_content_begin() const { return leading_frames_.size(); }
  uint64_t get_content_offset(Offset log_offset) const { return content_.get_content_offset(log_offset); }
  // Valid after finish():
  const Trailer& get_trailer() const { return trailer_; }
  const Bytes& get_trailer_frames() const { return trailer_frames_; }

 private:
  /// Runs `comparison`. If it throws SourceChangedError, keeps later runs from resuming this transfer.
  void record_source_change(const std::function<void()>& comparison) const;

  FileSystem& file_system_;
  const Path state_directory_;
  const TransferRecord record_;
  const FrameParameters parameters_;
  const SourceTree tree_;
  const FrameBuilder builder_;
  const Bytes leading_frames_;
  ReuseIndex reuse_index_;
  ContentLog content_;
  ContentReader reader_;
  LogPosition read_position_;
  FileHasher file_hasher_;
  Trailer trailer_;
  Bytes trailer_frames_;
  std::atomic<Offset> trailer_offset_ = kMaxOffset;  ///< Set after trailer_frames_.
};

}  // namespace treecast
