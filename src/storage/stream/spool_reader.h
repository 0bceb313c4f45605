#pragma once

#include <set>

#include "protocol/log_store.h"
#include "storage/stream/segment_cursor.h"
#include "storage/stream/start_position.h"

namespace treecast {

enum class SpoolReadState : uint8_t {
  kData,       ///< `data` holds the next bytes.
  kNoData,     ///< The stream is open and has no further bytes yet.
  kNotBegun,   ///< The receiver has no stream of this name yet.
  kEnded,      ///< The stream ended normally and every byte was read. Final.
  kTrimmed,    ///< The bytes at the reader's offset were deleted, or skipped by a late join. Final.
  kDamaged,    ///< The next frame is damaged on disk. A running receiver fetches it again if a neighbour retains it.
  kEjected,    ///< Every stored byte was read and the receiver is ejected.
  kReplaced,   ///< A new transfer of this name began, or the sender cancelled this one, before its end. Final.
  kAbandoned,  ///< A take-over has replaced the bytes before or at the reader's offset. Final.
  kUnknownBranch,   ///< A take-over that consumer_term does not cover may have replaced bytes below the first offset.
                    ///< Final.
  kMissedTakeOver,  ///< Replaces kEnded and kReplaced if the receiver has missed a take-over of unknown offset. Final.
};

struct SpoolReadResult {
  SpoolReadState state = SpoolReadState::kNoData;
  ByteView data;                                  ///< Valid until the next read().
  std::optional<EjectionReason> ejection_reason;  ///< Set with kEjected.
  uint64_t resume_offset =
      0;  ///< With kTrimmed, the next stored offset. Otherwise that of the take-over, or a lower bound.
};

/// Reads a stream from a receiver's data directory, in any process. From the first read() that finds the stream,
/// the receiver keeps the bytes that this reader has yet to read.
class SpoolReader {
 public:
  SpoolReader(FileSystem& file_system, const Path& data_directory, const std::string& name,
              const SpoolReadOptions& options);

  /// Returns the next verified bytes, at most one frame's, and never waits for more. Bytes count as read, which lets
  /// the receiver trim them, at the call after the one that returned them. Throws Error on an I/O error.
  SpoolReadResult read();
  /// Like read(), but returns only kData or the end. Otherwise returns nullopt. It loads the transfer's state only
  /// for the trailer and for the first frame of a sender's run, so also call read() periodically.
  std::optional<SpoolReadResult> read_appended() { return cursor_ ? read_frames() : std::nullopt; }
  /// The content offset of the next byte.
  uint64_t get_offset() const { return offset_; }
  /// Unset until read() has found the stream.
  std::optional<TransferId> get_transfer_id() const {
    return files_ ? std::optional(files_->get_transfer_id()) : std::nullopt;
  }
  const std::vector<TakeOver>& get_take_overs() const { return take_overs_; }
  /// New data creates or modifies a file in this directory, which does not exist before the stream begins. An
  /// ejection or a cancellation does not, so also call read() periodically.
  const Path& get_watch_directory() const { return spool_directory_; }

  /// The receiver's current transfer of this stream, which need not be the one that is read.
  std::optional<StoredTransfer> load_current_transfer() const;

 private:
  /// Selects the transfer and the first offset. Returns false if the stream has not begun.
  bool open_transfer();
  /// Returns kTrimmed, unless the reader may still move to the next stored offset.
  SpoolReadResult handle_gap();
  void load_take_overs(const std::optional<StoredTransfer>& current);
  /// Returns kAbandoned or kUnknownBranch, or nullopt if the reader may continue.
  std::optional<SpoolReadResult> check_branch() const;
  /// Returns kData or kEnded, or nullopt if the next frame is not readable.
  std::optional<SpoolReadResult> read_frames();
  /// Returns kReplaced or kEjected, or nullopt if the transfer continues.
  std::optional<SpoolReadResult> find_interruption(const StoredTransfer& current);
  /// Reads the frame into frame_. Returns false if it is damaged or does not continue the preceding frame.
  bool load_frame(const FrameHeader& header);
  /// Opens and locks a segment. Returns nullopt if it is missing or being deleted.
  std::optional<SegmentCursor> open_segment(LogPosition begin);
  bool seek_segment();
  /// Marks the stored segments that this reader has passed, and returns the one in which it continues.
  std::optional<LogPosition> mark_preceding_segments();
  bool enter_next_segment();
  SpoolReadResult get_end_result();
  /// Returns `state` or kMissedTakeOver.
  SpoolReadResult build_final_result(SpoolReadState state) const;
  void mark_segment_read(bool is_last = true);
  void create_mark(const Path& path);
  void create_pending_marks();

  FileSystem& file_system_;
  Path data_directory_;
  std::string name_;
  Path spool_directory_;
  uint64_t offset_;
  uint64_t first_offset_ = 0;  ///< The bytes from here to offset_ were returned.
  SpoolReadOptions options_;   ///< `start` becomes kOffset with the first byte.
  std::optional<SpoolFiles> files_;
  std::optional<SegmentCursor> cursor_;
  std::optional<Digest> checksum_;  ///< Of the frames below the cursor. Unset after a seek.
  Bytes frame_;
  std::vector<TakeOver> take_overs_;
  std::optional<StreamHistory::Entry> incomplete_entry_;  ///< Set if take_overs_ may lack some.
  Range abandoned_;                                       ///< See AbandonedRange.
  FrameHeader last_header_;                               ///< Of the latest frame that the cursor has reached.
  FrameHeader last_output_header_;   ///< Of the latest frame that was returned, which a new disk may lack.
  bool may_lack_take_over_ = false;  ///< See StreamHistory::Entry.
  bool has_ended_ = false;
  bool is_segment_being_trimmed_ = false;
  std::set<Path> pending_marks_;
  std::optional<uint64_t> reported_damage_offset_;
};

}  // namespace treecast
