#include "storage/source/file_digester.h"

#include <utility>

#include "storage/source/dataset_log.h"

namespace treecast {
namespace {

/// Bounds the blocks that all tasks queue, and the size of a job. Large jobs amortize the wait for the event loop.
constexpr size_t kMaxBlockCount = 16;

}  // namespace

FileDigester::FileDigester(DatasetLog& log, uint64_t block_size, Executor& pool,
                           std::optional<std::string>& first_error, std::function<void()> on_progress)
    : log_(log),
      tree_(log.get_tree()),
      block_size_(block_size),
      pool_(pool),
      on_progress_(std::move(on_progress)),
      digests_(tree_.manifest.entries.size(), compute_sha256({})),
      jobs_(first_error) {}

void FileDigester::add_block(const std::shared_ptr<const ContentBlock>& block,
                             std::span<const EntryDigest> chunk_lists) {
  const Range content = block->get_chunk_range();
  if (content.empty()) return;
  // Only the first and the last file can span blocks.
  std::set entry_indexes{tree_.manifest.find_entry_index(content.begin),
                         tree_.manifest.find_entry_index(content.end - 1)};
  for (const EntryDigest& file : block->get_file_digests()) {
    digests_[file.entry_index] = file.digest;
    entry_indexes.erase(file.entry_index);
  }
  for (const EntryDigest& chunk_list : chunk_lists) {
    if (!reuse_digest(chunk_list)) continue;
    tasks_.erase(chunk_list.entry_index);
    entry_indexes.erase(chunk_list.entry_index);
  }
  for (const size_t entry_index : entry_indexes) extend_task(entry_index, block);
}

void FileDigester::add_untracked_content(const RangeSet& content) {
  untracked_content_.insert_all(content);
  for (const size_t entry_index : std::exchange(unverified_entries_, {})) {
    const ManifestEntry& entry = tree_.manifest.entries[entry_index];
    if (content.contains_value(entry.content_offset)) {
      start_job(entry_index, tasks_[entry_index] = {.pending = {entry.content_offset, entry.get_content_end()}});
    } else {
      unverified_entries_.insert(entry_index);
    }
  }
}

std::vector<Digest> FileDigester::collect_digests() const {
  std::vector<Digest> digests;
  for (size_t index = 0; index < digests_.size(); ++index) {
    if (tree_.manifest.entries[index].type != EntryType::kFile) continue;
    const auto original = original_entries_.find(index);
    digests.push_back(digests_[original == original_entries_.end() ? index : original->second]);
  }
  return digests;
}

void FileDigester::extend_task(size_t entry_index, const std::shared_ptr<const ContentBlock>& block) {
  const ManifestEntry& entry = tree_.manifest.entries[entry_index];
  const auto [position, is_new] = tasks_.try_emplace(entry_index);
  Task& task = position->second;
  if (is_new) {
    task.pending = {entry.content_offset, entry.content_offset};
    task.is_deferred = known_files_.stamps.contains({entry.size, entry.modification_time_ns});
  }
  size_t block_count = 0;
  for (const auto& other : tasks_) block_count += other.second.blocks.size();
  const uint64_t queued_end = task.blocks.empty() ? task.pending.begin : task.blocks.back()->get_chunk_range().end;
  if (!task.is_deferred && queued_end == task.pending.end && block_count < kMaxBlockCount) task.blocks.push_back(block);
  task.pending.end = std::min(block->get_chunk_range().end, entry.get_content_end());
  if (task.pending.end == entry.get_content_end()) task.is_deferred = false;
  start_job(entry_index, task);
}

bool FileDigester::reuse_digest(const EntryDigest& chunk_list) {
  if (const auto known = known_files_.digests.find(chunk_list.digest); known != known_files_.digests.end()) {
    digests_[chunk_list.entry_index] = known->second;
    return true;
  }
  const auto [first, is_first] = first_entries_.emplace(chunk_list.digest, chunk_list.entry_index);
  if (!is_first) original_entries_[chunk_list.entry_index] = first->second;
  return !is_first;
}

void FileDigester::start_job(size_t entry_index, Task& task) {
  if (task.is_deferred || task.is_running || task.pending.empty()) return;
  const uint64_t max_end = task.blocks.empty() ? task.pending.begin + kMaxBlockCount * block_size_
                                               : task.blocks.back()->get_chunk_range().end;
  const Range content = task.pending.intersect({0, max_end});
  task.pending.begin = content.end;
  task.is_running = true;
  const bool is_tracked = !untracked_content_.contains_value(content.begin);
  if (is_tracked && task.blocks.empty()) unverified_entries_.insert(entry_index);
  jobs_.submit(
      pool_,
      [this, content, is_tracked, hash = task.hash, blocks = std::exchange(task.blocks, {})] {
        if (blocks.empty()) hash_from_disk(content, is_tracked, *hash);
        for (const auto& block : blocks) hash->update(block->get_bytes(content));
      },
      [this, entry_index] { finish_job(entry_index); });
}

void FileDigester::finish_job(size_t entry_index) {
  const auto position = tasks_.find(entry_index);
  if (position == tasks_.end()) return;
  Task& task = position->second;
  task.is_running = false;
  if (task.pending.begin < tree_.manifest.entries[entry_index].get_content_end()) return start_job(entry_index, task);
  digests_[entry_index] = task.hash->finish();
  tasks_.erase(position);
  on_progress_();
}

void FileDigester::hash_from_disk(Range content, bool is_tracked, Sha256& hash) const {
  constexpr uint64_t kReadSize = 256 * kKiB;  // Stays in the processor's cache.
  ContentReader reader = log_.create_reader();
  for (Bytes buffer; !content.empty(); content.begin += buffer.size()) {
    buffer.resize(std::min(kReadSize, content.size()));
    if (!is_tracked || !reader.read(content.begin, buffer))
      buffer = log_.reread_content({content.begin, content.begin + buffer.size()});
    hash.update(buffer);
  }
}

}  // namespace treecast
