#pragma once

#include "protocol/log_store.h"
#include "storage/stream/segment_cursor.h"

namespace treecast {

enum class SpoolReadState : uint8_t {
  kData,      ///< `data` holds the next bytes.
  kNoData,    ///< The stream is open and has no further bytes yet.
  kNotBegun,  ///< The receiver has no stream of this name yet.
  kEnded,     ///< The stream ended normally and every byte was read. Final.
  kTrimmed,   ///< The bytes at the reader's offset were deleted. Final.
  kDamaged,   ///< The next frame is damaged on disk. A running receiver fetches it again if a neighbour retains it.
  kEjected,   ///< Every stored byte was read and the receiver is ejected. Final only for kDataExpired.
  kReplaced,  ///< A new transfer of this name began, or the sender cancelled this one, before its end. Final.
};

struct SpoolReadResult {
  SpoolReadState state = SpoolReadState::kNoData;
  ByteView data;                                  ///< Valid until the next read().
  std::optional<EjectionReason> ejection_reason;  ///< Set with kEjected.
};

struct SpoolReadOptions {
  uint64_t offset = 0;  ///< The content offset of the first byte.
  /// May name a replaced transfer. By default, the one that is current at the first read() after the stream began;
  /// that read() throws UsageError if a replaced transfer also reaches a nonzero `offset`.
  std::optional<TransferId> transfer_id;
  bool marks_skipped_as_read = false;  ///< The bytes below `offset` count as read.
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
  /// Like read(), but returns only kData or kEnded. Otherwise returns nullopt, without loading the transfer's state.
  std::optional<SpoolReadResult> read_appended() { return cursor_ ? read_frames() : std::nullopt; }
  /// The content offset of the next byte.
  uint64_t get_offset() const { return offset_; }
  /// New data creates or modifies a file in this directory, which does not exist before the stream begins. An
  /// ejection or a cancellation does not, so also call read() periodically.
  const Path& get_watch_directory() const { return spool_directory_; }

  /// The receiver's current transfer of this stream, which need not be the one that is read.
  std::optional<StoredTransfer> load_current_transfer() const;

 private:
  /// Throws UsageError if offset_ may be a position in a transfer other than `current_id`.
  void check_offset_is_unambiguous(TransferId current_id) const;
  /// Returns kData or kEnded, or nullopt if the next frame is not readable.
  std::optional<SpoolReadResult> read_frames();
  /// Returns kReplaced or kEjected, or nullopt if the transfer continues.
  std::optional<SpoolReadResult> find_interruption(const StoredTransfer& current);
  /// Reads the frame into frame_. Returns false if it is damaged or does not continue the preceding frame.
  bool load_frame(const FrameHeader& header);
  bool seek_segment();
  bool enter_next_segment();
  SpoolReadResult get_end_result() const;
  void mark_segment_read() const;
  void create_mark(const Path& path) const;

  FileSystem& file_system_;
  Path data_directory_;
  std::string name_;
  Path spool_directory_;
  uint64_t offset_;
  bool marks_skipped_as_read_;
  std::optional<SpoolFiles> files_;
  std::optional<SegmentCursor> cursor_;
  std::optional<Digest> checksum_;  ///< Of the frames below the cursor. Unset after a seek.
  Bytes frame_;
  bool has_ended_ = false;
  std::optional<uint64_t> reported_damage_offset_;
};

}  // namespace treecast
