#include "storage/source/source_walker.h"

#include <list>

#include "storage/fs/io_error.h"
#include "storage/source/exclude_filter.h"

namespace treecast {
namespace {

/// The entries that are inspected together. Bounds the memory, and amortizes starting the threads.
constexpr size_t kBatchSize = 16384;
/// A thread takes this many consecutive entries at a time.
constexpr size_t kSliceSize = 8;
/// The threads mostly wait if the source is remote or uncached, so their number does not depend on the cores.
constexpr size_t kMaxThreadCount = 32;

/// An entry that the walk has reached, and has not passed on together with all its descendants.
struct Node {
  const Node* parent = nullptr;
  std::string relative_path;
  std::optional<SourceEntry> entry;  ///< Unset if the entry is excluded or was visited.
  std::exception_ptr error;          ///< Thrown after `entry` is visited.
  std::optional<FileStatus> followed_link;
  std::vector<std::string> child_names;
  size_t created_child_count = 0;
  std::list<Node> children;
};

class Walker {
 public:
  Walker(FileSystem& file_system, const SourceTree& tree, const std::function<void(SourceEntry)>& visit)
      : file_system_(file_system), tree_(tree), visit_(visit), filter_(tree.options.exclude_lists) {}

  void walk_root() {
    Node root{.child_names = file_system_.list_existing_directory(tree_.root)};
    while (!visit_inspected_children(root)) {
      std::vector<Node*> batch;
      create_children(root, batch);
      file_system_.run_in_parallel((batch.size() + kSliceSize - 1) / kSliceSize, kMaxThreadCount, [&](size_t slice) {
        for (size_t index = slice * kSliceSize; index < std::min((slice + 1) * kSliceSize, batch.size()); ++index) {
          try {
            inspect_node(*batch[index]);
          } catch (const Error&) {
            batch[index]->error = std::current_exception();
          }
        }
      });
    }
  }

 private:
  /// Fills `batch` with the first known entries below `directory` that have no node yet.
  static void create_children(Node& directory, std::vector<Node*>& batch) {
    for (auto child = directory.children.begin(); child != directory.children.end() && batch.size() < kBatchSize;)
      create_children(*child++, batch);
    while (directory.created_child_count < directory.child_names.size() && batch.size() < kBatchSize) {
      std::string name = std::move(directory.child_names[directory.created_child_count++]);
      if (directory.parent) name.insert(0, directory.relative_path + '/');
      batch.push_back(&directory.children.emplace_back(Node{.parent = &directory, .relative_path = std::move(name)}));
    }
  }

  /// Returns true once all entries below `directory` are visited.
  bool visit_inspected_children(Node& directory) {
    for (; !directory.children.empty(); directory.children.pop_front()) {
      Node& child = directory.children.front();
      if (child.entry) visit_(std::move(*child.entry));
      child.entry.reset();
      if (child.error) std::rethrow_exception(child.error);
      if (!visit_inspected_children(child)) return false;
    }
    return directory.created_child_count == directory.child_names.size();
  }

  void inspect_node(Node& node) const {
    // An excluded entry may vanish or be inaccessible, so its status is read only if its type decides.
    const bool is_excluded_as_file = filter_.is_excluded(node.relative_path, false);
    const bool is_excluded_as_directory = filter_.is_excluded(node.relative_path, true);
    if (is_excluded_as_file && is_excluded_as_directory) return;
    const Path path = tree_.root / node.relative_path;
    const std::optional<FileStatus> status = file_system_.get_status(path);
    // If the entry returns with the type that is included, the second scan finds it.
    if (!status && (is_excluded_as_file || is_excluded_as_directory)) return;
    if (!status) throw SourceChangedError(path);
    const bool is_followed = status->type == FileType::kSymlink && tree_.options.copies_links;
    const std::optional<LinkReferent> referent =
        is_followed ? find_link_referent(file_system_, path) : LinkReferent{path, *status};
    if (!referent) {
      if (is_excluded_as_file || is_excluded_as_directory) return;
      refuse_path(path, "the symbolic link has no referent for --copy-links to send");
    }
    if (referent->status.type == FileType::kDirectory ? is_excluded_as_directory : is_excluded_as_file) return;
    if (is_unreadable_recovery_directory(path, *status)) {
      node.entry = {.relative_path = node.relative_path, .is_unreadable = true};
      return;
    }
    if (is_followed) node.followed_link = status;
    for (const Node* ancestor = node.parent; is_followed && ancestor; ancestor = ancestor->parent) {
      if (ancestor->followed_link == status) refuse_path(path, "--copy-links would follow a cycle");
    }
    node.entry = inspect_entry(file_system_, tree_, node.relative_path, *referent);
    if (is_followed) node.entry->referent_path = referent->path;
    if (node.entry->status.type == FileType::kDirectory) node.child_names = file_system_.list_existing_directory(path);
  }

  /// fsck's directory at the root of a volume, which only root can read.
  bool is_unreadable_recovery_directory(const Path& path, const FileStatus& status) const {
    if (status.type != FileType::kDirectory || path.filename() != "lost+found") return false;
    try {
      file_system_.list_directory(path);
      return false;
    } catch (const IoError& error) {
      return error.error_number == EACCES;
    }
  }

  FileSystem& file_system_;
  const SourceTree& tree_;
  const std::function<void(SourceEntry)>& visit_;
  const ExcludeFilter filter_;
};

}  // namespace

SourceEntry inspect_entry(FileSystem& file_system, const SourceTree& tree, std::string relative_path,
                          const LinkReferent& entry) {
  SourceEntry result{.relative_path = std::move(relative_path), .status = entry.status};
  if (entry.status.type == FileType::kRegular && entry.status.size > 0) {
    const bool is_tracked = tree.write_tracker->expose_writes(entry.path);
    // After a write between the two calls, the page of a mapping is writable again.
    const std::optional<FileStatus> status = file_system.get_status(entry.path);
    if (!status) throw SourceChangedError(entry.path);
    result.status = *status;
    result.may_hide_writes = !is_tracked || status != entry.status;
  }
  result.access = read_source_access(file_system, entry.path, result.status);
  if (result.status.type == FileType::kSymlink) result.link_target = file_system.read_symlink(entry.path);
  return result;
}

void walk_source(FileSystem& file_system, const SourceTree& tree, const std::function<void(SourceEntry)>& visit) {
  Walker(file_system, tree, visit).walk_root();
}

}  // namespace treecast
