#include "storage/stream/replaced_spools.h"

#include <utility>

#include "storage/stream/stream_history.h"

namespace treecast {
namespace {

constexpr uint64_t kMaxSpoolCount = 256;

}  // namespace

ReplacedSpools::ReplacedSpools(Spool& current_spool, uint64_t capacity)
    : current_(current_spool), overhead_size_(capacity / kMaxSpoolCount) {
  const SpoolFiles& current = current_.get_files();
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
    if (spool->segments.empty()) {
      if (spool->is_current) continue;
      remove_replaced_spool(files, {files.load_checkpoint().retained_begin.content_offset, kMaxOffset});
      spools_.erase(spool);
      return true;
    }
    const Segment oldest = spool->segments.front();
    // The operator may have deleted the file.
    const bool has_data = files.find_segment_end(oldest.begin) > oldest.begin.log_offset;
    const auto lock = has_data ? files.lock_consumed_segment(oldest.begin, oldest.end, keeps_unread) : nullptr;
    if (has_data && !lock) continue;
    if (remove_first_segment(*spool)) spools_.erase(spool);
    return true;
  }
  return false;
}

bool ReplacedSpools::remove_first_segment(ReplacedSpool& spool) {
  const SpoolFiles& files = spool.files;
  const Segment segment = spool.segments.front();
  spool.segments.pop_front();
  const bool is_last = !spool.is_current && spool.segments.empty();
  SpoolCheckpoint checkpoint = spool.is_current ? current_.get_checkpoint() : files.load_checkpoint();
  const bool is_read = segment.end == segment.begin.log_offset || files.has_mark(files.get_read_mark_path(segment.end));
  // The gap already has the bytes that follow a detached segment.
  Range lost = is_read ? Range{} : Range::from_value(segment.begin.content_offset);
  if (!segment.is_detached) {
    const LogPosition next = is_last ? checkpoint.synced_end : spool.segments.front().begin;
    const bool has_lost_file = segment.begin != checkpoint.retained_begin || segment.end < next.log_offset;
    lost = is_read && !has_lost_file ? Range{} : Range{checkpoint.retained_begin.content_offset, next.content_offset};
    checkpoint.extend_gap(lost);
    checkpoint = {.retained_begin = next, .synced_end = std::max(checkpoint.synced_end, next), .gap = checkpoint.gap};
  } else if (is_last) {
    lost = {is_read ? checkpoint.retained_begin.content_offset : lost.begin, kMaxOffset};
  }
  if (is_last) {
    remove_replaced_spool(files, lost);
    return true;
  }
  checkpoint.extend_gap(lost);
  if (spool.is_current) current_.extend_gap(lost);
  if (!segment.is_detached || !is_read) files.save_checkpoint(checkpoint);
  files.get_file_system().remove(files.get_segment_path(segment.begin));
  return false;
}

}  // namespace treecast
