#pragma once

// Pure functions on summaries. Merging true claims gives true claims: sets are united, and offsets and epochs are
// only rounded down.

#include "base/time.h"
#include "wire/summary.h"

namespace treecast {

/// Members whose offsets are this close, at the sender's rate, share a claim.
constexpr Duration kClaimTolerance = 200ms;

/// Appends the contents of `other` to `summary`.
void merge_summary(Summary& summary, const Summary& other);

/// Bounds the size of a merged summary. Claims whose offsets differ by at most `offset_tolerance` share a tier,
/// unless they have MACs.
void compact_summary(Summary& summary, uint64_t offset_tolerance);

/// Merges the claims and votes that have MACs, where disjoint members say the same. Such an entry cannot be split, so
/// it grows to at most `capacity` encoded bytes.
void merge_authenticated_entries(Summary& summary, size_t capacity);

/// Splits a summary into at least one part, each of about `capacity` encoded bytes at most.
std::vector<Summary> split_summary(Summary summary, size_t capacity);

}  // namespace treecast
