#pragma once

#include <deque>
#include <functional>
#include <map>

#include "fanout/daemon/counters.h"
#include "fanout/daemon/packet_batch.h"

namespace treecast {

/// A source starts a new flow after this time without a batch. Other daemons remember a flow for twice as long.
constexpr Duration kFlowIdleTimeout = 10s;

/// Reassembles batches from the forest's fragments and restores their order, which stripes of different depth destroy.
/// It has no I/O and no clock.
class Resequencer {
 public:
  /// `send_time` is on the links' clock, and not in its future. It keeps the source's own intervals between batches,
  /// which are thus the same at every daemon, whatever jitter the forest added.
  using BatchHandler = std::function<void(TimePoint send_time, const SharedBatch& batch)>;

  /// A batch waits at most `timeout` for its own fragments and for earlier batches. Those are still delivered if they
  /// come later.
  Resequencer(Duration timeout, FanoutCounters& counters, BatchHandler handler)
      : timeout_(timeout), counters_(counters), handler_(std::move(handler)) {}

  /// The arguments must come from decode_envelope().
  void add_fragment(TimePoint now, const ForestData& header, ByteView fragment);
  /// Releases the batches that have timed out, and returns the next deadline.
  TimePoint poll(TimePoint now);
  /// How far the links' clock is ahead of this machine's. Never decreases.
  Duration get_clock_lead() const { return clock_lead_; }

 private:
  struct PendingBatch {
    std::shared_ptr<PacketBatch> batch;
    uint32_t size = 0;
    RangeSet received_bytes;
    TimePoint origin_time;
    TimePoint arrival_time = kInfinitePast;  ///< Of the last fragment, less its ForestData::sleep_time_us.

    bool is_complete() const { return received_bytes.contains(Range{0, size}); }
  };
  using PendingBatches = std::map<uint64_t, PendingBatch>;
  struct Flow {
    uint64_t next_sequence_number = 0;
    PendingBatches batches;
    std::optional<Duration> clock_offset;  ///< The least difference between a batch's arrival and origin times.
    TimePoint last_fragment_time;
    TimePoint release_time = kInfinitePast;  ///< See PacketBatch.
  };
  struct Timer {
    TimePoint deadline;
    uint32_t flow;
    uint64_t sequence_number;
  };

  void update_clock_offset(Flow& flow, Duration offset);
  void release_batch(Flow& flow, PendingBatches::iterator entry);
  void release_consecutive_batches(Flow& flow);

  Duration timeout_;
  Duration clock_lead_{};
  FanoutCounters& counters_;
  BatchHandler handler_;
  std::map<uint32_t, Flow> flows_;
  std::deque<Timer> timers_;  ///< In order of deadline. One whose batch has been released does nothing.
};

}  // namespace treecast
