#include "storage/dataset/content_tree.h"

#include <set>
#include <unordered_set>

#include <chrono>
#include "storage/dataset/hard_link_breaker.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

FileType get_file_type(EntryType type) {
  if (type == EntryType::kFile) return FileType::kRegular;
  return type == EntryType::kDirectory ? FileType::kDirectory : FileType::kSymlink;
}

/// A change time without nanoseconds shows that the file system truncates times to seconds.
bool has_modification_time(const FileStatus& status, int64_t time_ns) {
  const bool is_truncated =
      status.change_time_ns % std::nano::den == 0 && status.modification_time_ns % std::nano::den == 0;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(time_ns));
  return is_truncated ? status.modification_time_ns / std::nano::den == seconds.count()
                      : status.modification_time_ns == time_ns;
}

}  // namespace

ContentTree::ContentTree(FileSystem& file_system, Path root, std::shared_ptr<const Manifest> manifest,
                         std::shared_ptr<LinkJournal> link_journal)
    : file_system_(&file_system),
      root_(std::move(root)),
      manifest_(std::move(manifest)),
      link_journal_(std::move(link_journal)) {}

std::vector<FileExtent> ContentTree::find_extents(Range content_range) const {
  std::vector<FileExtent> extents;
  for (Range rest = content_range.intersect({0, manifest_->get_content_size()}); !rest.empty();) {
    const size_t index = manifest_->find_entry_index(rest.begin);
    const ManifestEntry& entry = manifest_->entries[index];
    extents.push_back({index, rest.begin - entry.content_offset, rest.intersect({0, entry.get_content_end()})});
    rest.begin = entry.get_content_end();
  }
  return extents;
}

std::vector<Path> ContentTree::list_sync_paths(const RangeSet& entry_indexes) const {
  std::vector<Path> paths;
  std::set<std::string_view> directories;
  for (const Range range : entry_indexes.get_ranges()) {
    for (size_t index = range.begin; index < range.end; ++index) {
      const ManifestEntry& entry = manifest_->entries[index];
      if (entry.type != EntryType::kDirectory) paths.push_back(get_path(index));
      if (entry.type == EntryType::kDirectory) directories.insert(entry.path);
      const size_t separator = entry.path.rfind('/');
      directories.emplace(entry.path.data(), separator == std::string::npos ? 0 : separator);
    }
  }
  for (const std::string_view directory : directories) paths.push_back(root_ / directory);
  return paths;
}

RangeSet ContentTree::read(uint64_t content_offset, MutableByteView output, OpenMode mode) const {
  std::vector<FileRead> reads;
  for (const auto& [index, file_offset, range] : find_extents({content_offset, content_offset + output.size()})) {
    reads.push_back({root_.native() + '/' + manifest_->entries[index].path, file_offset,
                     output.subspan(range.begin - content_offset, range.size())});
  }
  file_system_->read_files(reads, mode);
  RangeSet unreadable{{0, output.size()}};
  for (const FileRead& read : reads) {
    const uint64_t begin = read.output.data() - output.data();
    unreadable.erase({begin, begin + read.read_size});
  }
  return unreadable;
}

std::optional<TreeDifference> ContentTree::compare_entry(const ManifestEntry& entry,
                                                         const std::optional<FileStatus>& status) const {
  using Kind = TreeDifference::Kind;
  if (!status) return TreeDifference{Kind::kMissing, entry.path};
  if (status->type != get_file_type(entry.type)) return TreeDifference{Kind::kWrongType, entry.path};
  if (entry.type == EntryType::kSymlink && file_system_->read_symlink(root_ / entry.path) != entry.link_target) {
    return TreeDifference{Kind::kWrongTarget, entry.path};
  }
  if (entry.type != EntryType::kFile || status->size == entry.size) return std::nullopt;
  return TreeDifference{status->size < entry.size ? Kind::kTooShort : Kind::kTooLong, entry.path, entry.size,
                        status->size};
}

bool ContentTree::has_published_access(const ManifestEntry& entry, const FileStatus& status) const {
  if (entry.type == EntryType::kSymlink) return true;
  return (status.mode & 0777) == entry.mode &&
         (entry.group_index == kNoGroup || status.group_id == manifest_->groups[entry.group_index].id);
}

std::vector<TreeDifference> ContentTree::find_differences() const {
  std::unordered_set<std::string_view> expected_paths;
  for (const ManifestEntry& entry : manifest_->entries) expected_paths.insert(entry.path);
  std::vector<TreeDifference> differences;
  const auto add_extra_entries = [&](const std::string& prefix) {
    for (const std::string& name : file_system_->list_directory(root_ / prefix)) {
      if (!expected_paths.contains(prefix + name)) differences.push_back({TreeDifference::Kind::kExtra, prefix + name});
    }
  };
  add_extra_entries("");
  // A link that has replaced a directory must not be followed: it could lead out of the tree.
  std::string skipped_prefix = "/";
  for (const ManifestEntry& entry : manifest_->entries) {
    if (entry.path.starts_with(skipped_prefix)) continue;
    if (std::optional<TreeDifference> difference = compare_entry(entry, file_system_->get_status(root_ / entry.path))) {
      differences.push_back(std::move(*difference));
      skipped_prefix = entry.path + "/";
    } else if (entry.type == EntryType::kDirectory) {
      add_extra_entries(entry.path + "/");
    }
  }
  return differences;
}

size_t ContentTree::count_stored_entries() const {
  size_t entry_count = file_system_->count_directory_entries(root_);
  for (const ManifestEntry& entry : manifest_->entries) {
    if (entry.type == EntryType::kDirectory) entry_count += file_system_->count_directory_entries(root_ / entry.path);
  }
  return entry_count;
}

bool ContentTree::matches_manifest() const {
  const ManifestEntry root_entry{
      .type = EntryType::kDirectory, .mode = manifest_->root_mode, .group_index = manifest_->root_group_index};
  return has_published_access(root_entry, file_system_->get_status(root_).value_or(FileStatus())) &&
         !file_system_->has_acl(root_) && std::ranges::all_of(manifest_->entries, [&](const ManifestEntry& entry) {
           const std::optional<FileStatus> status = file_system_->get_status(root_ / entry.path);
           return !compare_entry(entry, status) && has_published_access(entry, *status) &&
                  has_modification_time(*status, entry.modification_time_ns);
         });
}

void ContentTree::prepare_repair(bool is_damaged) const {
  // If another user owns the root, this throws EPERM. Such a tree is usable only while it needs no change.
  if (has_other_owner_than_parent(*file_system_, root_) && (is_damaged || !matches_manifest()))
    file_system_->set_mode(root_, file_system_->get_status(root_).value_or(FileStatus()).mode & 0777);
  add_permissions(*file_system_, root_, 0500);
  const uint32_t owner_id = file_system_->get_status(root_).value_or(FileStatus()).owner_id;
  std::string skipped_prefix = "/";
  for (const ManifestEntry& entry : manifest_->entries) {
    if (entry.path.starts_with(skipped_prefix)) continue;
    const std::optional<FileStatus> status = file_system_->get_status(root_ / entry.path);
    const uint32_t read_mode = entry.mode & 0500;
    if (!status || status->type != get_file_type(entry.type)) {
      skipped_prefix = entry.path + "/";
      continue;
    }
    if (status->owner_id != owner_id && entry.type != EntryType::kDirectory) {
      replace_foreign_entry(entry);
      continue;
    }
    // For another user's directory this throws EPERM, so that the caller rebuilds the tree.
    if (status->owner_id != owner_id &&
        !(has_published_access(entry, *status) && has_modification_time(*status, entry.modification_time_ns))) {
      file_system_->set_mode(root_ / entry.path, status->mode & 0777);
    }
    if ((status->mode & read_mode) != read_mode) add_permissions(*file_system_, root_ / entry.path, read_mode);
    if (entry.type == EntryType::kDirectory || status->link_count == 1 || compare_entry(entry, status)) continue;
    if (has_published_access(entry, *status) && status->modification_time_ns == entry.modification_time_ns) continue;
    if (entry.type == EntryType::kFile) {
      break_hard_link(*this, entry, /*verified_size=*/0);
    } else {
      remove_differences({{TreeDifference::Kind::kWrongTarget, entry.path}});
    }
  }
}

void ContentTree::replace_foreign_entry(const ManifestEntry& entry) const {
  if (entry.type == EntryType::kFile) {
    try {
      replace_with_copy(*this, entry, /*verified_size=*/0);
      return;
    } catch (const IoError& error) {
      if (error.error_number != EACCES) throw;
    }
  }
  remove_differences({{TreeDifference::Kind::kWrongType, entry.path}});
}

void ContentTree::remove_differences(const std::vector<TreeDifference>& differences) const {
  using Kind = TreeDifference::Kind;
  for (const TreeDifference& difference : differences) {
    const Path path = root_ / difference.path;
    add_permissions(*file_system_, path.parent_path(), 0700);
    if (difference.kind == Kind::kTooLong || difference.kind == Kind::kTooShort) {
      break_hard_link(*this, *manifest_->find_entry(difference.path), /*verified_size=*/0);
    }
    if (difference.kind == Kind::kTooLong) {
      add_permissions(*file_system_, path, 0600);
      file_system_->open_file(path, OpenMode::kWrite)->resize(difference.expected_size);
    } else if (difference.kind != Kind::kTooShort) {
      remove_recursively(*file_system_, path);
    }
  }
}

// After a failed write or resize, XFS can report a size that is not on the disk, and a later sync does not store it.
// The bytes beyond the stored size read as zeros, so verification misses that only in a file that ends with a zero.
void ContentTree::rewrite_file_sizes() const {
  for (size_t index = 0; index < manifest_->entries.size(); ++index) {
    const ManifestEntry& entry = manifest_->entries[index];
    const std::optional<FileStatus> status = entry.size > 0 ? get_status(index) : std::nullopt;
    if (!status || status->link_count > 1 || status->size != entry.size) continue;
    uint8_t last_byte = 0;
    if (!read(entry.get_content_end() - 1, {&last_byte, 1}, OpenMode::kRead).empty() || last_byte != 0) continue;
    std::unique_ptr<File> file;
    try {
      file = open_for_writing(index);
    } catch (const IoError& error) {
      if (error.error_number != ETXTBSY) throw;
      continue;  // A job executes the file, so no repair has written it.
    }
    file->resize(entry.size);
    file->set_mode(status->mode & 0777);
    file->set_modification_time(status->modification_time_ns);
  }
}

void ContentTree::create_entries() const {
  for (size_t index = 0; index < manifest_->entries.size(); ++index) {
    const ManifestEntry& entry = manifest_->entries[index];
    if ((entry.size > 0 && entry.size < kMinAllocatedFileSize) || !compare_entry(entry, get_status(index))) continue;
    if (entry.type == EntryType::kFile) open_for_writing(index)->allocate(entry.size);
    if (entry.type == EntryType::kDirectory) create_directory(entry);
    if (entry.type == EntryType::kSymlink) file_system_->create_symlink(entry.link_target, get_path(index));
  }
}

void ContentTree::create_directory(const ManifestEntry& entry) const {
  if (file_system_->create_directory(root_ / entry.path)) file_system_->set_mode(root_ / entry.path, 0700);
}

std::unique_ptr<File> ContentTree::open_for_writing(size_t entry_index) const {
  const Path path = get_path(entry_index);
  try {
    return file_system_->open_file(path, OpenMode::kWritePrivate);
  } catch (const Error&) {
    if (!add_permissions(*file_system_, path, 0600)) throw;
    return file_system_->open_file(path, OpenMode::kWritePrivate);
  }
}

void ContentTree::apply_attributes(const ManifestEntry& entry, const Path& path, const FileStatus& status) const {
  if (entry.type != EntryType::kSymlink) {
    file_system_->remove_acl(path);
    apply_group(entry.group_index, path, status);
    if (status.mode != entry.mode) file_system_->set_mode(path, entry.mode);
  }
  if (!has_modification_time(status, entry.modification_time_ns)) {
    file_system_->set_modification_time(path, entry.modification_time_ns);
  }
}

void ContentTree::apply_root_access(bool is_movable) const {
  if (const auto status = file_system_->get_status(root_)) apply_group(manifest_->root_group_index, root_, *status);
  set_directory_permissions(*file_system_, root_, manifest_->root_mode | (is_movable ? 0200 : 0));
}

void ContentTree::apply_group(GroupIndex group_index, const Path& path, const FileStatus& status) const {
  if (group_index == kNoGroup || status.group_id == manifest_->groups[group_index].id) return;
  if (!file_system_->try_set_group(path, manifest_->groups[group_index].id)) {
    throw_io_error("set the group of", path, EPERM);
  }
}

}  // namespace treecast
