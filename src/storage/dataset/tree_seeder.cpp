#include "storage/dataset/tree_seeder.h"

#include <mutex>
#include <numeric>

#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/inherited_chunks.h"
#include "storage/dataset/snapshot_file.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

std::pair<uint64_t, int64_t> get_size_and_time(const auto& file) { return {file.size, file.modification_time_ns}; }

struct UnchangedFile {
  const ManifestEntry* predecessor = nullptr;  ///< Null if the file has changed or can share no storage.
  std::optional<FileStatus> link_status;       ///< Of `source`, if that is to be linked.
  Path source;
  bool has_final_attributes = false;
};

class TreeSeeder {
 public:
  /// With `snapshot`, `tree` is empty.
  TreeSeeder(const ContentTree& tree, TreeSnapshot* snapshot, Path base_root, Manifest base, bool can_link)
      : tree_(tree),
        snapshot_(snapshot),
        file_system_(tree.get_file_system()),
        base_root_(std::move(base_root)),
        base_(std::move(base)),
        sorted_indexes_(base_.entries.size()),
        is_linked_(base_.entries.size()),
        can_link_(can_link) {
    std::iota(sorted_indexes_.begin(), sorted_indexes_.end(), 0);
    std::ranges::sort(sorted_indexes_, {}, [this](size_t index) { return get_key(index); });
  }

  std::vector<InheritedFile> seed_entries(std::atomic<uint64_t>& seeded_byte_count) {
    for (std::span<const ManifestEntry> rest = tree_.get_manifest().entries; !rest.empty();) {
      const auto batch = rest.first(std::min(rest.size(), LinkJournal::kMaxBatchSize));
      seed_batch(batch, seeded_byte_count);
      rest = rest.subspan(batch.size());
    }
    return std::move(inherited_files_);
  }

 private:
  std::pair<uint64_t, int64_t> get_key(size_t base_index) const { return get_size_and_time(base_.entries[base_index]); }

  /// An unchanged file at the same path, a moved one, or else a large changed one at the same path.
  const ManifestEntry* find_predecessor(const ManifestEntry& entry) const {
    const ManifestEntry* same_path = base_.find_entry(entry.path);
    const auto key = get_size_and_time(entry);
    if (same_path && get_size_and_time(*same_path) == key) return same_path;
    const auto match =
        std::ranges::lower_bound(sorted_indexes_, key, {}, [this](size_t index) { return get_key(index); });
    const auto is_match = [&](auto index) { return index != sorted_indexes_.end() && get_key(*index) == key; };
    if (is_match(match) && !is_match(match + 1)) return &base_.entries[*match];
    return same_path && std::min(same_path->size, entry.size) >= kMinAllocatedFileSize ? same_path : nullptr;
  }

  void seed_batch(std::span<const ManifestEntry> entries, std::atomic<uint64_t>& seeded_byte_count) {
    for (const ManifestEntry& entry : entries) {
      if (entry.type == EntryType::kDirectory) tree_.create_directory(entry);
    }
    std::vector<UnchangedFile> files(entries.size());
    file_system_.run_concurrently(entries.size(), [&](size_t index) {
      seeded_byte_count += entries[index].size;
      if (entries[index].size > 0 && (can_clone_ || can_link_)) files[index] = try_clone_predecessor(entries[index]);
    });
    std::vector<Path> link_sources;
    std::vector<std::optional<FileStatus>> link_statuses;
    std::vector<size_t> link_indexes;  // Into `entries`.
    for (size_t index = 0; index < entries.size(); ++index) {
      const ManifestEntry* predecessor = files[index].predecessor;
      if (!predecessor) continue;
      if (files[index].link_status) {
        // Within one version, no two entries share an inode.
        const size_t base_index = predecessor - base_.entries.data();
        if (is_linked_[base_index]) continue;
        is_linked_[base_index] = true;
        link_sources.push_back(std::move(files[index].source));
        link_statuses.push_back(files[index].link_status);
        link_indexes.push_back(index);
      }
      inherited_files_.push_back(
          {{predecessor->content_offset, predecessor->get_content_end()}, entries[index].content_offset});
    }
    if (link_sources.empty()) return;
    tree_.get_link_journal().add_links(link_sources, link_statuses, [&](size_t index) {
      // A file that cannot be linked is copied later.
      if (!file_system_.try_create_hard_link(link_sources[index], tree_.get_root() / entries[link_indexes[index]].path))
        files[link_indexes[index]].has_final_attributes = false;
    });
    const size_t first_index = entries.data() - tree_.get_manifest().entries.data();
    for (size_t index = 0; snapshot_ && index < link_indexes.size(); ++index) {
      if (link_statuses[index] && files[link_indexes[index]].has_final_attributes)
        snapshot_->record_finished_entry(first_index + link_indexes[index], *link_statuses[index]);
    }
  }

  UnchangedFile try_clone_predecessor(const ManifestEntry& entry) {
    const ManifestEntry* predecessor = find_predecessor(entry);
    if (!predecessor) return {};
    Path source = base_root_ / predecessor->path;
    const Path target = can_clone_ || !snapshot_ ? tree_.get_root() / entry.path : Path();
    const std::optional<FileStatus> status = find_base_status(source);
    if (!status || status->type != FileType::kRegular || (!snapshot_ && file_system_.get_status(target))) return {};
    const bool is_unchanged = get_size_and_time(*status) == get_size_and_time(entry);
    bool is_cloned = false;
    try {
      is_cloned = can_clone_ && file_system_.try_clone_file(source, target);
    } catch (const IoError& error) {
      if (!is_path_error(error.error_number)) throw;
      return {};  // Another user has replaced the base file, or clean-up has just taken it.
    }
    if (is_cloned) {
      if (is_unchanged) file_system_.set_modification_time(target, entry.modification_time_ns);
      if (status->size > entry.size) file_system_.open_file(target, OpenMode::kWrite)->resize(entry.size);
      return {is_unchanged ? predecessor : nullptr};
    }
    can_clone_ = false;
    const bool may_link = can_link_ && is_unchanged && tree_.has_published_access(entry, *status);
    try {
      // The verification of a pinned file would read the page cache, and so miss corrupt blocks. A copy has none.
      if (!may_link || file_system_.has_pinned_pages(source)) return {};
      const bool has_final_attributes = status->mode == entry.mode && !file_system_.has_acl(source);
      return {predecessor, status, std::move(source), has_final_attributes};
    } catch (const IoError&) {
      return {};
    }
  }

  /// A base that is inaccessible only costs time.
  std::optional<FileStatus> find_base_status(const Path& path) const try {
    const std::optional<FileStatus> status = file_system_.get_status(path);
    return status && (status->mode & 0400) != 0 ? status : std::nullopt;
  } catch (const IoError&) {
    return std::nullopt;
  }

  const ContentTree& tree_;
  TreeSnapshot* snapshot_;
  FileSystem& file_system_;
  const Path base_root_;
  const Manifest base_;
  std::vector<uint32_t> sorted_indexes_;  ///< Into base_.entries, by size and time.
  std::vector<bool> is_linked_;           ///< One per entry of base_.
  std::atomic<bool> can_clone_ = true;
  const bool can_link_;
  std::vector<InheritedFile> inherited_files_;
};

std::optional<StoredSnapshot> find_base_snapshot(FileSystem& file_system, const BaseVersion& base) try {
  return load_snapshot(file_system, DatasetLayout::get_snapshot_path(base.log_directory));
} catch (const IoError&) {
  return std::nullopt;
}

std::optional<ChunkPredictor> seed_from_first_base(const ContentTree& tree, TreeSnapshot* empty_snapshot,
                                                   const std::vector<BaseVersion>& bases, bool uses_hard_links,
                                                   std::atomic<uint64_t>& seeded_byte_count) {
  for (const BaseVersion& base : bases) {
    if (std::optional<StoredSnapshot> snapshot = find_base_snapshot(tree.get_file_system(), base)) {
      std::vector<InheritedFile> files =
          TreeSeeder(tree, empty_snapshot, base.content_directory, std::move(snapshot->manifest), uses_hard_links)
              .seed_entries(seeded_byte_count);
      return create_chunk_predictor(tree.get_file_system(), DatasetLayout::get_frame_file_path(base.log_directory),
                                    std::move(files));
    }
  }
  return std::nullopt;
}

/// Adds the files for whose index `is_selected` returns true.
void add_seeded_ranges(const ContentTree& tree, const auto& is_selected, SeededContent& content) {
  std::mutex content_mutex;
  tree.get_file_system().run_concurrently(tree.get_manifest().entries.size(), [&](size_t index) {
    const ManifestEntry& entry = tree.get_manifest().entries[index];
    const std::optional<FileStatus> status =
        entry.size > 0 && is_selected(index) ? tree.get_status(index) : std::nullopt;
    if (!status) return;
    const Range range{entry.content_offset, entry.content_offset + std::min(entry.size, status->size)};
    const bool is_hard_linked = status->link_count > 1;
    const std::lock_guard lock(content_mutex);
    content.all.insert(range);
    if (is_hard_linked) content.hard_linked.insert(range);
    if (is_hard_linked || get_size_and_time(*status) == get_size_and_time(entry)) content.unchanged.insert(range);
  });
}

}  // namespace

void seed_tree(const ContentTree& tree, const std::vector<BaseVersion>& bases, bool uses_hard_links,
               std::atomic<uint64_t>& seeded_byte_count) {
  seed_from_first_base(tree, nullptr, bases, uses_hard_links, seeded_byte_count);
}

SeededContent seed_empty_tree(TreeSnapshot& snapshot, const std::vector<BaseVersion>& bases, bool uses_hard_links,
                              std::atomic<uint64_t>& seeded_byte_count) {
  const ContentTree& tree = snapshot.get_tree();
  std::optional<ChunkPredictor> predictor =
      seed_from_first_base(tree, &snapshot, bases, uses_hard_links, seeded_byte_count);
  if (!predictor) return {};
  SeededContent content{.predict_chunks = std::move(*predictor)};
  const std::vector<ManifestEntry>& entries = tree.get_manifest().entries;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (snapshot.is_finished(index))
      content.all.insert({entries[index].content_offset, entries[index].get_content_end()});
  }
  content.hard_linked = content.unchanged = content.all;
  add_seeded_ranges(
      tree, [&](size_t index) { return !snapshot.is_finished(index); }, content);
  return content;
}

SeededContent find_seeded_ranges(const ContentTree& tree) {
  SeededContent content;
  add_seeded_ranges(
      tree, [](size_t) { return true; }, content);
  return content;
}

}  // namespace treecast
