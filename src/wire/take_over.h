#pragma once

#include <algorithm>
#include <span>

#include "base/codec.h"

namespace treecast {

/// Each take-over of a stream starts a new term: the next block of this many generations. Earlier senders, whose
/// generations are microseconds since 1970 or belong to an earlier term, can never reach it.
constexpr uint64_t kTermSize = uint64_t{1} << 52;
constexpr uint64_t kMaxTakeOverCount = 1000;

constexpr uint64_t get_term_begin(uint64_t generation) { return generation - generation % kTermSize; }

/// A sender without the stream's state has continued its log at `offset`.
struct TakeOver {
  uint64_t generation = 0;  ///< Of the fence. Its low bits are a time in microseconds.
  Offset offset = 0;
  uint64_t content_offset = 0;

  /// Counts the take-overs of a stream name, interrupted ones included.
  uint64_t get_term() const { return generation / kTermSize; }
  /// The low 32 bits of that sender's run ids.
  uint32_t get_branch_tag() const { return static_cast<uint32_t>(generation); }
  bool owns_run(uint64_t run_id) const { return static_cast<uint32_t>(run_id) == get_branch_tag(); }

  bool operator==(const TakeOver&) const = default;
  void visit_fields(auto& visit) { visit(generation, offset, content_offset); }
};

/// A replaced stream of the same name, and its take-overs.
struct EarlierStream {
  uint64_t transfer_id = 0;
  std::vector<TakeOver> take_overs;

  bool operator==(const EarlierStream&) const = default;
  void visit_fields(auto& visit) { visit(transfer_id, take_overs); }
};

constexpr size_t kMaxAnnouncedTakeOverCount = 4;

inline uint64_t get_latest_term(std::span<const TakeOver> take_overs) {
  return take_overs.empty() ? 0 : take_overs.back().get_term();
}

inline uint64_t get_fence_generation(std::span<const TakeOver> take_overs) {
  return take_overs.empty() ? 0 : take_overs.back().generation;
}

/// Keeps the offsets ascending, and only as many entries as fit an announcement.
inline std::vector<TakeOver> append_take_over(std::vector<TakeOver> take_overs, TakeOver latest) {
  std::erase_if(take_overs, [&](const TakeOver& earlier) { return earlier.offset >= latest.offset; });
  if (take_overs.size() >= kMaxAnnouncedTakeOverCount) take_overs.erase(take_overs.begin());
  take_overs.push_back(latest);
  return take_overs;
}

/// Returns the take-over that has abandoned the frame with this end and run id, or nullptr.
inline const TakeOver* find_replacing_take_over(std::span<const TakeOver> take_overs, Offset frame_end,
                                                uint64_t run_id) {
  const TakeOver* replacing = nullptr;
  for (const TakeOver& take_over : take_overs) {
    if (take_over.offset >= frame_end) break;
    if (take_over.owns_run(run_id)) {
      replacing = nullptr;
    } else if (replacing == nullptr) {
      replacing = &take_over;
    }
  }
  return replacing;
}

}  // namespace treecast
