#include "storage/stream/start_position.h"

#include <fmt/format.h>

#include "storage/stream/segment_cursor.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// For kLatest, returns the stream that began last, although its transfer record is unreadable. A reader that waited
/// for the record would take the stored bytes for new ones.
std::optional<TransferIdentity> find_unrecorded_transfer(FileSystem& file_system, const Path& spool_directory,
                                                         const StreamHistory& history,
                                                         const SpoolReadOptions& options) {
  if (options.start != SpoolStart::kLatest || history.entries.empty()) return std::nullopt;
  const StreamHistory::Entry& entry = history.entries.back();
  if (entry.is_lost) {
    throw Error(fmt::format("the transfer record and the history of stream {:?} are unreadable; pass --transfer",
                            spool_directory.filename().string()));
  }
  if (SpoolFiles(file_system, spool_directory, entry.transfer_id).list_segments().empty()) return std::nullopt;
  return TransferIdentity{.id = entry.transfer_id, .base = entry.base};
}

}  // namespace

std::optional<TransferId> select_transfer(FileSystem& file_system, const Path& spool_directory,
                                          const StreamHistory& history, const TransferIdentity* current,
                                          const SpoolReadOptions& options) {
  const std::string name = spool_directory.filename().string();
  if (options.transfer_id) {
    const auto entry = std::ranges::find(history.entries, *options.transfer_id, &StreamHistory::Entry::transfer_id);
    if (options.base.empty() || (entry != history.entries.end() && entry->base == options.base))
      return options.transfer_id;
    throw UsageError(fmt::format("transfer {:016x} of stream {:?} was not started with --base {}", *options.transfer_id,
                                 name, options.base));
  }
  const std::optional<TransferIdentity> latest =
      current ? *current : find_unrecorded_transfer(file_system, spool_directory, history, options);
  if (!latest) return std::nullopt;

  const std::vector<SpoolFiles> spools = list_spools(file_system, spool_directory);
  TransferIdentity selected = *latest;
  const auto is_selected = [&](const SpoolFiles& files) { return files.get_transfer_id() == selected.id; };
  if (!options.base.empty() && options.base != latest->base) {
    const std::optional<TransferId> replaced_id = history.find_latest_transfer(options.base);
    for (const SpoolFiles& files : spools) {
      const StreamHistory::Entry* entry = history.find_entry(files.get_transfer_id());
      if (replaced_id || !entry || !entry->is_lost || entry->transfer_id == latest->id) continue;
      throw Error(
          fmt::format("the history of stream {:?} was damaged, so the base of the replaced transfer {:016x} is "
                      "unknown; select that one with --transfer instead of --base, or retry once the stream "
                      "with the base {} has begun",
                      name, entry->transfer_id, options.base));
    }
    if (!replaced_id) return std::nullopt;
    selected = {.id = *replaced_id, .base = options.base};
    if (std::ranges::none_of(spools, is_selected)) {
      throw Error(fmt::format("stream {:?} with the base {} was replaced and deleted", name, options.base));
    }
  }
  const NameReuse reuse = history.find_name_reuse(selected);
  const bool is_ambiguous = options.base.empty()
                                ? reuse != NameReuse::kNone || !std::ranges::all_of(spools, is_selected)
                                : reuse == NameReuse::kSameBase;
  if (is_ambiguous && options.start == SpoolStart::kOffset && options.offset > 0) {
    throw UsageError(
        fmt::format("offset {} may refer to another stream that had the name {:?}; if it refers to this one, "
                    "add --transfer {:016x}",
                    options.offset, name, selected.id));
  }
  return selected.id;
}

uint64_t find_earliest_offset(const SpoolFiles& files, uint64_t min_offset) {
  const SpoolCheckpoint checkpoint = files.load_checkpoint();
  for (const LogPosition segment : files.list_segments()) {
    if (!checkpoint.detached.contains(segment.log_offset) || segment.content_offset < min_offset) continue;
    const Offset end = files.find_segment_end(segment);
    if (end > segment.log_offset && !files.has_mark(files.get_read_mark_path(end))) return segment.content_offset;
  }
  return checkpoint.retained_begin.content_offset;
}

uint64_t find_released_offset(const SpoolFiles& files) {
  const SpoolCheckpoint checkpoint = files.load_checkpoint();
  LogPosition segment = checkpoint.retained_begin;
  for (const LogPosition other : files.list_segments()) {
    if (other.log_offset <= checkpoint.release_offset) segment = std::max(segment, other);
  }
  std::optional<SegmentCursor> cursor = SegmentCursor::open(files, segment, segment);
  const std::optional<FrameHeader> header = cursor ? cursor->advance_to(checkpoint.release_offset) : std::nullopt;
  if (!header) return segment.content_offset;
  return header->get_log_end() <= checkpoint.release_offset ? header->get_content_end() : header->content_offset;
}

uint64_t find_latest_offset(const SpoolFiles& files) {
  const SpoolCheckpoint checkpoint = files.load_checkpoint();
  const std::optional<FrameHeader> header = find_last_header(files, checkpoint.retained_begin);
  return std::max(checkpoint.synced_end.content_offset, header ? header->get_content_end() : 0);
}

}  // namespace treecast
