#include "storage/source/source_tree.h"

#include <fmt/format.h>

#include "crypto/sha256.h"

namespace treecast {
namespace {

/// The kernel's limit on the length of a chain of symbolic links.
constexpr int kMaxLinkDepth = 40;

[[noreturn]] void refuse_path(const Path& path, std::string_view reason) {
  throw UsageError(fmt::format("cannot send {:?}: {}", path.string(), reason));
}

SourceTree::ChangeStamp get_change_stamp(const FileStatus& status) {
  if (status.type != FileType::kRegular) return {};
  return {status.inode, static_cast<uint64_t>(status.change_time_ns)};
}

class Scanner {
 public:
  explicit Scanner(FileSystem& file_system) : file_system_(file_system) {}

  SourceTree scan_path(const Path& path) {
    tree_.root = path;
    FileStatus status = get_status(path);
    for (int depth = 0; status.type == FileType::kSymlink; ++depth) {
      if (depth == kMaxLinkDepth) refuse_path(path, "too many levels of symbolic links");
      tree_.root = tree_.root.parent_path() / file_system_.read_symlink(tree_.root);
      status = get_status(tree_.root);
    }
    tree_.is_single_file = status.type != FileType::kDirectory;
    if (tree_.is_single_file) {
      add_entry(tree_.root, path.filename().string());
    } else {
      tree_.manifest.root_mode = status.mode & 0777;
      add_children(tree_.root, "");
    }
    if (const ManifestEntry* link = tree_.manifest.find_escaping_link()) {
      refuse_path(path / link->path, fmt::format("the symbolic link to {:?} leaves the dataset", link->link_target));
    }
    return std::move(tree_);
  }

 private:
  FileStatus get_status(const Path& path) {
    const std::optional<FileStatus> status = file_system_.get_status(path);
    if (!status) refuse_path(path, "no such file or directory");
    return *status;
  }

  void add_children(const Path& directory, const std::string& prefix) {
    for (const std::string& name : file_system_.list_directory(directory)) add_entry(directory / name, prefix + name);
  }

  void add_entry(const Path& path, const std::string& relative_path) {
    const FileStatus status = get_status(path);
    ManifestEntry entry{.path = relative_path,
                        .mode = static_cast<uint16_t>(status.mode & 0777),
                        .modification_time_ns = status.modification_time_ns,
                        .content_offset = tree_.manifest.get_content_size()};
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
        refuse_path(path, "it is a device, pipe or socket");
    }
    check_limits(path, entry);
    tree_.manifest.entries.push_back(std::move(entry));
    tree_.change_stamps.push_back(get_change_stamp(status));
    if (status.type == FileType::kDirectory) add_children(path, relative_path + '/');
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
  }

  FileSystem& file_system_;
  SourceTree tree_;
  uint64_t manifest_size_ = 0;
};

}  // namespace

SourceChangedError::SourceChangedError(const Path& path)
    : Error(fmt::format("source {:?} changed after the send of this version began; send it with a new --version",
                        path.string())) {}

Path SourceTree::get_path(size_t entry_index) const {
  return is_single_file ? root : root / manifest.entries[entry_index].path;
}

SourceFingerprint SourceTree::compute_fingerprint() const {
  return {compute_sha256(encode_manifest(manifest)), compute_sha256(encode(change_stamps))};
}

void SourceTree::check_unchanged(size_t entry_index, const std::optional<FileStatus>& status) const {
  const ManifestEntry& entry = manifest.entries[entry_index];
  if (!status || status->size != entry.size || status->modification_time_ns != entry.modification_time_ns ||
      get_change_stamp(*status) != change_stamps[entry_index]) {
    throw SourceChangedError(get_path(entry_index));
  }
}

SourceTree scan_source(FileSystem& file_system, const Path& path) {
  try {
    return Scanner(file_system).scan_path(path);
  } catch (const Error& error) {
    throw UsageError(error.what());
  }
}

}  // namespace treecast
