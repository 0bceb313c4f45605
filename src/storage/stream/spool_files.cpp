#include "storage/stream/spool_files.h"

#include <fmt/format.h>

#include <cinttypes>
#include <cstdio>

#include "storage/fs/file_operations.h"
#include "storage/stream/unreadable_segments.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr std::string_view kMarkDirectoryName = "marks";

struct SegmentName {
  TransferId transfer_id = 0;
  LogPosition begin;
};

/// Sorted by transfer id and log offset.
std::vector<SegmentName> list_segment_names(FileSystem& file_system, const Path& directory) {
  std::vector<SegmentName> segments;
  for (const std::string& name : file_system.list_directory(directory)) {
    SegmentName segment;
    const int field_count = std::sscanf(name.c_str(), "%16" SCNx64 ".segment.%16" SCNx64 ".%16" SCNx64,
                                        &segment.transfer_id, &segment.begin.log_offset, &segment.begin.content_offset);
    if (field_count == 3) segments.push_back(segment);
  }
  return segments;
}

}  // namespace

void SpoolCheckpoint::extend_gap(Range lost) {
  gap = get_gap();
  if (!lost.empty()) gap = gap->empty() ? lost : Range{std::min(gap->begin, lost.begin), std::max(gap->end, lost.end)};
}

Path SpoolFiles::get_segment_path(LogPosition begin) const {
  return directory_ / format_file_name(fmt::format("segment.{:016x}.{:016x}", begin.log_offset, begin.content_offset));
}

std::vector<LogPosition> SpoolFiles::list_segments() const {
  std::vector<LogPosition> segments;
  for (const SegmentName& segment : list_segment_names(file_system_, directory_)) {
    if (segment.transfer_id == transfer_id_) segments.push_back(segment.begin);
  }
  return segments;
}

Offset SpoolFiles::find_segment_end(LogPosition begin) const {
  return begin.log_offset + file_system_.get_status(get_segment_path(begin)).value_or(FileStatus{}).size;
}

void SpoolFiles::remove_all() const {
  const std::string prefix = format_file_name("");
  for (const Path& directory : {directory_ / kMarkDirectoryName, directory_}) {
    for (const std::string& name : file_system_.list_directory(directory)) {
      if (name.starts_with(prefix)) remove_mark(directory / name);
    }
  }
}

SpoolCheckpoint SpoolFiles::load_checkpoint() const {
  const auto stored =
      load_record_if_readable<SpoolCheckpoint>(file_system_, directory_ / format_file_name("checkpoint"));
  const auto synced = load_record_if_readable<SyncedEndRecord>(file_system_, directory_ / format_file_name("synced"));
  SpoolCheckpoint checkpoint = stored ? *stored : rebuild_checkpoint(synced);
  if (synced) checkpoint.synced_end = std::max(checkpoint.synced_end, synced->position);
  return checkpoint;
}

// The spool continues its last run of adjacent segments. Those before a gap precede a late join.
SpoolCheckpoint SpoolFiles::rebuild_checkpoint(const std::optional<SyncedEndRecord>& synced) const {
  SpoolCheckpoint checkpoint;
  const std::vector<LogPosition> segments = list_segments();
  // A new spool has its first, empty segment before its checkpoint.
  if (segments.empty() ||
      (segments.back().content_offset == 0 && find_segment_end(segments.back()) == segments.back().log_offset)) {
    return checkpoint;
  }
  checkpoint.is_rebuilt = true;
  checkpoint.retained_begin = segments.front();
  checkpoint.synced_end = synced ? std::max(synced->position, segments.front()) : segments.back();
  checkpoint.first_offset = synced ? synced->first_offset : 0;
  for (size_t index = 1; index < segments.size() && segments[index] <= checkpoint.synced_end; ++index) {
    if (find_segment_end(segments[index - 1]) == segments[index].log_offset) continue;
    checkpoint.retained_begin = segments[index];
    checkpoint.detached = {segments.front().log_offset, segments[index].log_offset};
    checkpoint.first_offset = segments[index].content_offset;
  }
  return checkpoint;
}

void SpoolFiles::save_checkpoint(const SpoolCheckpoint& checkpoint) const {
  save_record(file_system_, directory_ / format_file_name("checkpoint"), checkpoint);
}

void SpoolFiles::require_readable_records() const {
  read_file(file_system_, directory_ / format_file_name("checkpoint"));
}

void SpoolFiles::save_synced_end(LogPosition synced_end, uint64_t first_offset) const {
  overwrite_record("synced", encode_record(SyncedEndRecord{synced_end, first_offset}));
}

ReleaseRecord SpoolFiles::load_release(std::span<const TakeOver> take_overs) const {
  ReleaseRecord record = load_record_if_readable<ReleaseRecord>(file_system_, directory_ / format_file_name("released"))
                             .value_or(ReleaseRecord{});
  for (const TakeOver& take_over : take_overs) {
    if (take_over.generation <= record.fence_generation) continue;
    record = {std::min(record.content_offset, take_over.content_offset), false, take_over.generation};
  }
  return record;
}

void SpoolFiles::save_release(const ReleaseRecord& record) const {
  if (!record.is_end) return overwrite_record("released", encode_record(record));
  make_synced_end_durable();
  save_record(file_system_, directory_ / format_file_name("released"), record);
}

void SpoolFiles::overwrite_record(std::string_view suffix, ByteView bytes) const {
  const Path path = directory_ / format_file_name(suffix);
  try {
    file_system_.open_file(path, OpenMode::kWrite)->write(0, bytes);
  } catch (const IoError& error) {
    if (error.error_number != EIO) throw;
    replace_file(file_system_, path, bytes);  // The kernel must read a block to change a part of it.
  }
}

void SpoolFiles::make_synced_end_durable() const {
  file_system_.open_file(directory_ / format_file_name("synced"), OpenMode::kWrite)->sync();
}

void SpoolFiles::create_mark_directory() const {
  create_directories(file_system_, directory_ / kMarkDirectoryName);
  file_system_.set_mode(directory_ / kMarkDirectoryName, 01777);
}

Path SpoolFiles::get_read_mark_path(Offset segment_end) const {
  return directory_ / kMarkDirectoryName / format_file_name(fmt::format("read.{:016x}", segment_end));
}

void SpoolFiles::remove_read_marks_above(Offset offset) const {
  const Path directory = directory_ / kMarkDirectoryName;
  for (const std::string& name : file_system_.list_directory(directory)) {
    if (name.starts_with(format_file_name("read.")) && directory / name > get_read_mark_path(offset)) {
      remove_mark(directory / name);
      file_system_.sync_directory(directory);
    }
  }
}

Path SpoolFiles::get_damage_mark_path() const { return directory_ / kMarkDirectoryName / format_file_name("damaged"); }

bool SpoolFiles::has_mark(const Path& path) const {
  const std::optional<FileStatus> status = file_system_.get_status(path);
  return status && status->type == FileType::kRegular;
}

void SpoolFiles::remove_mark(const Path& path) const {
  try {
    file_system_.remove(path);
  } catch (const Error&) {
    if (has_mark(path)) throw;
  }
}

std::unique_ptr<File> SpoolFiles::lock_consumed_segment(LogPosition begin, Offset end, bool keeps_unread) const {
  if (keeps_unread && !has_mark(get_read_mark_path(end))) return nullptr;
  // First, because a reader locks the copy before it unlocks the original.
  if (has_reader_in_original(*this, begin)) return nullptr;
  std::unique_ptr<File> file = file_system_.open_file(get_segment_path(begin), OpenMode::kWrite);
  return file->try_lock(LockMode::kExclusive) ? std::move(file) : nullptr;
}

std::string SpoolFiles::format_file_name(std::string_view suffix) const {
  return fmt::format("{:016x}.{}", transfer_id_, suffix);
}

std::vector<SpoolFiles> list_spools(FileSystem& file_system, const Path& directory) {
  std::vector<SpoolFiles> spools;
  for (const SegmentName& segment : list_segment_names(file_system, directory)) {
    if (spools.empty() || spools.back().get_transfer_id() != segment.transfer_id) {
      spools.emplace_back(file_system, directory, segment.transfer_id);
    }
  }
  return spools;
}

Path get_spool_directory(const Path& data_directory, const std::string& name) {
  return data_directory / "streams" / name;
}

}  // namespace treecast
