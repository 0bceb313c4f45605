#pragma once

#include <map>
#include <set>

#include "crypto/sha256.h"
#include "storage/common/job_scope.h"
#include "storage/source/content_block.h"

namespace treecast {

class DatasetLog;

/// The large files of earlier versions.
struct KnownFiles {
  std::map<Digest, Digest> digests;               ///< Each file's SHA-256, by the result of ChunkListHasher.
  std::set<std::pair<uint64_t, int64_t>> stamps;  ///< Sizes and modification times, which predict a match.
};

/// Computes the SHA-256 of each regular file. That is serial within a file, so a file that spans blocks has a task of
/// its own, which holds up neither the log nor other files: it hashes the blocks while it keeps up with them, and
/// otherwise reads the file again. A file with the chunks of a known or earlier file takes that file's digest.
/// Used on the event loop only.
class FileDigester {
 public:
  /// Calls `on_progress` after each task, or stores its failure in `first_error`.
  FileDigester(DatasetLog& log, uint64_t block_size, Executor& pool, std::optional<std::string>& first_error,
               std::function<void()> on_progress);

  void set_known_files(KnownFiles known_files) { known_files_ = std::move(known_files); }
  /// Takes the next aligned block, and ChunkListHasher's results for its chunks.
  void add_block(const std::shared_ptr<const ContentBlock>& block, std::span<const EntryDigest> chunk_lists);
  /// Hashes those files in `content` again that were read from disk without a comparison with the signed chunks.
  /// Call it when idle after the last block.
  void add_untracked_content(const RangeSet& content);
  bool is_idle() const { return tasks_.empty(); }
  /// Returns the digests in manifest order. Call it when idle after the last block.
  std::vector<Digest> collect_digests() const;

 private:
  struct Task {
    std::shared_ptr<Sha256> hash = std::make_shared<Sha256>();
    Range pending;  ///< The content that add_block() has seen and no job has taken.
    std::vector<std::shared_ptr<const ContentBlock>> blocks;  ///< Hold a prefix of `pending`.
    bool is_deferred = false;                                 ///< The file is expected to match a known one.
    bool is_running = false;
  };

  void extend_task(size_t entry_index, const std::shared_ptr<const ContentBlock>& block);
  /// Returns true if the file needs no hashing.
  bool reuse_digest(const EntryDigest& chunk_list);
  void start_job(size_t entry_index, Task& task);
  void finish_job(size_t entry_index);
  void hash_from_disk(Range content, bool is_tracked, Sha256& hash) const;

  DatasetLog& log_;
  const SourceTree& tree_;
  const uint64_t block_size_;
  Executor& pool_;
  const std::function<void()> on_progress_;
  KnownFiles known_files_;
  RangeSet untracked_content_ = tree_.untracked_content;
  std::set<size_t> unverified_entries_;  ///< Were read from disk, and only their status shows that they are unchanged.
  std::map<Digest, size_t> first_entries_;     ///< By the result of ChunkListHasher.
  std::map<size_t, size_t> original_entries_;  ///< For each file that repeats an earlier one.
  std::vector<Digest> digests_;                ///< By entry index.
  std::map<size_t, Task> tasks_;               ///< By entry index.
  JobScope jobs_;
};

}  // namespace treecast
