#include "storage/replica/seed_prefetcher.h"

namespace treecast {
namespace {

/// 18 MiB of digests, for about 8 GiB of content.
constexpr size_t kMaxHashedChunkCount = 512 * kKiB;

}  // namespace

void SeedPrefetcher::start_jobs(const ChunkPredictor& predict_chunks, uint64_t content_begin, size_t max_job_count) {
  for (; !predicted_.empty(); predicted_.pop_front()) {
    if (predicted_.front().content_range.begin < content_begin) continue;
    if (job_count_ >= max_job_count || hashed_chunk_count_ >= kMaxHashedChunkCount) return;
    start_job(std::move(predicted_.front()));
  }
  if (!predict_chunks || !may_predict_) return;
  may_predict_ = false;
  jobs_.submit(context_.executors.read, predict_chunks, [this](std::vector<ChunkSequence> sequences) {
    may_predict_ = !sequences.empty();
    std::ranges::move(sequences, std::back_inserter(predicted_));
  });
}

void SeedPrefetcher::start_job(ChunkSequence sequence) {
  ++job_count_;
  hashing_.insert(sequence.content_range);
  jobs_.submit(
      context_.executors.pool,
      [sink = context_.sink, result = std::move(sequence)]() mutable {
        hash_stored_chunks(*sink, result);
        return result;
      },
      [this](ChunkSequence result) {
        --job_count_;
        hashing_.erase(result.content_range);
        const auto [entry, is_new] = hashed_.try_emplace(result.content_range.end);
        if (!is_new) return;
        hashed_chunk_count_ += result.chunks.size();
        entry->second = std::move(result);
      });
}

std::vector<ChunkSequence> SeedPrefetcher::find_sequences(Range content_range) const {
  std::vector<ChunkSequence> sequences;
  for (auto entry = hashed_.upper_bound(content_range.begin);
       entry != hashed_.end() && entry->second.content_range.begin < content_range.end; ++entry) {
    sequences.push_back(entry->second);
  }
  return sequences;
}

void SeedPrefetcher::forget_chunks(uint64_t content_end) {
  for (; !hashed_.empty() && hashed_.begin()->first <= content_end; hashed_.erase(hashed_.begin())) {
    hashed_chunk_count_ -= hashed_.begin()->second.chunks.size();
  }
}

}  // namespace treecast
