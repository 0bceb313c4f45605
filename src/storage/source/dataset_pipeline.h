#pragma once

#include "storage/common/job_scope.h"
#include "storage/source/dataset_log.h"
#include "storage/source/dataset_transfer.h"
#include "storage/source/source_cache.h"

namespace treecast {

/// Schedules the stages of a DatasetLog on the executors:
///
///   read: read and chunk -> write: whole-file digests -> hash: chunk digests and signature -> produced
///   after the last frame:   background: check all files -> sync: bind the label, build the trailer -> final_digest
///
/// A resumed transfer is produced from its start again, which compares the source with the stored headers.
class DatasetPipeline final : public DatasetSource {
 public:
  DatasetPipeline(const SenderStore& state, const TransferRequest& request, SourceTree tree);

  const RangeSet& get_available() const override { return cache_.get_available(); }
  const RangeSet& get_reusable() const override { return reusable_; }
  bool prefetch(Range range) override { return cache_.prefetch(range); }
  void read(Offset offset, MutableByteView output) override { cache_.read(offset, output); }
  void set_cache_begin(Offset offset) override { cache_.set_cache_begin(offset); }
  void release(Offset) override {}
  const SourceStatus& get_status() const override { return status_; }
  void set_read_ahead_end(Offset offset) override;
  uint64_t get_content_offset(Offset log_offset) const override { return log_->get_content_offset(log_offset); }
  void start_production(const std::vector<TransferId>& base_ids) override;
  const Manifest& get_manifest() const override { return log_->get_manifest(); }
  const std::vector<Digest>& get_file_digests() const override;

 private:
  using FramePointer = std::shared_ptr<ContentFrame>;

  void start_reads();
  void start_hashing(const FramePointer& frame);
  void publish_frame(ContentFrame& frame);
  void start_final_check();
  void start_content_check(RangeSet content);
  void publish_trailer();
  void publish_bytes(Bytes bytes);

  const Executors executors_;
  const uint64_t max_payload_size_;
  SourceStatus status_;
  const std::shared_ptr<DatasetLog> log_;
  Sha256 data_hasher_;  ///< Over the chunk digests, for ContentHashes::data.
  RangeSet reusable_;
  SourceCache cache_;
  bool is_started_ = false;
  Offset read_ahead_end_ = 0;
  uint64_t pending_frame_count_ = 0;
  bool is_content_read_ = false;
  JobScope jobs_{status_.error};
};

}  // namespace treecast
