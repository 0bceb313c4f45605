#include "storage/stream/stream_receipt.h"

#include "storage/fs/file_operations.h"
#include "storage/stream/stream_history.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// Returns the content offset of the last intact segment boundary, if a file is missing or short below `end`.
std::optional<uint64_t> find_lost_segment(const SpoolFiles& files, const SpoolCheckpoint& checkpoint, uint64_t end) {
  uint64_t intact_offset = checkpoint.retained_begin.content_offset;
  Offset stored_end = checkpoint.retained_begin.log_offset;
  for (const LogPosition segment : files.list_segments()) {
    if (segment < checkpoint.retained_begin) continue;
    if (segment.log_offset != stored_end || intact_offset >= end) break;
    intact_offset = segment.content_offset;
    stored_end = files.find_segment_end(segment);
  }
  const bool is_intact = intact_offset >= end || stored_end >= checkpoint.synced_end.log_offset;
  return is_intact ? std::nullopt : std::optional(intact_offset);
}

}  // namespace

// The receiver records a gap before it releases the bytes after it, and a receipt before it deletes the spool. The
// records are therefore loaded in the opposite order.
StreamReceipt load_stream_receipt(const SpoolFiles& files, std::optional<uint64_t> checked_offset) {
  const auto load_entry = [&] {
    const auto history = StreamHistory::load(files.get_file_system(), get_history_path(files.get_directory()));
    const StreamHistory::Entry* entry = history.find_entry(files.get_transfer_id());
    return entry ? *entry : StreamHistory::Entry{};
  };
  while (true) {
    const ReleaseRecord release = files.load_release(load_entry().take_overs);
    const SpoolCheckpoint checkpoint = files.load_checkpoint();
    StreamReceipt receipt{std::min(release.content_offset, checkpoint.synced_end.content_offset),
                          release.is_end && release.content_offset <= checkpoint.synced_end.content_offset,
                          checkpoint.get_gap()};
    if (checked_offset && receipt.covers(*checked_offset)) {
      if (const std::optional<uint64_t> offset = find_lost_segment(files, checkpoint, *checked_offset)) {
        if (files.load_checkpoint().retained_begin != checkpoint.retained_begin) continue;  // It was trimmed.
        receipt = {.released_offset = *offset, .gap = receipt.gap, .has_lost_segment = true};
      }
    }
    return load_entry().receipt.value_or(receipt);
  }
}

void remove_replaced_spool(const SpoolFiles& files, Range lost) {
  try {
    StreamReceipt receipt = load_stream_receipt(files, std::nullopt);
    SpoolCheckpoint checkpoint{.gap = receipt.gap};
    checkpoint.extend_gap(lost.intersect({0, receipt.released_offset}));
    receipt.gap = checkpoint.get_gap();
    const Path path = get_history_path(files.get_directory());
    StreamHistory history = StreamHistory::load(files.get_file_system(), path);
    const auto entry = std::ranges::find(history.entries, files.get_transfer_id(), &StreamHistory::Entry::transfer_id);
    if (entry != history.entries.end() && !entry->receipt && receipt.released_offset > 0) {
      entry->receipt = receipt;
      save_record(files.get_file_system(), path, history);
    }
  } catch (const Error&) {
    // On a full disk, the deletion must proceed. Without a receipt, the stream's gate stays closed.
  }
  files.remove_all();
}

}  // namespace treecast
