#include "storage/dataset/snapshot_comparison.h"

#include <algorithm>
#include <map>

#include "storage/dataset/content_tree.h"
#include "storage/dataset/link_journal_scan.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// Finds a name that the snapshot lacks in the directories that it is given.
class ExtraEntryFinder {
 public:
  ExtraEntryFinder(FileSystem& file_system, const Path& root) : file_system_(file_system), root_(root) {}

  /// `prefix` is empty, or ends with a slash. With `may_omit_children`, a directory without entries is not tested.
  void add_directory(const std::string& prefix, bool may_omit_children) {
    Listing& listing = listings_[prefix];
    listing.is_tested = !may_omit_children;
    try {
      listing.names = file_system_.list_directory(root_ / prefix);
    } catch (const IoError& error) {
      if (error.error_number != EACCES) listing.names = {""};  // Reports the directory itself.
    }
  }

  /// Takes the entries in the manifest's order.
  void add_entry(std::string_view path) {
    const size_t name_offset = path.rfind('/') + 1;
    const auto entry = listings_.find(path.substr(0, name_offset));
    if (entry == listings_.end()) return;
    Listing& listing = entry->second;
    listing.is_tested = true;
    if (listing.has_extra_name() && listing.names[listing.match_count] == path.substr(name_offset))
      ++listing.match_count;
  }

  std::optional<Path> find_extra_path() const {
    for (const auto& [prefix, listing] : listings_) {
      if (listing.is_tested && listing.has_extra_name()) return root_ / (prefix + listing.names[listing.match_count]);
    }
    return std::nullopt;
  }

 private:
  struct Listing {
    std::vector<std::string> names;  ///< Sorted, like the manifest's siblings.
    size_t match_count = 0;
    bool is_tested = false;

    bool has_extra_name() const { return match_count < names.size(); }
  };

  FileSystem& file_system_;
  const Path& root_;
  std::map<std::string, Listing, std::less<>> listings_;
};

class SnapshotComparison {
 public:
  SnapshotComparison(FileSystem& file_system, const Path& root, SnapshotReader& snapshot)
      : file_system_(file_system), root_(root), snapshot_(snapshot) {}

  std::optional<Path> find_changed_path(const Path& link_journal_path, bool& needs_rehash) {
    const std::optional<FileStatus> status = file_system_.get_status(root_);
    const ContentTree tree(file_system_, root_, std::make_shared<Manifest>(snapshot_.get_root()));
    if (!status ||
        (snapshot_.has_root_mode() && !tree.has_published_access(tree.get_manifest().get_root_entry(), *status)))
      return root_;
    time_changes_.reserve(snapshot_.get_entry_count());  // Only what is used becomes resident.
    for (size_t first_index = 0; !has_changed_file_ && snapshot_.read_batch(batch_);
         first_index += batch_.change_times_ns.size()) {
      compare_batch(first_index);
    }
    if (!has_changed_file_) compare_time_changes(link_journal_path, needs_rehash);
    std::vector<TimeChange>().swap(time_changes_);
    if (!snapshot_.is_intact()) return root_;
    const bool lists_root = !changed_index_ && may_have_extra_root_entry();
    return changed_index_ || lists_root || has_untimed_directory_ ? find_path(lists_root) : std::nullopt;
  }

 private:
  enum class EntryState : uint8_t { kUnchanged, kTimeChanged, kChanged };

  void compare_batch(size_t first_index) {
    const ContentTree tree(file_system_, root_, batch_.manifest);
    const std::vector<ManifestEntry>& entries = tree.get_manifest().entries;
    std::vector<EntryState> states(entries.size());
    std::vector<TimeChange> changes(entries.size());
    file_system_.run_concurrently(entries.size(), [&](size_t index) {
      changes[index] = {.snapshot_time_ns = batch_.change_times_ns[index],
                        .entry_index = static_cast<uint32_t>(first_index + index)};
      states[index] = compare_entry(tree, index, changes[index]);
    });
    for (size_t index = 0; index < entries.size(); ++index) {
      const bool is_directory = entries[index].type == EntryType::kDirectory;
      root_entry_count_ += entries[index].path.find('/') == std::string::npos ? 1 : 0;
      has_untimed_directory_ |= is_directory && batch_.change_times_ns[index] == 0;
      if (states[index] == EntryState::kTimeChanged) time_changes_.push_back(changes[index]);
      if (states[index] != EntryState::kChanged) continue;
      // The last entry is reported, because a directory also changes with its children.
      changed_index_ = first_index + index;
      has_changed_file_ = !is_directory;
    }
  }

  static EntryState compare_entry(const ContentTree& tree, size_t index, TimeChange& change) try {
    const ManifestEntry& entry = tree.get_manifest().entries[index];
    const std::optional<FileStatus> status = tree.get_status(index);
    if (tree.compare_entry(entry, status) || !tree.has_published_access(entry, *status)) return EntryState::kChanged;
    change.inode = status->inode;
    change.change_time_ns = status->change_time_ns;
    // Release 0.1.0 recorded only files.
    if (change.change_time_ns == change.snapshot_time_ns ||
        (entry.type != EntryType::kFile && change.snapshot_time_ns == 0))
      return EntryState::kUnchanged;
    return status->modification_time_ns == entry.modification_time_ns ? EntryState::kTimeChanged : EntryState::kChanged;
  } catch (const IoError& error) {
    // After EACCES, a job of this user cannot open the entry either, and the ancestor's change is reported.
    return error.error_number == EACCES ? EntryState::kUnchanged : EntryState::kChanged;
  }

  void compare_time_changes(const Path& link_journal_path, bool& needs_rehash) {
    scan_link_journal(file_system_, link_journal_path, time_changes_, [&](size_t entry_index, LinkVerdict verdict) {
      needs_rehash |= verdict == LinkVerdict::kUnconfirmed;
      if (verdict == LinkVerdict::kChanged) changed_index_ = std::max(changed_index_.value_or(0), entry_index);
    });
  }

  /// The root's change time is not recorded, because publication renames it.
  bool may_have_extra_root_entry() const try {
    return (root_entry_count_ > 0 || !snapshot_.is_partial()) &&
           file_system_.count_directory_entries(root_) != root_entry_count_;
  } catch (const IoError& error) {
    return error.error_number != EACCES;
  }

  /// Reads the snapshot again, for the changed entry's path and for extra entries.
  std::optional<Path> find_path(bool lists_root) {
    ExtraEntryFinder finder(file_system_, root_);
    if (lists_root) finder.add_directory("", /*may_omit_children=*/false);
    std::optional<Path> changed_path;
    snapshot_.rewind();
    for (size_t index = 0; snapshot_.read_batch(batch_);) {
      for (size_t batch_index = 0; batch_index < batch_.change_times_ns.size(); ++batch_index, ++index) {
        const ManifestEntry& entry = batch_.manifest->entries[batch_index];
        finder.add_entry(entry.path);
        if (index == changed_index_) changed_path = root_ / entry.path;
        const bool is_listed = changed_index_ ? index == changed_index_ : batch_.change_times_ns[batch_index] == 0;
        if (is_listed && entry.type == EntryType::kDirectory)
          finder.add_directory(entry.path + '/', snapshot_.is_partial());
      }
    }
    if (!snapshot_.is_intact()) return root_;
    const std::optional<Path> extra_path = finder.find_extra_path();
    return extra_path ? extra_path : changed_path;
  }

  FileSystem& file_system_;
  const Path& root_;
  SnapshotReader& snapshot_;
  SnapshotReader::Batch batch_;
  std::vector<TimeChange> time_changes_;
  std::optional<size_t> changed_index_;
  bool has_changed_file_ = false;  ///< changed_index_ is no directory, so no later entry says more.
  size_t root_entry_count_ = 0;
  bool has_untimed_directory_ = false;
};

}  // namespace

std::optional<Path> compare_with_snapshot(FileSystem& file_system, const Path& root, SnapshotReader& snapshot,
                                          const Path& link_journal_path, bool& needs_rehash) {
  return SnapshotComparison(file_system, root, snapshot).find_changed_path(link_journal_path, needs_rehash);
}

}  // namespace treecast
