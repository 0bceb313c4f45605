#pragma once

// The versions of a dataset share most of their storage, which a re-hash of all of them reads only once.
// See journal/audits.md.

#include "storage/dataset/content_tree.h"
#include "storage/log/frame.h"

namespace treecast {

/// Consecutive chunks of one file.
struct StorageSegment {
  using Fingerprint = std::array<uint64_t, 2>;

  Range content_range;
  /// Equal for two segments only if the same storage is expected to hold the same bytes.
  Fingerprint fingerprint{};
};

/// Divides a version's content into segments.
class SegmentBuilder {
 public:
  /// Takes the content frames in log order.
  void add_frame(const Manifest& manifest, const FrameHeader& header);
  /// Returns the segments that hard links or reflinks share. Call it before their content is read.
  std::vector<StorageSegment> finish(const ContentTree& tree);

 private:
  void finish_segment();

  std::vector<StorageSegment> segments_;
  Range content_range_;       ///< Of the unfinished segment.
  uint64_t segment_end_ = 0;  ///< A chunk at or above this content offset starts the next segment.
  Bytes encoded_chunks_;
};

/// The segments that have passed a re-hash.
class VerifiedStorage {
 public:
  void add_segments(std::span<const StorageSegment> segments);
  /// Returns the content ranges of those of `segments` that were added.
  RangeSet find_verified_ranges(std::span<const StorageSegment> segments) const;

 private:
  std::vector<StorageSegment::Fingerprint> fingerprints_;  ///< Sorted.
};

}  // namespace treecast
