#pragma once

// Pure functions on summaries. Merging true claims gives true claims: sets are united, and offsets and epochs are
// only rounded down.

#include "wire/summary.h"

namespace treecast {

/// Appends the contents of `other` to `summary`.
void merge_summary(Summary& summary, const Summary& other);

/// Bounds the size of a merged summary. Claims whose offsets differ by at most `offset_tolerance` share a tier.
void compact_summary(Summary& summary, uint64_t offset_tolerance);

/// Moves rack_path_limits to path_limits, each member at their median. A queue delays the members behind it together,
/// whereas their pauses and random losses are independent.
void close_rack(SubtreeStatistics& statistics);

/// Splits a summary into at least one part, each of about `capacity` encoded bytes at most.
std::vector<Summary> split_summary(Summary summary, size_t capacity);

}  // namespace treecast
