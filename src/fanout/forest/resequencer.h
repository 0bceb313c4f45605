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
  /// `send_time` is the source's clock, shifted so that it is never in this machine's future. The intervals between
  /// batches are thus the same at every daemon, whatever jitter the forest added.
  using BatchHandler = std::function<void(TimePoint send_time, const SharedBatch& batch)>;

  /// A batch waits at most `timeout` for its own fragments and for earlier batches. Those are still delivered if they
  /// come later.
  Resequencer(Duration timeout, FanoutCounters& counters, BatchHandler handler)
      : timeout_(timeout), counters_(counters), handler_(std::move(handler)) {}

  /// The arguments must come from decode_envelope().
  void add_fragment(TimePoint now, const ForestData& header, ByteView fragment);
  /// Releases the batches that have timed out, and returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  struct PendingBatch {
    std::shared_ptr<PacketBatch> batch;
    RangeSet received_bytes;
    TimePoint origin_time;

    bool is_complete() const { return received_bytes.contains(Range{0, batch->packets.size()}); }
  };
  using PendingBatches = std::map<uint64_t, PendingBatch>;
  struct Flow {
    uint64_t next_sequence_number = 0;
    PendingBatches batches;
    std::optional<Duration> clock_offset;
    TimePoint last_fragment_time;
  };
  struct Timer {
    TimePoint deadline;
    uint32_t flow;
    uint64_t sequence_number;
  };

  void release_batch(Flow& flow, PendingBatches::iterator entry);
  void release_consecutive_batches(Flow& flow);

  Duration timeout_;
  FanoutCounters& counters_;
  BatchHandler handler_;
  std::map<uint32_t, Flow> flows_;
  std::deque<Timer> timers_;  ///< In order of deadline. One whose batch has been released does nothing.
};

}  // namespace treecast
