#pragma once

#include <list>

#include "storage/replica/chunk_reuser.h"

namespace treecast {

/// A position from which frames are verified and written in log order.
struct Cursor {
  Cursor(PipelineContext& context, Offset begin, const SeedVerifier& seed_verifier, const LazyChunkBase& base,
         const JobScope::Observer& observer, const FrameVerifier::FailureHandler& failure_handler)
      : verifier(context, begin, observer, failure_handler), reuser(context, seed_verifier, base, observer) {}

  bool has_pending_jobs() const;

  FrameVerifier verifier;
  ChunkReuser reuser;
  bool is_active = true;          ///< An inactive cursor starts no job, and is removed after its last one.
  bool is_write_refused = false;  ///< The spool had no room for the cursor's next frame.
  size_t write_job_count = 0;
  Offset submitted_end = 0;  ///< The end of the latest write job's frames.
};

/// Keeps a cursor at each of these offsets, of which several usually coincide:
///
///   | verified | stored, not re-verified |   missing   | stored, not re-verified |  missing  | live frames |  missing
///              ^ 1                       ^ 2           ^ 3                                                 ^ 4
///
/// Only the first is known to be a frame boundary. A cursor at a false one verifies nothing and discards nothing.
class CursorList {
 public:
  CursorList(PipelineContext& context, const SeedVerifier& seed_verifier, JobScope::Observer observer,
             FrameVerifier::FailureHandler failure_handler);

  /// See Replica::set_live_cursor(). Takes effect with the next place_cursors().
  void set_live_begin(std::optional<Offset> frame_begin);
  /// See ReplicaStatus::live_range.
  std::optional<Range> get_live_range() const;
  /// Adds, limits and removes cursors. Call it after each change of the window's stored or verified bytes.
  /// Returns true if it dropped bytes.
  bool place_cursors();
  /// In log order.
  std::list<Cursor>& get_cursors() { return cursors_; }

 private:
  void check_boundaries();
  void update_limits();
  /// The last cursor that begins at or below `offset`, or nullptr.
  Cursor* find_cursor(Offset offset);
  std::vector<Offset> list_required_offsets() const;
  /// True if `cursor` gets to `offset` without waiting for the network or for much of the disk.
  bool will_reach(const Cursor& cursor, Offset offset) const;
  bool is_required(const Cursor& cursor, const std::vector<Offset>& offsets) const;
  void remove_inactive_cursors();
  void add_cursor(Offset begin);
  void drop_abandoned_bytes();

  PipelineContext& context_;
  const SeedVerifier& seed_verifier_;
  LazyChunkBase base_;
  JobScope::Observer observer_;
  FrameVerifier::FailureHandler failure_handler_;
  std::optional<Offset> live_begin_;
  RangeSet abandoned_;  ///< Left by the live cursor; its unstored bytes are dropped once no job uses them.
  std::list<Cursor> cursors_;
};

}  // namespace treecast
