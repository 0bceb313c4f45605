#pragma once

#include "storage/fs/file_system.h"
#include "storage/log/frame.h"

namespace treecast {

struct ChunkLocation {
  size_t log_index = 0;
  uint64_t content_offset = 0;

  bool operator==(const ChunkLocation&) const = default;
};

/// Finds chunks by digest in the frame headers that files hold. A hash table of bounded size leads from a chunk to its
/// frame, whose header is then read. When the table is full, it keeps only every second chunk, then every fourth, and
/// so on, and the other chunks are found through their neighbours; journal/chunk-lookup.md has the measurements.
///
/// Several threads may call locate_chunks() at once, but not during another call.
class ChunkLocator {
 public:
  /// A slot takes 8 bytes. The default holds every chunk of 48 GiB, and every 32nd of 1 TB. A power of 2, at least 4.
  explicit ChunkLocator(size_t max_slot_count = 4 * kMiB) : max_slot_count_(max_slot_count) {}

  /// Returns the index of the log whose frame headers are in `header_file`.
  size_t add_log(std::shared_ptr<File> header_file);
  /// Adds the content frame whose header is at `file_offset`. Frames are added log by log, in log order.
  void add_frame(size_t log_index, uint64_t file_offset, const FrameHeader& header);
  /// Returns one element for each chunk of `header`. Blocks. A stored header that is unreadable counts as empty,
  /// as does one at or above `end_file_offset`.
  std::vector<std::optional<ChunkLocation>> locate_chunks(const FrameHeader& header,
                                                          uint64_t end_file_offset = kMaxOffset) const;

  /// The hash table and the list of frames.
  Bytes encode_table() const;
  /// Frees the table. From now on, it is read from `range` of `file`, which holds the result of encode_table() for the
  /// same logs. No frame may be added. locate_chunks() then throws Error if `file` cannot be read, as does this call.
  void use_stored_table(std::shared_ptr<File> file, Range range);

 private:
  /// Chunks are numbered from 1 in the order of their addition.
  struct Slot {
    uint32_t key = 0;
    uint32_t chunk_number = 0;  ///< 0 in an empty slot.
  };
  struct Frame {
    uint64_t file_offset = 0;
    uint32_t log_index = 0;
    uint32_t first_chunk_number = 0;
  };

  struct TableSizes {
    uint64_t slot_count = 0;
    uint64_t frame_count = 0;
    uint64_t sampling_interval = 0;
  };
  /// The file holds the sizes, the slots and the frames, each as in memory.
  struct StoredTable {
    std::shared_ptr<File> file;
    uint64_t slots_offset = 0;
    TableSizes sizes;
  };

  TableSizes get_sizes() const {
    return stored_ ? stored_->sizes : TableSizes{slots_.size(), frames_.size(), sampling_interval_};
  }
  Slot get_slot(size_t index) const;
  Frame get_frame(size_t index) const;
  /// The slot that holds `key`, or else the empty one that would.
  size_t find_slot_index(uint32_t key) const;
  size_t find_frame_index(uint32_t chunk_number) const;
  /// Doubles the slot count or, at its limit, the sampling interval.
  void rebuild_table();
  std::optional<FrameHeader> read_header(const Frame& frame) const;

  size_t max_slot_count_;
  std::vector<std::shared_ptr<File>> header_files_;
  std::optional<StoredTable> stored_;
  std::vector<Frame> frames_;
  std::vector<Slot> slots_ = std::vector<Slot>(4);
  size_t used_slot_count_ = 0;
  uint32_t chunk_count_ = 0;
  uint32_t sampling_interval_ = 1;
  uint32_t earlier_logs_chunk_count_ = 0;  ///< Of the logs before that of the latest frame.
  bool is_interval_indexed_ = false;       ///< An earlier log has a slot for a chunk of the current sampling interval.
};

}  // namespace treecast
