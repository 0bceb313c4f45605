#pragma once

#include "protocol/log_store.h"
#include "storage/common/local_content.h"
#include "treecast/error.h"
#include "wire/stream_messages.h"

namespace treecast {

/// What a sink holds when it is opened. Nothing in it is trusted: the pipeline re-verifies every stored byte, and
/// fetches and rewrites the frames that fail.
struct StoredLog {
  /// The bytes that read() may be able to supply. The upper bound is a frame boundary.
  RangeSet stored;
  /// From 0 to the transfer's log_begin, or to the end of the frames that a stream has trimmed. Disjoint from `stored`.
  Range trimmed;
  /// The end of `trimmed` that is still on disk. read() verifies it, so it is served without delaying claims.
  Range verified_on_read;
  uint64_t trimmed_content_size = 0;  ///< The content bytes below trimmed.end.
  uint64_t first_offset = 0;          ///< See ReplicaStatus.
  bool has_base = false;              ///< load_base() would find chunks.
  bool is_current = false;            ///< The log is that of the dataset's current version.
};

/// Thrown by a FrameSink if the version label already names different contents.
class VersionConflictError : public Error {
 public:
  using Error::Error;
};

/// Thrown by a FrameSink if another process changed `path`. The replica then re-verifies the stored bytes.
class StoredDataChangedError : public Error {
 public:
  explicit StoredDataChangedError(const std::string& path) : Error("another process changed " + path) {}
  /// For a fault of the disk that another verification repairs.
  explicit StoredDataChangedError(const Error& cause) : Error(cause) {}
};

/// Thrown by FrameSink::publish() if the replica must open the sink and verify the stored bytes again. Not a failure.
class ReverificationRequest : public Error {
 public:
  ReverificationRequest() : Error("the stored data needs re-verification") {}
};

/// The disk side of a replica: all that differs between a dataset and a stream.
///
/// Functions run on executors, may block, and throw Error, which fails the replica. They form three groups. Calls
/// within the first or the second group never overlap, but the groups run concurrently:
///   1. write, write_header, flush, commit, get_seeded_content, get_spool_window, mark_damaged
///   2. sync, publish
///   3. all others, which may also overlap each other
/// open() overlaps only group 3 without write_content(), of this sink or of an earlier sink of the same name.
class FrameSink {
 public:
  virtual ~FrameSink() = default;

  /// Loads what is stored of this transfer. Called first, and again whenever the pipeline restarts verification after
  /// finding damage; commit() then restarts at the first frame.
  virtual StoredLog open() = 0;

  struct WriteResult {
    bool is_written = true;  ///< False if the spool is full. The pipeline retries about every 100 ms.
    bool is_unread = false;  ///< The full spool's oldest data is released, so that only a reader is missing.
    Range trimmed;           ///< As in StoredLog; may be empty if this call trimmed nothing.
  };
  /// Stores a verified frame, whose header and payload are the concatenation of `pieces`. Frames usually come in log
  /// order, but during re-verification, rewrites of damaged frames interleave with appends of new content frames.
  /// A dataset's content frame must have passed write_content(), and `pieces` need only hold its header.
  /// The bytes of `pieces` must stay valid until flush(). To make room, a stream may trim frames that end at or below
  /// `release_offset`.
  virtual WriteResult write(const FrameHeader& header, std::span<const ByteView> pieces, Offset release_offset) = 0;
  /// Starts to store a dataset's verified content, between the commits of the manifest and the trailer. Outside the
  /// content offsets `changed`, the disk holds these bytes already. Concurrent calls have disjoint ranges.
  virtual void write_content(uint64_t /*content_offset*/, std::span<const ByteView> /*pieces*/,
                             const RangeSet& /*changed*/) {}
  /// Like write(), for a dataset's content frame of which only the content offsets `changed` were written.
  virtual void write_header(const FrameHeader&, std::span<const ByteView> /*pieces*/, const RangeSet& /*changed*/) {}
  /// Completes the preceding calls of write() and write_header(). Called before their frames are committed.
  virtual void flush() {}
  /// Called once for each untrimmed frame, strictly in log order, after it was written or re-verified: the log is now
  /// correct up to the frame's end. If the frame ends a section, `section` is the section's concatenated payload.
  virtual void commit(const FrameHeader& header, ByteView section) = 0;
  /// Null for a stream, and until the manifest is committed.
  virtual std::shared_ptr<const SeededContent> get_seeded_content() const { return nullptr; }
  /// Rises while the commit of the manifest links the files of another version. May be called on any thread.
  virtual uint64_t get_seeded_byte_count() const { return 0; }
  /// Finds the chunks of `header` in this log, of which all earlier frames must be written.
  virtual ChunkLocations locate_stored_chunks(const FrameHeader& header) {
    return ChunkLocations(header.chunks.size());
  }
  /// See ReplicaStatus::spool_window.
  virtual std::optional<uint64_t> get_spool_window() const { return std::nullopt; }
  /// True if another process reads each frame as soon as it is written, so that no write may wait for a larger batch.
  virtual bool has_live_reader() const { return false; }
  /// Stored bytes failed re-verification.
  virtual void mark_damaged() {}

  /// Makes all committed frames below `end` durable, so that open() reports them after a power loss. That includes
  /// re-verified frames, which a killed process may have left unsynced. `content_size` is the content below `end`.
  virtual void sync(Offset end, uint64_t content_size) = 0;
  /// Called once the whole log is committed and synced. Durably publishes the dataset or the stream's end. Idempotent.
  virtual void publish() = 0;

  /// Copies stored log bytes, headers included. Returns the ranges that could not be read; throwing Error means that
  /// none could, and does not fail the replica.
  virtual RangeSet read(Offset offset, MutableByteView output) = 0;
  /// Like read(), but returns what the disk holds, whatever the page cache has.
  virtual RangeSet read_uncached(Offset offset, MutableByteView output) { return read(offset, output); }
  /// Like read_uncached(), for a dataset's content, stored or seeded. The result counts from the start of `output`.
  virtual RangeSet read_content(uint64_t /*content_offset*/, MutableByteView output) { return {{0, output.size()}}; }
  /// Takes the transfer's latest announcement, and returns the result of LabelRegister::apply_binding(). Needs no
  /// open(), and belongs to group 2.
  virtual std::optional<LabelState> apply_announcement(const Announcement& /*announcement*/) { return std::nullopt; }
  /// See Replica. Does not block.
  virtual LogExtent get_extent(uint64_t /*entry_margin*/) const { return {}; }
  /// See Replica. Belongs to group 2.
  virtual void finish_catch_up() {}
  /// See Replica. Does not block.
  virtual void set_archive(bool /*is_archive*/) {}
  /// Makes the next open() continue a stream at the frame with this verified header. The frames below the content
  /// offset `durable_offset` are intact, and the last has `durable_run_id`. Does not block.
  virtual void request_skip(const FrameHeader& /*header*/, uint64_t /*durable_offset*/, uint64_t /*durable_run_id*/) {}
  /// See Replica. Belongs to group 2.
  virtual void record_release(uint64_t /*content_offset*/, bool /*is_end*/) {}
  /// See Replica. Does not block.
  virtual Range get_gap() const { return {}; }
  /// Returns true if another process has found damage in the published copy, or has deleted it.
  virtual bool has_damage_mark() { return false; }
  /// Returns true if the published copy's metadata shows a change since publish(). Reads no content.
  virtual bool has_changed_files() { return false; }
  /// See ReplicaStatus::change_fingerprint. Reads no content.
  virtual std::optional<uint64_t> compute_change_fingerprint() { return std::nullopt; }
  /// Indexes the chunks of other versions. Returns nullptr if there are none.
  virtual std::shared_ptr<const ChunkBase> load_base() { return nullptr; }
  /// Frees what read() can rebuild. Called when a published log is idle.
  virtual void release_memory() {}
  /// Deletes some obsolete files, and returns true if more remain. Called after open() and after publish().
  virtual bool collect_garbage() { return false; }
};

}  // namespace treecast
