#pragma once

#include "storage/common/job_scope.h"
#include "storage/source/dataset_log.h"
#include "storage/source/dataset_transfer.h"
#include "storage/source/source_cache.h"

namespace treecast {

/// Schedules the stages of a DatasetLog on the executors:
///
///   pool: read, chunk and hash blocks -> hash: frame and sign them in order -> produced -> pool: whole-file digests
///   at the end: background: scan again -> pool: compare untracked files -> sync: build the trailer -> final_digest
///
/// A resumed transfer restores the frames below the resume offset from the stored headers, and compares their content
/// with the source while it produces the others. final_digest waits for that comparison, but not for the file digests.
class DatasetPipeline final : public DatasetSource {
 public:
  DatasetPipeline(const SenderStore& state, const TransferRequest& request, SourceTree tree, bool omits_file_digests);

  const RangeSet& get_available() const override { return cache_.get_available(); }
  const RangeSet& get_reusable() const override { return has_base_ ? reusable_ : repeated_; }
  bool prefetch(Range range) override { return cache_.prefetch(range); }
  void read(Offset offset, MutableByteView output) override { cache_.read(offset, output); }
  Payload share_payload(Range range) override { return cache_.share_payload(range); }
  void set_cache_begin(Offset offset) override { cache_.set_cache_begin(offset); }
  void release(Offset) override {}
  const SourceStatus& get_status() const override { return status_; }
  void set_read_ahead_end(Offset offset) override;
  void set_resume_offset(Offset offset) override;
  void set_has_base(bool has_base) override { has_base_ = has_base; }
  Offset find_frame_begin(Offset offset) const override { return log_->find_frame_begin(offset); }
  void start_production(const std::vector<TransferId>& base_ids) override;
  bool has_unnamed_groups() const override { return !log_->get_tree().unnamed_group_ids.empty(); }
  uint64_t get_content_offset(Offset log_offset) const override { return log_->get_content_offset(log_offset); }
  const Manifest& get_manifest() const override { return log_->get_tree().manifest; }
  std::optional<Digest> find_file_digest(size_t file_index) const override;
  bool is_hashing_files() const override { return status_.final_digest && digest_state_ != DigestState::kFinal; }
  std::optional<std::string> get_digest_error() const override { return digest_error_; }

 private:
  enum class Stage : uint8_t { kIdle, kProducing, kRestoring, kRescanning, kComparing, kFinishing };
  enum class DigestState : uint8_t { kLoading, kHashing, kSaving, kFinal };
  struct PendingBlock {
    std::shared_ptr<ContentBlock> block;
    std::optional<std::vector<EntryDigest>> contained_files;  ///< Set once the block is read.
  };

  void start_indexing(const std::vector<TransferId>& base_ids);
  /// Starts the jobs that the present stage allows, or the next stage.
  void advance();
  void start_reads();
  void start_framing();
  void start_restoring();
  /// Takes the results that do not depend on the payload.
  void add_framed_chunks(const FramedChunks& framed);
  void publish_frames(const ContentPiece& piece, FramedChunks& framed);
  /// `memory` starts at SourceStatus::produced_end.
  void cache_unskipped_bytes(const SharedBytes& memory);
  void start_comparisons();
  void start_rescan();
  void publish_trailer();
  void handle_digester_result(const std::optional<std::string>& error);
  void save_file_digests();
  void handle_read_error(const std::string& message);
  void publish_bytes(Bytes bytes);

  const Executors executors_;
  const uint64_t block_size_;
  const size_t average_chunk_size_;
  const std::shared_ptr<DatasetLog> log_;
  SourceStatus status_;
  Stage stage_ = Stage::kIdle;
  RangeSet repeated_;
  RangeSet reusable_;  ///< repeated_, and the chunks of the bases.
  bool has_base_ = true;
  SourceCache cache_;
  Offset read_ahead_end_ = 0;
  Offset resume_offset_ = 0;
  Offset restored_offset_ = 0;  ///< The value of resume_offset_ below which no stored frame is left.
  Range unread_content_;
  std::deque<PendingBlock> reading_blocks_;
  size_t pending_block_count_ = 0;           ///< Being read or framed.
  std::vector<ContentPiece> framed_pieces_;  ///< Those that hold chunks of the next frame.
  RangeSet uncompared_content_;              ///< Restored or untracked.
  size_t pending_comparison_count_ = 0;
  DigestState digest_state_;
  std::vector<Digest> stored_digests_;  ///< From an earlier run, which makes digester_ unnecessary.
  std::optional<std::string> digest_error_;
  std::optional<FileDigester> digester_;
  JobScope jobs_{status_.error};
};

}  // namespace treecast
