#pragma once

#include <deque>

#include "storage/replica/chunk_check.h"
#include "storage/replica/pipeline_context.h"

namespace treecast {

/// Hashes unchanged files before their headers arrive, so that the disk stays busy while the network carries new bytes.
/// It cuts them where the base version did; a wrong guess only costs a second read.
class SeedPrefetcher {
 public:
  SeedPrefetcher(PipelineContext& context, JobScope::Observer observer)
      : context_(context), jobs_(std::move(observer)) {}

  /// Starts to hash content at or above `content_begin`, until `max_job_count` jobs are pending.
  void start_jobs(const ChunkPredictor& predict_chunks, uint64_t content_begin, size_t max_job_count);
  bool is_hashing(Range content_range) const { return !hashing_.find_first_overlap(content_range).empty(); }
  /// Returns what the disk was found to hold in and around `content_range`.
  std::vector<ChunkSequence> find_sequences(Range content_range) const;
  void forget_chunks(uint64_t content_end);

 private:
  void start_job(ChunkSequence sequence);

  PipelineContext& context_;
  bool may_predict_ = true;  ///< False during a prediction, and after the last.
  std::deque<ChunkSequence> predicted_;
  RangeSet hashing_;                          ///< Content offsets.
  std::map<uint64_t, ChunkSequence> hashed_;  ///< By the end of their range.
  size_t hashed_chunk_count_ = 0;
  size_t job_count_ = 0;
  JobScope jobs_;
};

}  // namespace treecast
