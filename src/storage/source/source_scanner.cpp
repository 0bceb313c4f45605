#include "storage/source/source_scanner.h"

#include <fmt/format.h>

#include <utility>

#include "storage/fs/io_error.h"
#include "storage/source/exclude_filter.h"
#include "storage/source/source_access.h"
#include "storage/source/source_links.h"

namespace treecast {
namespace {

[[noreturn]] void refuse_path(const Path& path, std::string_view reason) {
  throw UsageError(fmt::format("cannot send {:?}: {}", path.string(), reason));
}

/// Fills a tree whose root, options and write tracker are set.
class Scanner {
 public:
  Scanner(FileSystem& file_system, SourceTree& tree)
      : file_system_(file_system), tree_(tree), filter_(tree.options.exclude_lists) {}

  /// A root that is not a directory becomes the entry `file_name`.
  void scan_root(const std::string& file_name) {
    const FileStatus status = get_status(tree_.root);
    tree_.is_single_file = status.type != FileType::kDirectory;
    SourceAccessReader::Access access{tree_.manifest.root_mode};
    if (!tree_.is_single_file) access = access_reader_.read_access(tree_.root, status);
    access = access_reader_.restrict_by_ancestors(access, tree_.root);
    tree_.manifest.root_mode = access.mode;
    tree_.manifest.root_group_index = access_reader_.find_group_index(access);
    if (tree_.is_single_file) return add_entry(tree_.root, file_name, status);
    visit_children(tree_.root, "");
    relocate_links(file_system_, tree_.root, tree_.manifest);
  }

 private:
  FileStatus get_status(const Path& path) {
    const std::optional<FileStatus> status = file_system_.get_status(path);
    if (!status) throw SourceChangedError(path);
    return *status;
  }

  void visit_children(const Path& directory, const std::string& prefix) {
    for (const std::string& name : file_system_.list_existing_directory(directory))
      visit_entry(directory / name, prefix + name);
  }

  void visit_entry(const Path& path, const std::string& relative_path) {
    // An excluded entry may vanish or be inaccessible, so its status is read only if its type decides.
    const bool is_excluded_as_file = filter_.is_excluded(relative_path, false);
    const bool is_excluded_as_directory = filter_.is_excluded(relative_path, true);
    if (is_excluded_as_file && is_excluded_as_directory) return;
    const std::optional<FileStatus> found_status = file_system_.get_status(path);
    // If the entry returns with the type that is included, the second scan finds it.
    if (!found_status && (is_excluded_as_file || is_excluded_as_directory)) return;
    if (!found_status) throw SourceChangedError(path);
    const FileStatus& status = *found_status;
    const bool is_followed = status.type == FileType::kSymlink && tree_.options.copies_links;
    const std::optional<LinkReferent> referent =
        is_followed ? find_link_referent(file_system_, path) : LinkReferent{path, status};
    if (!referent) {
      if (is_excluded_as_file || is_excluded_as_directory) return;
      refuse_path(path, "the symbolic link has no referent for --copy-links to send");
    }
    if (referent->status.type == FileType::kDirectory ? is_excluded_as_directory : is_excluded_as_file) return;
    if (is_unreadable_recovery_directory(path, status)) return tree_.skipped_directories.push_back(path);
    if (!is_followed) return add_entry(path, relative_path, status);

    if (std::ranges::count(followed_links_, status) > 0) refuse_path(path, "--copy-links would follow a cycle");
    followed_links_.push_back(status);
    add_entry(referent->path, relative_path, referent->status, path.parent_path());
    followed_links_.pop_back();
  }

  /// fsck's directory at the root of a volume, which only root can read.
  bool is_unreadable_recovery_directory(const Path& path, const FileStatus& status) {
    if (status.type != FileType::kDirectory || path.filename() != "lost+found") return false;
    try {
      file_system_.list_directory(path);
      return false;
    } catch (const IoError& error) {
      return error.error_number == EACCES;
    }
  }

  /// If `path` is the referent of a followed link, `link_directory` contains that link.
  void add_entry(const Path& path, const std::string& relative_path, FileStatus status,
                 const std::optional<Path>& link_directory = {}) {
    const uint64_t content_offset = tree_.manifest.get_content_size();
    if (status.type == FileType::kRegular && status.size > 0) {
      const bool is_tracked = tree_.write_tracker->expose_writes(path);
      // After a write between the two calls, the page of a mapping is writable again.
      const FileStatus earlier_status = std::exchange(status, get_status(path));
      if (!is_tracked || status != earlier_status)
        tree_.untracked_content.insert({content_offset, content_offset + status.size});
    }
    SourceAccessReader::Access access = access_reader_.read_access(path, status);
    if (link_directory) access = access_reader_.restrict_by_ancestors(access, path, link_directory);
    ManifestEntry entry{.path = relative_path,
                        .mode = access.mode,
                        .modification_time_ns = status.modification_time_ns,
                        .content_offset = content_offset,
                        .group_index = access_reader_.find_group_index(access)};
    switch (status.type) {
      case FileType::kRegular:
        entry.size = status.size;
        break;
      case FileType::kDirectory:
        entry.type = EntryType::kDirectory;
        break;
      case FileType::kSymlink:
        entry.type = EntryType::kSymlink;
        entry.link_target = file_system_.read_symlink(path);
        break;
      case FileType::kOther:
        refuse_path(path, "it is a device, pipe or socket; --exclude omits it");
    }
    check_limits(path, entry);
    tree_.manifest.entries.push_back(std::move(entry));
    tree_.change_stamps.push_back(SourceTree::ChangeStamp::from_status(status));
    if (status.type == FileType::kDirectory) visit_children(tree_.root / relative_path, relative_path + '/');
  }

  void check_limits(const Path& path, const ManifestEntry& entry) {
    constexpr size_t kMaxEncodedAttributeSize = 32;
    const auto check_limit = [&](std::string_view quantity, uint64_t value, uint64_t limit) {
      if (value > limit) refuse_path(path, fmt::format("{} {} exceeds the limit of {}", quantity, value, limit));
    };
    manifest_size_ += entry.path.size() + entry.link_target.size() + kMaxEncodedAttributeSize;
    check_limit("name length", path.filename().native().size(), kMaxEntryNameSize);
    check_limit("path length", entry.path.size(), kMaxEntryPathSize);
    check_limit("link target length", entry.link_target.size(), kMaxEntryPathSize);
    check_limit("entry count", tree_.manifest.entries.size() + 1, kMaxManifestEntryCount);
    check_limit("dataset size", entry.get_content_end(), kMaxContentSize);
    check_limit("manifest size", manifest_size_, kMaxManifestSize);
    // ext4 and XFS store no earlier time.
    constexpr int64_t kMinTimeNs = int64_t{std::numeric_limits<int32_t>::min() + 1} * 1'000'000'000;
    if (entry.modification_time_ns < kMinTimeNs || entry.modification_time_ns == kUnrepresentableTimeNs) {
      refuse_path(path, "its modification time is not between 1901-12-13 and 2262-04-11");
    }
  }

  FileSystem& file_system_;
  SourceTree& tree_;
  const ExcludeFilter filter_;
  SourceAccessReader access_reader_{file_system_, tree_};
  std::vector<FileStatus> followed_links_;  ///< The links on the path to the current entry.
  uint64_t manifest_size_ = 0;
};

/// Throws SourceChangedError for the first entry that differs. Adds the files that differ only in their status change
/// time to `actual.untracked_content`.
void compare_trees(const SourceTree& expected, SourceTree& actual) {
  const size_t common_count = std::min(expected.manifest.entries.size(), actual.manifest.entries.size());
  size_t index = 0;
  for (; index < common_count; ++index) {
    const ManifestEntry& expected_entry = expected.manifest.entries[index];
    ManifestEntry& entry = actual.manifest.entries[index];
    // An excluded or temporary entry changes only the time of its directory.
    if (entry.type == EntryType::kDirectory) entry.modification_time_ns = expected_entry.modification_time_ns;
    if (entry != expected_entry || actual.change_stamps[index].inode != expected.change_stamps[index].inode) break;
    if (actual.change_stamps[index] != expected.change_stamps[index]) {
      actual.untracked_content.insert({entry.content_offset, entry.get_content_end()});
    }
  }
  if (index < actual.manifest.entries.size() && !expected.manifest.find_entry(actual.manifest.entries[index].path)) {
    throw SourceChangedError(actual.get_path(index));
  }
  if (index < expected.manifest.entries.size()) throw SourceChangedError(expected.get_path(index));
  if (actual.manifest != expected.manifest) throw SourceChangedError(expected.root);
}

}  // namespace

SourceTree scan_source(FileSystem& file_system, const Path& path, const SourceOptions& options) try {
  const std::optional<LinkReferent> root = find_link_referent(file_system, path);
  if (!root) refuse_path(path, "no such file or directory");
  SourceTree tree{.root = root->path, .options = options, .write_tracker = file_system.create_write_tracker()};
  Scanner(file_system, tree).scan_root(path.filename());
  return tree;
} catch (const IoError& error) {
  // ENOENT concerns an entry that existed a moment ago, or a failed automount.
  if (is_path_error(error.error_number) && error.error_number != ENOENT) throw UsageError(error.what());
  throw;
}

RangeSet rescan_source(FileSystem& file_system, const SourceTree& tree) {
  SourceTree current{.root = tree.root, .options = tree.options, .write_tracker = tree.write_tracker};
  Scanner(file_system, current).scan_root(tree.is_single_file ? tree.manifest.entries.front().path : "");
  compare_trees(tree, current);
  current.untracked_content.insert_all(tree.untracked_content);
  return std::move(current.untracked_content);
}

}  // namespace treecast
