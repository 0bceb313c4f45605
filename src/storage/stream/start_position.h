#pragma once

// Where a stream's reader starts. The functions block and throw Error.

#include <functional>

#include "storage/stream/spool_files.h"
#include "storage/stream/stream_history.h"

namespace treecast {

/// Has the values of StreamStart.
enum class SpoolStart : uint8_t { kOffset, kEarliest, kLatest };

/// See StreamReaderOptions.
struct SpoolReadOptions {
  uint64_t offset = 0;  ///< The content offset of the first byte.
  std::optional<TransferId> transfer_id;
  bool marks_skipped_as_read = false;
  SpoolStart start = SpoolStart::kOffset;
  std::string base;
  uint64_t consumer_term = 0;  ///< Of the latest take-over that `offset` accounts for.
  std::function<bool(bool is_last)> wait_until_consumed;
};

/// Returns nullopt if the stream has not begun. `current` is null if the receiver has no readable record of one.
/// Throws UsageError if options.offset may refer to another transfer.
std::optional<TransferId> select_transfer(FileSystem& file_system, const Path& spool_directory,
                                          const StreamHistory& history, const TransferIdentity* current,
                                          const SpoolReadOptions& options);

/// Returns the content offset of the first unread detached segment from `min_offset` on, or else the trim point.
uint64_t find_earliest_offset(const SpoolFiles& files, uint64_t min_offset);
/// Includes the frames that are not synced, because readers see them.
uint64_t find_latest_offset(const SpoolFiles& files);
/// The content offset of the stored release point.
uint64_t find_released_offset(const SpoolFiles& files);

}  // namespace treecast
