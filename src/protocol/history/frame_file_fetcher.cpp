#include "protocol/history/frame_file_fetcher.h"

namespace treecast {
namespace {

/// 140 kB in flight, which a default socket buffer nearly holds.
constexpr size_t kMaxBatchCount = 8;
constexpr Duration kMinRetransmissionTimeout = 20ms;
/// The timeout doubles with each, so a holder gets at least 2.5 s.
constexpr uint32_t kMaxUnansweredCount = 7;

}  // namespace

void FrameFileFetcher::handle_part(const FrameFilePart& part) {
  const Range range{part.offset, part.offset + part.bytes.size()};
  const auto batch =
      std::ranges::find_if(batches_, [&](const Batch& candidate) { return candidate.missing.contains(range); });
  if (part.log_id != inputs_.source.log.identity.id || range.empty() || batch == batches_.end()) return;
  std::ranges::copy(part.bytes, &batch->bytes[part.offset - batch->offset]);
  batch->missing.erase(range);
  batch->unanswered_count = 0;
  if (!batch->missing.empty()) return;
  inputs_.write_batch(batch->offset, std::move(batch->bytes));
  batches_.erase(batch);
}

bool FrameFileFetcher::poll(PollTimer& timer) {
  start_batches(timer);
  for (Batch& batch : batches_) {
    if (!timer.is_due(batch.due_time)) continue;
    if (batch.unanswered_count == kMaxUnansweredCount) {
      ++holder_index_;
      for (Batch& other : batches_) other.unanswered_count = 0;
    }
    if (holder_index_ >= inputs_.source.holders.size()) return true;
    const LogHolder& holder = inputs_.source.holders[holder_index_];
    inputs_.send_request(holder.member, FrameFileRequest{inputs_.dataset, inputs_.source.log.identity.id, batch.missing,
                                                         inputs_.part_size, inputs_.dscp});
    batch.due_time =
        timer.now + 2 * holder.round_trip_time + kMinRetransmissionTimeout * (1 << batch.unanswered_count++);
    timer.schedule(batch.due_time);
  }
  return batches_.empty() && unrequested_.empty();
}

void FrameFileFetcher::start_batches(PollTimer& timer) {
  while (batches_.size() < kMaxBatchCount && !unrequested_.empty() && timer.is_due(next_batch_time_)) {
    const Range range = unrequested_.intersect({0, unrequested_.begin + kMaxRequestedPartCount * inputs_.part_size});
    unrequested_.begin = range.end;
    batches_.push_back({range.begin, Bytes(range.size()), {range}});
    next_batch_time_ = std::max(next_batch_time_, timer.now - kMinRetransmissionTimeout) +
                       inputs_.max_rate.get_transmission_time(range.size());
  }
}

}  // namespace treecast
