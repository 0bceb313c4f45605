#include "storage/source/source_scanner.h"

#include <fmt/format.h>

#include "storage/fs/io_error.h"
#include "storage/source/source_access.h"
#include "storage/source/source_links.h"
#include "storage/source/source_walker.h"

namespace treecast {
namespace {

/// Converts the source's entries into those of a manifest. Fills the other members of a tree whose root, options and
/// write tracker are set.
class Scanner {
 public:
  using EntryHandler = std::function<void(ManifestEntry entry, SourceTree::ChangeStamp stamp)>;

  Scanner(FileSystem& file_system, SourceTree& tree, EntryHandler handle_entry)
      : file_system_(file_system), tree_(tree), handle_entry_(std::move(handle_entry)) {}

  /// A root that is not a directory becomes the entry `file_name`.
  void scan_root(const std::string& file_name) {
    const std::optional<FileStatus> status = file_system_.get_status(tree_.root);
    if (!status) throw SourceChangedError(tree_.root);
    tree_.is_single_file = status->type != FileType::kDirectory;
    SourceAccessReader::Access access{tree_.manifest.root_mode};
    if (!tree_.is_single_file) access = read_source_access(file_system_, tree_.root, *status);
    access = access_reader_.restrict_by_ancestors(access, tree_.root);
    tree_.manifest.root_mode = access.mode;
    tree_.manifest.root_group_index = access_reader_.find_group_index(access);
    if (tree_.is_single_file) return add_entry(inspect_entry(file_system_, tree_, file_name, {tree_.root, *status}));
    walk_source(file_system_, tree_, std::bind_front(&Scanner::add_entry, this));
  }

 private:
  void add_entry(SourceEntry found) {
    if (found.is_unreadable) return tree_.skipped_directories.push_back(tree_.root / found.relative_path);
    SourceAccessReader::Access access = found.access;
    if (found.referent_path) {
      access = access_reader_.restrict_by_ancestors(access, *found.referent_path,
                                                    (tree_.root / found.relative_path).parent_path());
    }
    ManifestEntry entry{.path = std::move(found.relative_path),
                        .mode = access.mode,
                        .modification_time_ns = found.status.modification_time_ns,
                        .content_offset = content_size_,
                        .link_target = std::move(found.link_target),
                        .group_index = access_reader_.find_group_index(access)};
    const auto refuse_entry = [&](std::string_view reason) {
      refuse_path(found.referent_path.value_or(tree_.is_single_file ? tree_.root : tree_.root / entry.path), reason);
    };
    if (found.status.type == FileType::kOther) refuse_entry("it is a device, pipe or socket; --exclude omits it");
    if (found.status.type == FileType::kRegular) entry.size = found.status.size;
    if (found.status.type == FileType::kDirectory) entry.type = EntryType::kDirectory;
    if (found.status.type == FileType::kSymlink) entry.type = EntryType::kSymlink;
    if (const std::optional<std::string> excess = count_entry(entry)) refuse_entry(*excess);
    if (found.may_hide_writes) tree_.untracked_content.insert({entry.content_offset, entry.get_content_end()});
    handle_entry_(std::move(entry), SourceTree::ChangeStamp::from_status(found.status));
  }

  /// Adds `entry` to the totals, and describes the first limit that it exceeds.
  std::optional<std::string> count_entry(const ManifestEntry& entry) {
    constexpr size_t kMaxEncodedAttributeSize = 32;
    manifest_size_ += entry.path.size() + entry.link_target.size() + kMaxEncodedAttributeSize;
    content_size_ = entry.get_content_end();
    for (const auto& [quantity, value, limit] : std::initializer_list<std::tuple<const char*, uint64_t, uint64_t>>{
             {"name length", entry.path.size() - (entry.path.rfind('/') + 1), kMaxEntryNameSize},
             {"path length", entry.path.size(), kMaxEntryPathSize},
             {"link target length", entry.link_target.size(), kMaxEntryPathSize},
             {"entry count", ++entry_count_, kMaxManifestEntryCount},
             {"dataset size", content_size_, kMaxContentSize},
             {"manifest size", manifest_size_, kMaxManifestSize}}) {
      if (value > limit) return fmt::format("{} {} exceeds the limit of {}", quantity, value, limit);
    }
    // ext4 and XFS store no earlier time.
    constexpr int64_t kMinTimeNs = int64_t{std::numeric_limits<int32_t>::min() + 1} * 1'000'000'000;
    if (entry.modification_time_ns < kMinTimeNs || entry.modification_time_ns == kUnrepresentableTimeNs)
      return "its modification time is not between 1901-12-13 and 2262-04-11";
    return std::nullopt;
  }

  FileSystem& file_system_;
  SourceTree& tree_;
  const EntryHandler handle_entry_;
  SourceAccessReader access_reader_{file_system_, tree_};
  uint64_t entry_count_ = 0;
  uint64_t content_size_ = 0;
  uint64_t manifest_size_ = 0;
};

/// True if `entry` of a later scan is the one at `index` of `tree`, apart from its status change time.
bool is_same_entry(const SourceTree& tree, size_t index, ManifestEntry entry, SourceTree::ChangeStamp stamp) {
  if (index == tree.manifest.entries.size()) return false;
  const ManifestEntry& expected = tree.manifest.entries[index];
  // An excluded or temporary entry changes only the time of its directory.
  if (entry.type == EntryType::kDirectory) entry.modification_time_ns = expected.modification_time_ns;
  if (const auto target = tree.source_link_targets.find(index); target != tree.source_link_targets.end()) {
    if (entry.link_target != target->second) return false;
    entry.link_target = expected.link_target;
  }
  return entry == expected && stamp.inode == tree.change_stamps[index].inode;
}

}  // namespace

SourceTree scan_source(FileSystem& file_system, const Path& path, const SourceOptions& options) try {
  const std::optional<LinkReferent> root = find_link_referent(file_system, path);
  if (!root) refuse_path(path, "no such file or directory");
  SourceTree tree{.root = root->path, .options = options, .write_tracker = file_system.create_write_tracker()};
  Scanner(file_system, tree, [&](ManifestEntry entry, SourceTree::ChangeStamp stamp) {
    tree.manifest.entries.push_back(std::move(entry));
    tree.change_stamps.push_back(stamp);
  }).scan_root(path.filename());
  if (!tree.is_single_file) tree.source_link_targets = relocate_links(file_system, tree.root, tree.manifest);
  return tree;
} catch (const IoError& error) {
  // ENOENT concerns an entry that existed a moment ago, or a failed automount.
  if (is_path_error(error.error_number) && error.error_number != ENOENT) throw UsageError(error.what());
  throw;
}

RangeSet rescan_source(FileSystem& file_system, const SourceTree& tree) {
  SourceTree current{.root = tree.root, .options = tree.options, .write_tracker = tree.write_tracker};
  size_t index = 0;
  Scanner(file_system, current, [&](const ManifestEntry& entry, SourceTree::ChangeStamp stamp) {
    if (!is_same_entry(tree, index, entry, stamp))
      throw SourceChangedError(tree.manifest.find_entry(entry.path) ? tree.get_path(index) : tree.root / entry.path);
    if (stamp != tree.change_stamps[index++])
      current.untracked_content.insert({entry.content_offset, entry.get_content_end()});
  }).scan_root(tree.is_single_file ? tree.manifest.entries.front().path : "");
  if (index < tree.manifest.entries.size()) throw SourceChangedError(tree.get_path(index));
  if (current.manifest.get_root_entry() != tree.manifest.get_root_entry() ||
      current.manifest.groups != tree.manifest.groups) {
    throw SourceChangedError(tree.root);
  }
  current.untracked_content.insert_all(tree.untracked_content);
  return std::move(current.untracked_content);
}

}  // namespace treecast
