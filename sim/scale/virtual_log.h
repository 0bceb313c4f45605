#pragma once

#include "base/check.h"
#include "protocol/log_store.h"

namespace treecast::sim {

/// The layout of a log without bytes: frames of equal size.
struct VirtualLog {
  static constexpr Digest kDigest{1};

  std::shared_ptr<const Topology> topology;                      ///< Of the sender's roster file.
  std::map<Digest, std::shared_ptr<const Topology>> topologies;  ///< All so far, by roster digest.
  Offset end = 0;
  uint64_t frame_size = 0;
  RangeSet reusable;  ///< The payloads of the frames that an earlier version has too.

  void set_topology(const std::shared_ptr<const Topology>& next) {
    topology = topologies[ObjectReference::compute(next->encoded_roster).digest] = next;
  }
  /// The highest frame boundary at or below `offset`.
  Offset round_down_to_frame(Offset offset) const {
    if (offset >= end) return end;
    return offset - offset % frame_size;
  }
};

/// The LogReader part of `Interface` for virtual payloads. Reads never wait.
template <typename Interface>
class VirtualLogReader : public Interface {
 public:
  const RangeSet& get_available() const override { return available_; }
  bool prefetch(Range range) override {
    TREECAST_CHECK(available_.contains(range));
    return true;
  }
  void read(Offset, MutableByteView output) override { std::fill(output.begin(), output.end(), 0); }
  Payload share_payload(Range range) override { return {range.size()}; }
  void set_cache_begin(Offset) override {}
  void release(Offset) override {}

 protected:
  RangeSet available_;
};

}  // namespace treecast::sim
