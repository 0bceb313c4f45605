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
/// A resumed transfer is produced from its start again, which compares the source with the stored headers.
class DatasetPipeline final : public DatasetSource {
 public:
  DatasetPipeline(const SenderStore& state, const TransferRequest& request, SourceTree tree);

  const RangeSet& get_available() const override { return cache_.get_available(); }
  const RangeSet& get_reusable() const override { return has_base_ ? reusable_ : repeated_; }
  bool prefetch(Range range) override { return cache_.prefetch(range); }
  void read(Offset offset, MutableByteView output) override { cache_.read(offset, output); }
  void set_cache_begin(Offset offset) override { cache_.set_cache_begin(offset); }
  void release(Offset) override {}
  const SourceStatus& get_status() const override { return status_; }
  void set_read_ahead_end(Offset offset) override;
  void set_has_base(bool has_base) override { has_base_ = has_base; }
  Offset find_frame_begin(Offset offset) const override { return log_->find_frame_begin(offset); }
  void start_production(const std::vector<TransferId>& base_ids) override;
  bool has_unnamed_groups() const override { return !log_->get_tree().unnamed_group_ids.empty(); }
  uint64_t get_content_offset(Offset log_offset) const override { return log_->get_content_offset(log_offset); }
  const Manifest& get_manifest() const override { return log_->get_tree().manifest; }
  const std::vector<Digest>& get_file_digests() const override;

 private:
  using BlockPointer = std::shared_ptr<ContentBlock>;
  struct PendingBlock {
    BlockPointer block;
    bool is_read = false;
  };

  BlockPointer create_block(Range content);
  void start_reads();
  void start_framing();
  void publish_block(const BlockPointer& block, FramedBlock& framed);
  /// `bytes` start at SourceStatus::produced_end.
  void cache_unskipped_bytes(ByteView bytes);
  void start_final_check();
  void start_content_checks();
  void publish_trailer(const ContentHashes& content_hashes);
  void handle_read_error(const std::string& message);
  void publish_bytes(Bytes bytes);

  const Executors executors_;
  const uint64_t block_size_;
  const size_t average_chunk_size_;
  SourceStatus status_;
  const std::shared_ptr<DatasetLog> log_;
  Sha256 data_hasher_;  ///< Over the chunk digests, for ContentHashes::data.
  RangeSet repeated_;
  RangeSet reusable_;  ///< repeated_, and the chunks of the bases.
  bool has_base_ = true;
  SourceCache cache_;
  Offset read_ahead_end_ = 0;
  /// Buffers of destroyed blocks, whose reuse avoids page faults.
  const std::shared_ptr<std::vector<Bytes>> spare_buffers_ = std::make_shared<std::vector<Bytes>>();
  Range unread_content_;
  std::deque<PendingBlock> reading_blocks_;
  size_t pending_block_count_ = 0;           ///< Being read or framed.
  std::vector<BlockPointer> framed_blocks_;  ///< Those that hold chunks of the next frame.
  RangeSet unchecked_content_;
  size_t pending_check_count_ = 0;
  FileDigester digester_;
  JobScope jobs_{status_.error};
};

}  // namespace treecast
