#pragma once

#include "storage/fs/file_system.h"
#include "storage/log/frame_builder.h"

namespace treecast {

struct SpoolCheckpoint {
  LogPosition retained_begin;  ///< The frames below this position are trimmed.
  LogPosition synced_end;      ///< A lower bound on the end of the durable frames.
  Offset release_offset = 0;
  std::optional<Digest> trimmed_checksum;  ///< Of the frames below retained_begin. Unset if the last was damaged.
  /// Segments that begin in this range precede a late join, and stay below retained_begin until they are read.
  Range detached;
  uint64_t first_offset = 0;  ///< The content offset of the latest late join.
  uint64_t first_run_id = 0;  ///< Of the frame at first_offset.
  /// These four are set only at the sender.
  std::vector<TakeOver> take_overs;
  std::vector<RetiredKey> retired_keys;
  std::optional<PublicKey> signing_key;
  Offset dropped_key_end = 0;  ///< See Announcement.
  std::optional<Range> gap;    ///< See get_gap().
  bool is_rebuilt = false;     ///< The record is damaged or lost, and the positions stem from the segments. Not stored.

  /// See StreamReceipt::gap. A record that was rebuilt, or stored before release 0.5.0, does not show whether the
  /// trimmed bytes were read, so they count as lost.
  Range get_gap() const { return gap.value_or(Range{0, retained_begin.content_offset}); }
  /// Call before retained_begin advances, even with an empty range.
  void extend_gap(Range lost);
  bool retains(LogPosition segment) const { return segment >= retained_begin || detached.contains(segment.log_offset); }
  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) {
    visit(retained_begin, synced_end, release_offset, trimmed_checksum, detached, first_offset, take_overs,
          retired_keys, signing_key, first_run_id, dropped_key_end, gap);
  }
};

struct SyncedEndRecord {
  LogPosition position;
  uint64_t first_offset = 0;  ///< A copy of the checkpoint's.

  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) { visit(position, first_offset); }
};

/// "This receiver has durably stored the sender's released frames up to `content_offset`, apart from its gap."
struct ReleaseRecord {
  uint64_t content_offset = 0;
  bool is_end = false;            ///< The sender has concluded the stream at that offset.
  uint64_t fence_generation = 0;  ///< Of the latest take-over that the record accounts for.

  bool operator==(const ReleaseRecord&) const = default;
  void visit_fields(auto& visit) { visit(content_offset, is_end, fence_generation); }
};

/// The files of one transfer's spool, as its writer and the readers in other processes see them.
/// docs/state-format.md has the layout. Functions block and throw Error.
class SpoolFiles {
 public:
  SpoolFiles(FileSystem& file_system, Path directory, TransferId transfer_id)
      : file_system_(file_system), directory_(std::move(directory)), transfer_id_(transfer_id) {}

  FileSystem& get_file_system() const { return file_system_; }
  const Path& get_directory() const { return directory_; }
  TransferId get_transfer_id() const { return transfer_id_; }

  Path get_segment_path(LogPosition begin) const;
  /// The first position of each segment, in log order.
  std::vector<LogPosition> list_segments() const;
  /// The log offset at which the segment's file ends. A missing file is empty.
  Offset find_segment_end(LogPosition begin) const;
  void remove_all() const;

  /// The checkpoint of an empty spool is all zeros.
  SpoolCheckpoint load_checkpoint() const;
  /// Throws the checkpoint's read error, which load_checkpoint() would take for damage.
  void require_readable_records() const;
  /// Durable, as are the directory's entries afterwards.
  void save_checkpoint(const SpoolCheckpoint& checkpoint) const;
  /// Raises the checkpoint's synced_end without a sync, so a power loss may lower it again.
  void save_synced_end(LogPosition synced_end, uint64_t first_offset = 0) const;
  /// Does not sync the directory, as save_checkpoint() does.
  void make_synced_end_durable() const;
  void remove_synced_end() const { file_system_.remove(directory_ / format_file_name("synced")); }

  /// Returns zeros if the record is missing or damaged. Lowers it to the `take_overs` that it does not account for,
  /// because a forced one can abandon released bytes.
  ReleaseRecord load_release(std::span<const TakeOver> take_overs) const;
  /// Durable, together with the synced end, only for the stream's end. A power loss may lower any other record.
  void save_release(const ReleaseRecord& record) const;

  /// Exists while LogExtent::is_catching_up is true.
  Path get_catch_up_path() const { return directory_ / format_file_name("catching-up"); }

  // Marks are files through which readers, which may be other users, inform the receiver.
  void create_mark_directory() const;
  /// Exists once a reader has read the segment that ends at `segment_end`.
  Path get_read_mark_path(Offset segment_end) const;
  void remove_read_marks_above(Offset offset) const;
  Path get_damage_mark_path() const;
  /// Only a regular file counts as a mark.
  bool has_mark(const Path& path) const;
  /// Leaves a directory that a reader has created at `path` in place, if it cannot be removed.
  void remove_mark(const Path& path) const;
  /// Locks a segment for deletion. Returns nullptr if a reader is in it (see SegmentCursor), or if it is unread and
  /// `keeps_unread`.
  std::unique_ptr<File> lock_consumed_segment(LogPosition begin, Offset end, bool keeps_unread) const;

 private:
  SpoolCheckpoint rebuild_checkpoint(const std::optional<SyncedEndRecord>& synced) const;
  void overwrite_record(std::string_view suffix, ByteView bytes) const;
  std::string format_file_name(std::string_view suffix) const;

  FileSystem& file_system_;
  Path directory_;
  TransferId transfer_id_;
};

/// The transfers that have segments in `directory`.
std::vector<SpoolFiles> list_spools(FileSystem& file_system, const Path& directory);

/// The directory of a receiver's spools for the stream `name`.
Path get_spool_directory(const Path& data_directory, const std::string& name);
/// The StreamHistory in a receiver's spool directory.
inline Path get_history_path(const Path& spool_directory) { return spool_directory / "history"; }

}  // namespace treecast
