#pragma once

#include <map>
#include <set>

#include "crypto/sha256.h"
#include "storage/common/job_scope.h"
#include "storage/source/content_block.h"

namespace treecast {

class DatasetLog;
struct FramedChunks;

/// The large files of earlier versions.
struct KnownFiles {
  std::map<Digest, Digest> digests;               ///< Each file's SHA-256, by the result of ChunkListHasher.
  std::set<std::pair<uint64_t, int64_t>> stamps;  ///< Sizes and modification times, which predict a match.
};

/// Computes the SHA-256 of each regular file. That is serial within a file, so a file that spans pieces has a task of
/// its own, which holds up neither the log nor other files: it hashes the pieces while it keeps up with them, and
/// otherwise reads the file again. A file with the chunks of a known or earlier file takes that file's digest.
/// Used on the event loop only.
class FileDigester {
 public:
  /// Called after each task, with a message if it has failed.
  using Observer = std::function<void(const std::optional<std::string>& error)>;

  FileDigester(DatasetLog& log, KnownFiles known_files, uint64_t piece_size, Executor& pool, Observer observer);

  /// Takes the results of appending chunks to the log, in order.
  void add_chunk_lists(const FramedChunks& framed);
  /// Takes content that add_chunk_lists() has covered, in any order, and the result of hash_contained_files().
  void add_piece(const ContentPiece& piece, std::span<const EntryDigest> contained_files);
  bool is_idle() const { return tasks_.empty(); }
  /// `file_index` counts the regular files.
  std::optional<Digest> find_digest(size_t file_index) const;

 private:
  struct Task {
    std::shared_ptr<Sha256> hash = std::make_shared<Sha256>();
    Range rest;                               ///< The file's content that no job has taken.
    RangeSet added;                           ///< The file's content that add_piece() has seen.
    std::map<uint64_t, ContentPiece> pieces;  ///< Within `rest`, by their first offset.
    bool is_running = false;
    /// The status of the file has not ruled out a write, so reads are compared with the signed chunks.
    bool verifies_reads = false;
    bool has_unverified_read = false;
  };
  struct JobResult {
    std::optional<std::string> error;
    bool needs_verified_reads = false;
  };

  bool is_resolved(size_t entry_index) const;
  /// True while the file is expected to match a known one.
  bool is_deferred(size_t entry_index) const;
  void extend_task(size_t entry_index, const ContentPiece& piece);
  void start_job(size_t entry_index, Task& task);
  void finish_job(size_t entry_index, const JobResult& result);
  void hash_from_disk(Range content, bool verifies_reads, Sha256& hash) const;

  DatasetLog& log_;
  const std::vector<ManifestEntry>& entries_;
  const KnownFiles known_files_;
  const uint64_t piece_size_;
  Executor& pool_;
  const Observer observer_;
  uint64_t listed_end_ = 0;                    ///< The end of the content that add_chunk_lists() has covered.
  std::map<Digest, size_t> first_entries_;     ///< By the result of ChunkListHasher.
  std::map<size_t, size_t> original_entries_;  ///< For each file that repeats an earlier one.
  std::set<size_t> failed_entries_;
  std::vector<uint32_t> file_entry_indexes_;
  std::vector<Digest> digests_;   ///< By entry index. Zero if unknown.
  std::map<size_t, Task> tasks_;  ///< By entry index.
  std::optional<std::string> job_error_;
  JobScope jobs_{job_error_};
};

}  // namespace treecast
