#pragma once

#include "storage/common/job_scope.h"
#include "storage/source/source_cache.h"
#include "storage/stream/pending_frames.h"
#include "storage/stream/spool.h"
#include "storage/stream/stream_transfer.h"

namespace treecast {

/// The sender's end of a stream. Input collects in RAM; a commit frames, writes and syncs all of it in one job.
/// One job runs at a time.
class SpoolSource final : public StreamSource {
 public:
  /// `spool` is recovered; `has_ended` tells whether it holds the trailer, and
  /// `checksum` covers its frames. stream.input_offset is at or below its end.
  SpoolSource(std::shared_ptr<Spool> spool, bool has_ended, const Digest& checksum, const TransferRequest& request,
              const StreamRequest& stream, EarlierStream earlier_stream);

  const RangeSet& get_available() const override { return cache_.get_available(); }
  bool prefetch(Range range) override { return cache_.prefetch(range); }
  void read(Offset offset, MutableByteView output) override { cache_.read(offset, output); }
  Payload share_payload(Range range) override { return cache_.share_payload(range); }
  void set_cache_begin(Offset offset) override { cache_.set_cache_begin(offset); }
  void release(Offset offset) override;
  const SourceStatus& get_status() const override { return status_; }
  void set_read_ahead_end(Offset) override {}
  Offset find_frame_begin(Offset offset) const override;
  BranchMatch match_branch(Offset offset, uint64_t run_id) const override;
  std::optional<uint64_t> find_forked_run(Offset offset, ByteView header) const override;
  StreamState get_stream_state() const override;
  uint64_t get_last_run_id() const override { return frame_boundaries_.back().run_id; }
  void complete_announcement(Announcement& announcement) const override;
  uint64_t get_content_offset(Offset log_offset) const override;
  size_t append(ByteView input) override;
  void finish() override;
  TimePoint poll(TimePoint now) override;
  uint64_t get_spooled_offset() const override { return commit_ends_.back().content_offset; }
  bool is_input_spooled() const override { return input_offset_ <= get_spooled_offset(); }
  bool is_input_compared() const override {
    return unverified_overlap_.empty() || input_offset_ <= unverified_overlap_.begin;
  }
  void extend_buffer(uint64_t size) override { buffer_size_ = std::max(buffer_size_, get_unreleased_size()) + size; }

 private:
  struct FrameBoundary {
    Offset offset = 0;
    uint64_t run_id = 0;  ///< Of the frame that ends at `offset`. May be 0 in the first of frame_boundaries_.
    uint64_t content_offset = 0;
  };

  struct Commit {
    PendingFrames content;
    bool is_final = false;
    std::vector<SharedBytes> frames;
    LogPosition position;  ///< The start of the frames before the job, and their end after it.
    Digest checksum{};     ///< Of the frames below `position`.
  };

  /// Takes the prefix of `input` that an earlier run spooled, as far as there is room, and returns its size.
  size_t append_overlap(ByteView input);
  void load_frame_boundaries();
  /// Returns the last boundary at or below `offset`, or zeros if none is known.
  FrameBoundary find_boundary(Offset offset) const;
  void start_comparison();
  void start_commit(bool includes_partial_frame);
  void write_commit(Commit& commit) const;
  void publish_commit(Commit& commit);
  void start_trim();
  void evict_trimmed_range();
  void update_buffer_usage();
  uint64_t get_unreleased_size() const;

  const std::shared_ptr<Spool> spool_;
  Executor& executor_;
  const FrameBuilder builder_;
  uint64_t buffer_size_;
  const bool has_stored_trailer_;
  const EarlierStream earlier_stream_;
  SourceStatus status_;
  SourceCache cache_;
  /// Consecutive, from the last one at or below the release point to produced_end. Never empty.
  std::deque<FrameBoundary> frame_boundaries_;
  std::deque<LogPosition> commit_ends_;  ///< Of the latest commits. Never empty.
  Digest checksum_;                      ///< Of the committed frames.
  uint64_t input_offset_;                ///< The content offset of the next input byte.
  Range unverified_overlap_;  ///< The retained content that the input repeats, and that was not compared yet.
  Bytes pending_overlap_;     ///< Input that awaits the comparison.
  PendingFrames pending_input_{builder_};
  bool is_input_finished_ = false;
  Offset release_offset_ = 0;  ///< Ahead of status_.release_offset until it is durable.
  FrameBoundary released_;     ///< At status_.release_offset.
  bool is_job_pending_ = false;
  TimePoint commit_time_ = kInfinitePast;
  TimePoint trim_time_ = kInfinitePast;
  JobScope jobs_{status_.error};
};

}  // namespace treecast
