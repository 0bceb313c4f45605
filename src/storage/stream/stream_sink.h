#pragma once

#include <atomic>

#include "storage/common/frame_sink.h"
#include "storage/fs/pieces.h"
#include "storage/stream/ahead_frames.h"
#include "storage/stream/chain_verifier.h"
#include "storage/stream/replaced_spools.h"
#include "storage/stream/spool.h"
#include "storage/stream/stream_branch.h"

namespace treecast {

/// A receiver's spool. A segment is trimmed only to make room, and only once it is released, read and not locked.
class StreamSink final : public FrameSink {
 public:
  /// Unless `is_public`, users outside the group of the spool directory can neither read the stream nor create marks.
  /// Beyond `retention_size`, unread segments are trimmed too.
  StreamSink(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer,
             const Verifier& verifier, uint64_t capacity, bool is_public = false, StreamBranch branch = {},
             std::optional<uint64_t> retention_size = std::nullopt);

  StoredLog open() override;
  WriteResult write(const FrameHeader& header, std::span<const ByteView> pieces, Offset release_offset) override;
  void flush() override;
  void commit(const FrameHeader& header, ByteView section) override;
  std::optional<uint64_t> get_spool_window() const override;
  bool has_live_reader() const override { return has_live_reader_; }
  void sync(Offset end, uint64_t content_size) override { spool_.sync({end, content_size}); }
  /// The synced trailer frame is the stream's end.
  void publish() override {}
  RangeSet read(Offset offset, MutableByteView output) override;
  RangeSet read_uncached(Offset offset, MutableByteView output) override {
    return read_stored(offset, output, OpenMode::kReadUncached);
  }
  LogExtent get_extent(uint64_t entry_margin) const override;
  void finish_catch_up() override;
  void set_archive(bool is_archive) override { is_archive_ = is_archive; }
  void request_skip(const FrameHeader& header, uint64_t durable_offset, uint64_t durable_run_id) override;
  void record_release(uint64_t content_offset, bool is_end) override;
  Range get_gap() const override { return spool_.get_checkpoint().get_gap(); }
  bool has_damage_mark() override;

 private:
  struct SkipRequest {
    FrameHeader header;
    uint64_t durable_offset = 0;
    uint64_t durable_run_id = 0;
  };

  /// Chained frames of one segment, which share a write.
  struct PendingWrite {
    FrameHeader first_header;
    FrameHeader last_header;
    Pieces pieces;
  };

  StoredLog open_spool();
  bool continues_pending_write(const FrameHeader& header) const;
  /// Stores the frame at the spool's end, and perhaps later ones, from ahead_frames_.
  void append_ahead_frames(const FrameHeader& header);
  void record_last_frame(const FrameHeader& header);
  void apply_skip(const SkipRequest& skip);
  void verify_chain(ChainVerifier& chain, const FrameHeader& header);
  void write_to_spool(const PendingWrite& frames);
  RangeSet read_stored(Offset offset, MutableByteView output, OpenMode mode) const;
  /// Trims until the log up to `end` fits, or reports why it does not.
  WriteResult trim_to_capacity(Offset end, Offset release_offset);
  LogPosition select_verification_begin();
  void record_history() const;
  /// Returns its position. Throws VersionConflictError if a take-over has abandoned that frame.
  LogPosition load_last_frame();
  void check_join_position() const;
  /// Throws VersionConflictError if the sender has retired the key of this stored frame below it.
  void check_retired_keys(const FrameHeader& header) const;
  LogPosition find_verifiable_begin() const { return spool_.find_position(branch_.dropped_key_end); }
  /// Records the abandoned range for readers, and throws VersionConflictError.
  [[noreturn]] void throw_branch_conflict(const TakeOver& take_over, uint64_t content_end) const;

  FileSystem& file_system_;
  const TransferIdentity transfer_;
  const StreamBranch branch_;
  const uint64_t capacity_;
  const std::optional<uint64_t> retention_size_;
  std::atomic<bool> is_archive_ = false;  ///< Replaces retention_size_ with capacity_.
  const bool is_public_;
  const Verifier verifier_;
  Spool spool_;
  AheadFrames ahead_frames_{spool_};
  std::optional<PendingWrite> pending_;
  std::atomic<bool> has_live_reader_ = false;  ///< At the latest write.
  ChainVerifier write_chain_;                  ///< Readers see a frame as soon as it is written, before its commit.
  ChainVerifier commit_chain_;                 ///< Also covers the stored frames that follow a repaired one.
  std::mutex verification_mutex_;
  RangeSet unverified_;  ///< Retained bytes that the pipeline does not re-verify, and that read() has not verified yet.
  std::optional<ReplacedSpools> replaced_spools_;
  uint64_t unread_replaced_size_ = 0;  ///< What trim_to_capacity() last failed to trim from replaced_spools_.
  bool has_bad_block_ = false;  ///< A write has failed for an unreadable block, so open() must replace its segment.

  mutable std::mutex mutex_;  ///< Guards the members below, and is never held during I/O.
  Range last_frame_;
  uint64_t last_run_id_ = 0;  ///< Of last_frame_.
  bool is_catching_up_ = false;
  std::optional<SkipRequest> requested_skip_;
};

}  // namespace treecast
