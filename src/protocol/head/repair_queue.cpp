#include "protocol/head/repair_queue.h"

namespace treecast {

bool RepairQueue::apply_request(const Request& request, uint64_t needed_position) {
  retire_batches(request.echoed_timestamp);
  ever_sent_.erase({0, needed_position});
  pending_.erase(request.scope);
  deferred_.erase(request.scope);
  pending_.insert_all(request.missing);
  bool is_missing_in_flight = false;
  in_flight_size_ = 0;
  for (const Batch& batch : in_flight_) {
    in_flight_size_ += batch.positions.size();
    if (pending_.find_first_overlap(batch.positions).empty()) continue;
    pending_.erase(batch.positions);
    is_missing_in_flight = true;
  }
  return is_missing_in_flight;
}

uint64_t RepairQueue::record_sent(Range positions, Timestamp first_timestamp, uint64_t payload_size) {
  pending_.erase(positions);
  in_flight_.push_back({positions, first_timestamp, payload_size});
  in_flight_size_ += positions.size();
  return ever_sent_.insert(positions);
}

void RepairQueue::defer(Range positions) {
  pending_.erase(positions);
  deferred_.insert(positions);
}

void RepairQueue::resume_deferred(Range positions) {
  for (Range overlap; !(overlap = deferred_.find_first_overlap(positions)).empty();) {
    deferred_.erase(overlap);
    pending_.insert(overlap);
  }
}

void RepairQueue::retire_batches(Timestamp echoed_timestamp) {
  auto batch = in_flight_.begin();
  for (; batch != in_flight_.end() && !is_after(batch->first_timestamp, echoed_timestamp); ++batch) {
    const uint32_t retired_count = echoed_timestamp - batch->first_timestamp + 1;
    if (retired_count <= (batch->positions.size() - 1) / batch->payload_size) {
      batch->positions.begin += retired_count * batch->payload_size;
      batch->first_timestamp += retired_count;
      break;
    }
  }
  in_flight_.erase(in_flight_.begin(), batch);
}

}  // namespace treecast
