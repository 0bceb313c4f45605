#include "storage/stream/replaced_spools.h"

#include <utility>

#include "storage/stream/stream_history.h"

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
  const auto history = StreamHistory::load(current.get_file_system(), get_history_path(current.get_directory()));
  const auto find_entry = [&](const ReplacedSpool& spool) {
    return std::ranges::find(history.entries, spool.files.get_transfer_id(), &StreamHistory::Entry::transfer_id);
  };
  spools_.sort([&](const auto& left, const auto& right) { return find_entry(left) < find_entry(right); });
}

uint64_t ReplacedSpools::get_data_size() const {
  uint64_t size = 0;
  for (const ReplacedSpool& spool : spools_) {
    for (const Segment& segment : spool.segments) size += segment.end - segment.begin.log_offset;
  }
  return size;
}

uint64_t ReplacedSpools::get_size() const {
  return get_data_size() + overhead_size_ * std::ranges::count(spools_, false, &ReplacedSpool::is_current);
}

bool ReplacedSpools::trim_segment(bool keeps_unread) {
  return trim_oldest_segment(true) || (!keeps_unread && trim_oldest_segment(false));
}

bool ReplacedSpools::trim_oldest_segment(bool keeps_unread) {
  for (auto spool = spools_.begin(); spool != spools_.end(); ++spool) {
    const SpoolFiles& files = spool->files;
    std::list<Segment>& segments = spool->segments;
    if (!segments.empty()) {
      const Segment oldest = segments.front();
      // The operator may have deleted the file.
      const bool has_data = files.find_segment_end(oldest.begin) > oldest.begin.log_offset;
      const auto lock = has_data ? files.lock_consumed_segment(oldest.begin, oldest.end, keeps_unread) : nullptr;
      if (has_data && !lock) continue;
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
