#include "protocol/receiver/roster_fetcher.h"

#include "protocol/objects/packed_roster.h"

namespace treecast {
namespace {

constexpr size_t kMaxSupplierCount = 8;
constexpr Duration kMaxTimeout = 8s;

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

void RosterFetcher::poll(PollTimer& timer) {
  const Announcement& announcement = announcement_.value;
  // After a timeout, or if the digest differs, the fetch starts again with the next supplier.
  while (!get_topology() && !load_->is_pending && !suppliers_.empty()) {
    if (!fetcher_) {
      const auto [address, self] = suppliers_.front();
      ObjectFetcher::Inputs inputs{.supplier = address,
                                   .channel = announcement.get_channel(),
                                   .origin = self,
                                   .max_packet_size = announcement.max_packet_size};
      select_roster(inputs, announcement.roster);
      inputs.timeout = std::max(inputs.timeout, failover_timeout_);
      fetcher_.emplace(environment_, std::move(inputs), timer.now);
    }
    const bool has_ended = fetcher_->poll(timer);
    if (!has_ended && (suppliers_.size() == 1 || !timer.is_due(fetcher_->get_progress_time() + failover_timeout_)))
      return;
    // The first byte takes two round trips, which may be seconds.
    failover_timeout_ = std::min<Duration>(2 * failover_timeout_, kMaxTimeout);
    if (fetcher_->is_complete())
      load_ = store_.load_topology(announcement_, unpack_roster(fetcher_->take_bytes(), announcement.roster));
    fetcher_.reset();
    suppliers_.erase(suppliers_.begin());
  }
}

}  // namespace treecast
