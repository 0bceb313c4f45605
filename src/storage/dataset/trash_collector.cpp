#include "storage/dataset/trash_collector.h"

#include "storage/fs/io_error.h"

namespace treecast {
namespace {

constexpr size_t kMaxBatchSize = 512;

/// Returns the last elements of `paths` in reverse order.
std::vector<Path> take_batch(std::vector<std::string>& paths) {
  const size_t count = std::min(paths.size(), kMaxBatchSize);
  std::vector<Path> batch(paths.rbegin(), paths.rbegin() + count);
  paths.resize(paths.size() - count);
  return batch;
}

}  // namespace

bool TrashCollector::delete_batch() {
  const std::lock_guard lock(mutex_);
  if (!pass_) {
    error_.reset();
    try_action([&] { start_pass(); });
  }
  if (!pass_) return false;
  if (!pass_->unvisited_paths.empty()) {
    visit_paths();
  } else if (!pass_->hard_linked_files.empty()) {
    try_action([&] { delete_hard_linked_files(); });
  } else {
    delete_directories();
  }
  return pass_ || !error_;
}

std::optional<std::string> TrashCollector::get_error() {
  const std::lock_guard lock(mutex_);
  return error_;
}

void TrashCollector::try_action(const std::function<void()>& action) try { action(); } catch (const Error& error) {
  // Another collector of this dataset may have deleted the entry.
  if (const auto* io_error = dynamic_cast<const IoError*>(&error); io_error && io_error->error_number == ENOENT) return;
  const std::lock_guard lock(error_mutex_);
  if (!error_) error_ = error.what();
}

void TrashCollector::start_pass() {
  std::vector<std::string> paths = file_system_.list_directory(layout_.get_trash_directory());
  if (paths.empty()) return;
  for (std::string& path : paths) path = layout_.get_trash_directory() / path;
  // Otherwise a power loss could bring a version back with some of its files deleted.
  file_system_.sync_paths(std::array{layout_.get_versions_directory(), layout_.get_root()});
  pass_.emplace(Pass{{file_system_, layout_.get_link_journal_path()}, std::move(paths)});
}

void TrashCollector::visit_paths() {
  std::vector<uint64_t> deleted_inodes;
  for (const Path& path : take_batch(pass_->unvisited_paths)) {
    try_action([&] { visit_path(path, deleted_inodes); });
  }
  try {
    pass_->journal.forget_inodes(deleted_inodes);
  } catch (const IoError&) {
    // The disk may still be full. An obsolete interval only takes space.
  }
}

void TrashCollector::visit_path(const Path& path, std::vector<uint64_t>& deleted_inodes) {
  const std::optional<FileStatus> status = file_system_.get_status(path);
  if (!status) return;
  if (status->type == FileType::kDirectory) {
    pass_->directories.push_back(path);
    // Another user's directory may still be empty, or contain directories of the receiver's user.
    try_action([&] { file_system_.set_mode(path, 0700); });
    for (const std::string& name : file_system_.list_directory(path)) pass_->unvisited_paths.push_back(path / name);
  } else if (status->link_count > 1) {
    pass_->hard_linked_files.push_back(path);
  } else {
    file_system_.remove(path);
    deleted_inodes.push_back(status->inode);
  }
}

void TrashCollector::delete_hard_linked_files() {
  const std::vector<Path> paths = take_batch(pass_->hard_linked_files);
  pass_->journal.change_links(paths, [&](size_t index) { try_action([&] { file_system_.remove(paths[index]); }); });
}

void TrashCollector::delete_directories() {
  for (const Path& path : take_batch(pass_->directories)) try_action([&] { file_system_.remove(path); });
  if (pass_->directories.empty()) pass_.reset();
}

}  // namespace treecast
