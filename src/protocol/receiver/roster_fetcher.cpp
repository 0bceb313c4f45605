#include "protocol/receiver/roster_fetcher.h"

#include <utility>

namespace treecast {
namespace {

constexpr size_t kMaxSupplierCount = 8;
constexpr uint32_t kInitialPacketCount = 16;
constexpr Duration kMinTimeout = 20ms;
constexpr Duration kMaxTimeout = 500ms;
/// The timeout doubles with each unanswered request. After this many, another supplier takes over.
constexpr uint32_t kMaxUnansweredCount = 6;
/// After this many, the path may carry only small packets.
constexpr uint32_t kMaxUnansweredLargeCount = 4;
/// Keeps a request within kMinPacketSize.
constexpr size_t kMaxRangeCount = 32;

}  // namespace

RosterFetcher::RosterFetcher(Environment& environment, ReplicaStore& store, const Signed<Announcement>& announcement)
    : environment_(environment),
      store_(store),
      announcement_(announcement),
      load_(store.load_topology(announcement, std::nullopt)) {}

void RosterFetcher::handle_offer(const Offer& offer, const Address& source_address) {
  const std::pair supplier(source_address, offer.recipient);
  if (get_topology() || announcement_.value.roster.size == 0 || suppliers_.size() == kMaxSupplierCount) return;
  if (std::ranges::count(suppliers_, supplier) == 0) suppliers_.push_back(supplier);
}

bool RosterFetcher::handle_data(const DataHeader& header, uint64_t size, ByteView payload, TimePoint now) {
  const Range range{header.offset, header.offset + size};
  if (!exchange_ || header.transfer_tag != exchange_->request.transfer_tag ||
      range.end > announcement_.value.roster.size) {
    return false;
  }
  received_.insert(range);
  if (!payload.empty()) {
    bytes_.resize(announcement_.value.roster.size);
    std::ranges::copy(payload, &bytes_[range.begin]);
  }
  if (received_.contains({0, announcement_.value.roster.size})) {
    load_ = store_.load_topology(announcement_, std::exchange(bytes_, {}));
    // If the digest differs, the fetch starts again with the next supplier.
    received_.clear();
    remove_supplier();
    return true;
  }

  const RosterRequest& request = exchange_->request;
  const bool answers_latest_request = !is_after(request.timestamp, header.timestamp);
  exchange_->unanswered_count = 0;
  exchange_->timeout =
      std::clamp<Duration>(2 * subtract_timestamps(to_timestamp(now), header.timestamp), kMinTimeout, kMaxTimeout);
  const bool is_reply_finished = (answers_latest_request && range.end == request.missing.get_upper_bound()) ||
                                 received_.contains({0, request.missing.get_upper_bound()});
  exchange_->deadline = is_reply_finished ? now : now + exchange_->timeout;
  return true;
}

void RosterFetcher::poll(PollTimer& timer) {
  if (get_topology() || load_->is_pending || (exchange_ && !timer.is_due(exchange_->deadline))) return;
  if (exchange_ && exchange_->unanswered_count == kMaxUnansweredCount) remove_supplier();
  if (suppliers_.empty()) return;
  if (!exchange_) {
    exchange_ =
        Exchange{.request = {announcement_.value.generation, static_cast<uint32_t>(environment_.generate_random())},
                 .packet_count = kInitialPacketCount / 2,
                 .timeout = kMinTimeout};
  }
  send_request(*exchange_, timer.now);
  timer.schedule(exchange_->deadline);
}

void RosterFetcher::send_request(Exchange& exchange, TimePoint now) {
  const auto [address, self] = suppliers_.front();
  RosterRequest& request = exchange.request;
  // A few random losses do not show congestion.
  const uint64_t requested_size = request.missing.count_values();
  request.missing.erase_all(received_);
  const bool is_congested = request.missing.count_values() > requested_size / 4;
  exchange.packet_count = std::clamp(is_congested ? exchange.packet_count / 2 : exchange.packet_count * 2, 2U,
                                     RosterRequest::kMaxPacketCount);

  if (request.payload_size == 0 || exchange.unanswered_count == kMaxUnansweredLargeCount) {
    const uint32_t packet_size = request.payload_size == 0 ? kStandardPacketSize : kMinPacketSize;
    request.payload_size =
        compute_payload_size(std::min(packet_size, announcement_.value.max_packet_size), address.get_header_size());
  }
  request.timestamp = to_timestamp(now);
  request.missing.clear();
  uint64_t remaining_size = uint64_t{exchange.packet_count} * request.payload_size;
  while (remaining_size > 0 && request.missing.get_ranges().size() < kMaxRangeCount) {
    const Range gap = received_.find_first_gap({request.missing.get_upper_bound(), announcement_.value.roster.size});
    if (gap.empty()) break;
    remaining_size -= request.missing.insert(gap.intersect({0, gap.begin + remaining_size}));
  }
  environment_.transport.send_message({.address = address, .channel = announcement_.value.get_channel()},
                                      {request, announcement_.value.transfer.id, self});
  exchange.deadline = now + std::min<Duration>(exchange.timeout * (1 << exchange.unanswered_count++), kMaxTimeout);
}

void RosterFetcher::remove_supplier() {
  suppliers_.erase(suppliers_.begin());
  exchange_.reset();
}

}  // namespace treecast
