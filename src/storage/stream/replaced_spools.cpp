#include "storage/stream/replaced_spools.h"

namespace treecast {
namespace {

constexpr uint64_t kMaxSpoolCount = 256;

}  // namespace

ReplacedSpools::ReplacedSpools(const SpoolFiles& current, uint64_t capacity)
    : overhead_size_(capacity / kMaxSpoolCount) {
  for (const SpoolFiles& files : list_spools(current.get_file_system(), current.get_directory())) {
    if (files.get_transfer_id() == current.get_transfer_id()) continue;
    ReplacedSpool& spool = spools_.emplace_back(ReplacedSpool{files});
    const LogPosition retained_begin = files.load_checkpoint().retained_begin;
    for (const LogPosition segment : files.list_segments()) {
      const auto status = files.get_file_system().get_status(files.get_segment_path(segment));
      if (segment < retained_begin || !status || status->size == 0) continue;
      spool.segments.push_back(segment);
      spool.end = segment.log_offset + status->size;
    }
  }
}

uint64_t ReplacedSpools::get_size() const {
  uint64_t size = 0;
  for (const ReplacedSpool& spool : spools_) {
    size += overhead_size_ + (spool.segments.empty() ? 0 : spool.end - spool.segments.front().log_offset);
  }
  return size;
}

bool ReplacedSpools::trim_read_segment() {
  for (auto spool = spools_.begin(); spool != spools_.end(); ++spool) {
    const SpoolFiles& files = spool->files;
    const bool is_last = spool->segments.size() <= 1;
    const LogPosition next = is_last ? LogPosition{spool->end} : *std::next(spool->segments.begin());
    std::unique_ptr<File> lock;
    if (!spool->segments.empty()) {
      lock = files.lock_consumed_segment(spool->segments.front(), next.log_offset);
      if (!lock) continue;
    }
    if (is_last) {
      files.remove_all();
      spools_.erase(spool);
    } else {
      files.save_checkpoint({.retained_begin = next, .synced_end = next});
      files.get_file_system().remove(files.get_segment_path(spool->segments.front()));
      spool->segments.pop_front();
    }
    return true;
  }
  return false;
}

}  // namespace treecast
