#include "storage/source/file_digester.h"

#include "storage/source/dataset_log.h"

namespace treecast {
namespace {

/// Bounds the pieces that all tasks queue. It exceeds the sender's read-ahead, which arrives in one burst, and the
/// sender's cache holds as many of the latest pieces anyway.
constexpr size_t kMaxQueuedPieceCount = 48;
/// Amortizes a job's wait for the event loop, and still lets the pool read blocks for sending in between.
constexpr size_t kPiecesPerJob = 4;

}  // namespace

FileDigester::FileDigester(DatasetLog& log, KnownFiles known_files, uint64_t piece_size, Executor& pool,
                           Observer observer)
    : log_(log),
      entries_(log.get_tree().manifest.entries),
      known_files_(std::move(known_files)),
      piece_size_(piece_size),
      pool_(pool),
      observer_(std::move(observer)),
      digests_(entries_.size()) {
  const Digest empty_digest = compute_sha256({});
  for (uint32_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].type == EntryType::kFile) file_entry_indexes_.push_back(index);
    if (entries_[index].size == 0) digests_[index] = empty_digest;
  }
}

void FileDigester::add_chunk_lists(const FramedChunks& framed) {
  listed_end_ = framed.content.end;
  for (const auto& [entry_index, chunk_list] : framed.chunk_lists) {
    if (const auto known = known_files_.digests.find(chunk_list); known != known_files_.digests.end()) {
      digests_[entry_index] = known->second;
    } else if (const auto [first, is_first] = first_entries_.emplace(chunk_list, entry_index); !is_first) {
      original_entries_[entry_index] = first->second;
    }
    if (is_resolved(entry_index)) tasks_.erase(entry_index);
  }
}

void FileDigester::add_piece(const ContentPiece& piece, std::span<const EntryDigest> contained_files) {
  if (piece.content.empty()) return;
  for (const EntryDigest& file : contained_files) digests_[file.entry_index] = file.digest;
  // Only the first and the last file can span pieces.
  const Manifest& manifest = log_.get_tree().manifest;
  for (const size_t entry_index :
       std::set{manifest.find_entry_index(piece.content.begin), manifest.find_entry_index(piece.content.end - 1)}) {
    if (!is_resolved(entry_index)) extend_task(entry_index, piece);
  }
}

std::optional<Digest> FileDigester::find_digest(size_t file_index) const {
  const size_t entry_index = file_entry_indexes_.at(file_index);
  const auto original = original_entries_.find(entry_index);
  const Digest& digest = digests_[original == original_entries_.end() ? entry_index : original->second];
  return digest == Digest{} ? std::nullopt : std::optional(digest);
}

bool FileDigester::is_resolved(size_t entry_index) const {
  return digests_[entry_index] != Digest{} || original_entries_.contains(entry_index) ||
         failed_entries_.contains(entry_index);
}

bool FileDigester::is_deferred(size_t entry_index) const {
  const ManifestEntry& entry = entries_[entry_index];
  return entry.get_content_end() > listed_end_ &&
         known_files_.stamps.contains({entry.size, entry.modification_time_ns});
}

void FileDigester::extend_task(size_t entry_index, const ContentPiece& piece) {
  const Range file{entries_[entry_index].content_offset, entries_[entry_index].get_content_end()};
  const auto [position, is_new] = tasks_.try_emplace(entry_index);
  Task& task = position->second;
  if (is_new) {
    task.rest = file;
    task.verifies_reads = log_.get_tree().untracked_content.contains_value(file.begin);
  }
  const Range part = piece.content.intersect(file);
  task.added.insert(part);
  size_t queued_count = 0;
  for (const auto& other : tasks_) queued_count += other.second.pieces.size();
  const bool is_needed_soon = part.begin < task.rest.begin + kMaxQueuedPieceCount * piece_size_;
  if (is_needed_soon && queued_count < kMaxQueuedPieceCount && !is_deferred(entry_index))
    task.pieces[part.begin] = {part, piece.slice(part)};
  start_job(entry_index, task);
}

void FileDigester::start_job(size_t entry_index, Task& task) {
  if (task.is_running || !task.added.contains_value(task.rest.begin) || is_deferred(entry_index)) return;
  std::vector<ContentPiece> pieces;
  while (pieces.size() < kPiecesPerJob && task.pieces.contains(task.rest.begin))
    task.rest.begin = pieces.emplace_back(std::move(task.pieces.extract(task.rest.begin).mapped())).content.end;
  Range unread;
  if (pieces.empty()) {
    unread = {task.rest.begin,
              std::min({task.added.get_contiguous_end(task.rest.begin), task.rest.begin + kPiecesPerJob * piece_size_,
                        task.pieces.empty() ? kMaxOffset : task.pieces.begin()->first})};
    task.rest.begin = unread.end;
    task.has_unverified_read |= !task.verifies_reads;
  }
  task.is_running = true;
  const bool checks_status = task.rest.empty() && task.has_unverified_read;
  const auto hash_part = [this, entry_index, unread, checks_status, verifies_reads = task.verifies_reads,
                          hash = task.hash, pieces = std::move(pieces)]() -> JobResult {
    try {
      for (const ContentPiece& piece : pieces) hash->update(piece.memory.bytes);
      hash_from_disk(unread, verifies_reads, *hash);
      return {.needs_verified_reads = checks_status && !log_.is_file_unwritten(entry_index)};
    } catch (const std::exception& error) {
      return {.error = error.what()};
    }
  };
  jobs_.submit(pool_, hash_part, [this, entry_index](const JobResult& result) { finish_job(entry_index, result); });
}

void FileDigester::finish_job(size_t entry_index, const JobResult& result) {
  const auto position = tasks_.find(entry_index);
  if (position == tasks_.end()) return;
  Task& task = position->second;
  task.is_running = false;
  if (result.needs_verified_reads)
    task = {.rest = task.added.get_ranges().front(), .added = task.added, .verifies_reads = true};
  if (result.error) {
    failed_entries_.insert(entry_index);
  } else if (task.rest.empty()) {
    digests_[entry_index] = task.hash->finish();
  } else {
    return start_job(entry_index, task);
  }
  tasks_.erase(position);
  observer_(result.error);
}

void FileDigester::hash_from_disk(Range content, bool verifies_reads, Sha256& hash) const {
  if (content.empty()) return;
  if (verifies_reads) return hash.update(log_.reread_content(content).memory.bytes);
  constexpr uint64_t kReadSize = 256 * kKiB;  // Stays in the processor's cache.
  const Buffer buffer = allocate_buffer(std::min(kReadSize, content.size()));
  ContentReader reader = log_.create_reader();
  while (!content.empty()) {
    const MutableByteView bytes = buffer.bytes.first(std::min(kReadSize, content.size()));
    reader.read(content.begin, bytes);
    hash.update(bytes);
    content.begin += bytes.size();
  }
}

}  // namespace treecast
