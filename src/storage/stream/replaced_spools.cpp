#include "storage/stream/replaced_spools.h"

#include <utility>

namespace treecast {
namespace {

constexpr uint64_t kMaxSpoolCount = 256;

}  // namespace

ReplacedSpools::ReplacedSpools(const SpoolFiles& current, uint64_t capacity)
    : overhead_size_(capacity / kMaxSpoolCount) {
  for (const SpoolFiles& files : list_spools(current.get_file_system(), current.get_directory())) {
    ReplacedSpool spool{files, files.get_transfer_id() == current.get_transfer_id()};
    const SpoolCheckpoint checkpoint = files.load_checkpoint();
    for (const LogPosition begin : files.list_segments()) {
      const Segment segment{begin, files.find_segment_end(begin), begin < checkpoint.retained_begin};
      if (!checkpoint.retains(begin) || (spool.is_current && !segment.is_detached)) continue;
      // No reader crosses a gap, so unread data before one must not hold back the segments after it.
      if (spool.is_current && !spool.segments.empty() && spool.segments.back().end != begin.log_offset) {
        spools_.push_back({files, true, std::exchange(spool.segments, {})});
      }
      spool.segments.push_back(segment);
    }
    spools_.push_back(std::move(spool));
  }
}

uint64_t ReplacedSpools::get_size() const {
  uint64_t size = 0;
  for (const ReplacedSpool& spool : spools_) {
    if (!spool.is_current) size += overhead_size_;
    for (const Segment& segment : spool.segments) size += segment.end - segment.begin.log_offset;
  }
  return size;
}

bool ReplacedSpools::trim_segment(bool keeps_unread) {
  for (auto spool = spools_.begin(); spool != spools_.end(); ++spool) {
    const SpoolFiles& files = spool->files;
    std::list<Segment>& segments = spool->segments;
    if (!segments.empty()) {
      const Segment oldest = segments.front();
      const std::unique_ptr<File> lock = files.lock_consumed_segment(oldest.begin, oldest.end, keeps_unread);
      if (!lock && oldest.end > oldest.begin.log_offset) continue;
      segments.pop_front();
      if (!segments.empty() && !oldest.is_detached) {
        files.save_checkpoint({.retained_begin = segments.front().begin, .synced_end = segments.front().begin});
      }
      if (spool->is_current || !segments.empty()) {
        files.get_file_system().remove(files.get_segment_path(oldest.begin));
        return true;
      }
    }
    if (spool->is_current) continue;
    files.remove_all();
    spools_.erase(spool);
    return true;
  }
  return false;
}

}  // namespace treecast
