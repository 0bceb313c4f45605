#include "storage/stream/ahead_frames.h"

#include <fmt/format.h>

#include <utility>

#include "storage/log/trailer.h"

namespace treecast {
namespace {

constexpr std::string_view kFileNamePrefix = "ahead.";

}  // namespace

void AheadFrames::clear() {
  open_file_.reset();
  open_run_ = nullptr;
  const std::lock_guard lock(mutex_);
  runs_.clear();
  const Path& directory = spool_.get_files().get_directory();
  for (const std::string& name : file_system_.list_directory(directory)) {
    if (name.starts_with(kFileNamePrefix)) file_system_.remove(directory / name);
  }
}

void AheadFrames::write(const FrameHeader& first, const FrameHeader& last, std::span<const ByteView> pieces) {
  const auto next = runs_.lower_bound(first.log_offset);
  const Run* previous = next == runs_.begin() ? nullptr : &std::prev(next)->second;
  const bool is_continuation = previous && previous->last_header.get_log_end() == first.log_offset &&
                               compute_chained_checksum(previous->last_header) == first.previous_checksum;
  const bool starts_segment =
      is_continuation && spool_.is_segment_boundary(previous->last_header.log_offset, first.log_offset);
  Run run = is_continuation && !starts_segment ? *previous : Run{get_begin_position(first), {}, starts_segment};
  run.last_header = last;
  if (!open_run_ || open_run_->begin != run.begin) {
    close_file();
    open_file_ = file_system_.open_file(get_path(run), OpenMode::kWrite);
  }
  write_uncached(*open_file_, first.log_offset - run.begin.log_offset, pieces);
  const std::lock_guard lock(mutex_);
  open_run_ = &(runs_[run.begin.log_offset] = run);
}

// Only the descriptor that wrote is sure to report a failed write-back. Other runs are verified when they are copied.
void AheadFrames::close_file() {
  const Run* const run = std::exchange(open_run_, nullptr);
  if (run && run->starts_segment) open_file_->sync();
  open_file_.reset();
}

RangeSet AheadFrames::read(Offset offset, MutableByteView output) const {
  const Range requested{offset, offset + output.size()};
  RangeSet missing{requested};
  const std::lock_guard lock(mutex_);
  auto entry = runs_.upper_bound(offset);
  if (entry != runs_.begin()) --entry;
  for (; entry != runs_.end() && entry->first < requested.end; ++entry) {
    const auto& [begin, run] = *entry;
    const Range part = requested.intersect({begin, run.last_header.get_log_end()});
    if (part.empty()) continue;
    const size_t size = file_system_.open_file(get_path(run), OpenMode::kRead)
                            ->read(part.begin - begin, output.subspan(part.begin - offset, part.size()));
    missing.erase({part.begin, part.begin + size});
  }
  return missing;
}

std::optional<FrameHeader> AheadFrames::move_segment_to_spool() {
  const auto entry = runs_.find(spool_.get_end());
  if (entry == runs_.end() || !entry->second.starts_segment || !spool_.needs_segment(entry->second.begin))
    return std::nullopt;
  const Run& run = entry->second;
  if (open_run_ == &run) close_file();
  const std::lock_guard lock(mutex_);
  spool_.adopt_segment(get_path(run), run.begin, run.last_header.get_log_end());
  return std::move(runs_.extract(entry).mapped().last_header);
}

void AheadFrames::erase_below(Offset offset) {
  while (!runs_.empty() && runs_.begin()->second.last_header.get_log_end() <= offset) {
    const Run& run = runs_.begin()->second;
    if (open_run_ == &run) close_file();
    const std::lock_guard lock(mutex_);
    file_system_.remove(get_path(run));
    runs_.erase(runs_.begin());
  }
}

Path AheadFrames::get_path(const Run& run) const {
  const SpoolFiles& files = spool_.get_files();
  return files.get_directory() /
         fmt::format("{}{:016x}.{:016x}", kFileNamePrefix, files.get_transfer_id(), run.begin.log_offset);
}

}  // namespace treecast
