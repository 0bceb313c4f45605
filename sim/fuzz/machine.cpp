#include "sim/fuzz/machine.h"

#include <utility>

namespace treecast::sim {

Machine::Machine(Node& node, Duration job_latency) : max_job_latency(job_latency), node_(&node) {
  file_system.set_fault_injector(std::bind_front(&Machine::handle_operation, this));
}

bool Machine::handle_operation(FileOperation operation, const Path& path) {
  write_count_ += operation == FileOperation::kWrite;
  const bool is_read = operation == FileOperation::kRead;
  const bool fails = (is_read && has_unreadable_record() && path == unreadable_path_) ||
                     (fault_injector_ && fault_injector_(operation, path));
  has_failed_segment_read_ |= is_read && fails && path.native().find(".segment.") != std::string::npos;
  if (is_read && path.filename() == "links") {
    link_journal_error_count_ = fails ? link_journal_error_count_ + 1 : 0;
    has_failed_link_journal_read_ |= link_journal_error_count_ == 3;
  }
  return fails;
}

void Machine::kill() {
  node_->kill();
  is_enabled_ = false;
}

void Machine::cut_power() {
  kill();
  fault_injector_ = {};
  if (interrupted_image_) file_system = *std::exchange(interrupted_image_, std::nullopt);
  file_system.crash(node_->get_random().draw_bits());
  ++power_cut_count_;
}

void Machine::cut_power_after(uint64_t operation_count) {
  fault_injector_ = [this, operation_count](FileOperation operation, const Path&) mutable {
    if (operation != FileOperation::kRead && operation_count-- == 0) {
      // The job runs on, but its later writes are not in the image, and the paused process never learns of them.
      interrupted_image_.emplace(file_system);
      node_->pause();
    }
    return false;
  };
}

void Machine::start() {
  is_enabled_ = true;
  set_error_probability(FileOperation::kRead, 0);
}

void Machine::set_error_probability(FileOperation operation, double probability, std::string path_infix) {
  has_disk_errors_ = probability > 0;
  fault_injector_ = [this, operation, probability, infix = std::move(path_infix)](FileOperation attempted,
                                                                                  const Path& path) {
    return attempted == operation && probability > 0 && path.native().find(infix) != std::string::npos &&
           node_->get_random().draw_boolean(probability);
  };
}

void Machine::replace_disk(const MemoryFileSystem& image) {
  cut_power();
  file_system = image;
  file_system.set_capacity(kMaxOffset);
  ++data_loss_count_;
}

void Machine::damage_random_file() {
  cut_power();
  ++data_loss_count_;
  const std::vector<Path> paths = file_system.list_files_recursively(kDataDirectory);
  if (paths.empty()) return;
  Random& random = node_->get_random();
  const Path& path = paths[random.draw_integer(0, paths.size() - 1)];
  const uint64_t size = file_system.get_status(path)->size;
  const uint64_t offset = random.draw_integer(0, std::max<uint64_t>(size, 1) - 1);
  std::string action = "corrupted ";
  if (size == 0 || random.draw_boolean(0.2)) {
    action = "removed ";
    file_system.remove(path);
  } else if (random.draw_boolean(0.25)) {
    action = "truncated ";
    file_system.open_file(path, OpenMode::kWrite)->resize(offset);
    file_system.sync_paths({&path, 1});
  } else {
    file_system.corrupt_byte(path, offset);
  }
  file_system.sync_directory(path.parent_path());
  node_->write_log(LogLevel::kWarning, "FAULT " + action + path.string() + ", offset " + std::to_string(offset));
}

void Machine::make_record_unreadable(const Path& directory) {
  std::vector<Path> paths = file_system.list_files_recursively(directory);
  std::erase_if(paths, [&](const Path& path) {
    const auto contains = [&](std::string_view infix) { return path.string().find(infix) != std::string::npos; };
    return file_system.get_status(path)->size == 0 || contains("/versions/") || contains(".segment.");
  });
  if (!paths.empty()) make_file_unreadable(paths[node_->get_random().draw_integer(0, paths.size() - 1)]);
}

void Machine::make_file_unreadable(const Path& path) {
  node_->kill();
  unreadable_path_ = path;
  node_->write_log(LogLevel::kWarning, "FAULT unreadable " + unreadable_path_.string());
}

void Machine::move_to_node(Node& node) {
  node_->kill();
  node_ = &node;
}

bool Machine::prepare_step() {
  if (interrupted_image_) {
    const bool was_enabled = is_enabled_;
    node_->write_log(LogLevel::kWarning, "FAULT power cut inside a storage job");
    cut_power();
    is_enabled_ = was_enabled;
  }
  const TimePoint now = node_->get_virtual_time();
  if ((!node_->is_started() && now > TimePoint{}) || node_->is_paused() || has_disk_errors_ ||
      has_unreadable_record() || storage_hang_count > 0) {
    unhealthy_until = std::max(unhealthy_until, now);
  }
  return is_enabled_ && !node_->is_started();
}

}  // namespace treecast::sim
