#pragma once

#include <vector>

#include "protocol/timing.h"
#include "wire/message.h"

namespace treecast {

/// The stripe positions that one child is waiting for, and those in flight to it.
///
///   requested --> pending --record_sent--> in flight --timestamp echoed--> delivered, or requested again
class RepairQueue {
 public:
  /// Replaces what is pending in the request's scope. Returns true if the child misses bytes that are in flight.
  bool apply_request(const Request& request, uint64_t needed_position);
  /// Records packets of `payload_size` bytes with consecutive timestamps. Returns the bytes sent for the first time.
  uint64_t record_sent(Range positions, Timestamp first_timestamp, uint64_t payload_size);

  /// Sets aside positions that the head lacks too, until they arrive or the child repeats its request.
  void defer(Range positions);
  void resume_deferred(Range positions);
  void cancel(Range positions) { pending_.erase(positions); }
  bool has_deferred() const { return !deferred_.empty(); }

  uint64_t get_in_flight_size() const { return in_flight_size_; }
  const RangeSet& get_pending() const { return pending_; }

 private:
  struct Batch {
    Range positions;
    Timestamp first_timestamp = 0;
    uint64_t payload_size = 0;
  };

  void retire_batches(Timestamp echoed_timestamp);

  RangeSet pending_;
  RangeSet deferred_;
  RangeSet ever_sent_;
  uint64_t in_flight_size_ = 0;
  std::vector<Batch> in_flight_;  ///< In timestamp order.
};

}  // namespace treecast
