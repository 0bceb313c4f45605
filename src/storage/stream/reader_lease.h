#pragma once

#include "base/time.h"
#include "storage/stream/spool_files.h"

namespace treecast {

/// A lease expires this long after its last renewal. See journal/stream-spool.md.
constexpr Duration kReaderLeaseTimeout = 5s;

/// Keeps the receiver from trimming a reader's segment, and thus all later ones, although another reader has read
/// them. A lock would not do, because a stopped process keeps it.
class ReaderLease {
 public:
  /// `reader_id` is unique among the stream's readers.
  ReaderLease(FileSystem& file_system, uint64_t reader_id) : file_system_(file_system), reader_id_(reader_id) {}
  ReaderLease(const ReaderLease&) = delete;
  ReaderLease& operator=(const ReaderLease&) = delete;
  ~ReaderLease();

  /// Renews the lease, or moves it to the segment at `segment_begin`. Most calls do no I/O, and I/O errors are ignored.
  void renew(const SpoolFiles& files, Offset segment_begin, TimePoint now);

 private:
  FileSystem& file_system_;
  const uint64_t reader_id_;
  Path path_;
  Offset segment_begin_ = 0;
  TimePoint renewal_deadline_ = kInfinitePast;
};

/// True if a reader has read the segment with this log range, and none has a lease on it. Deletes its expired leases.
/// For the receiver. Blocks and throws Error.
bool is_segment_consumed(const SpoolFiles& files, Range segment);

}  // namespace treecast
