#include "protocol/receiver/site_gateway.h"

namespace treecast {

void SiteGateway::forward_data(Range offsets) {
  if (source_.is_active(stripe_)) unsent_.insert(offsets);
}

void SiteGateway::forward_skip(const Skip& skip) const {
  if (source_.is_active(stripe_)) context_.send_to_group(skip);
}

void SiteGateway::poll(LogReader& reader, uint32_t packet_size, PollTimer& timer) {
  // What cannot be sent at once is dropped, as by a router, and repaired through the tree.
  for (Range unsent : unsent_.get_ranges()) {
    while (!unsent.empty()) {
      const Range batch{unsent.begin,
                        std::min(unsent.end, StripeLayout{context_.get_announcement()}.get_run_end(unsent.begin))};
      if (reader.get_available().contains(batch) && reader.prefetch(batch) &&
          source_.send_data(reader, batch, source_.get_payload_size(packet_size), timer.now)) {
        context_.count_sent_bytes(0, batch.size());
      }
      unsent.begin = batch.end;
    }
    data_time_ = timer.now;
  }
  unsent_.clear();
  source_.poll(timer.now - data_time_ > kHeartbeatInterval, timer);
}

}  // namespace treecast
