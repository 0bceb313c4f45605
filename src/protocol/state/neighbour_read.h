#pragma once

#include <map>

#include "protocol/timing.h"
#include "wire/state_messages.h"

namespace treecast {

/// One round in which a member reads the records of all its neighbours. They supply the rosters that the record names,
/// and the entries that no majority has stored yet.
class NeighbourRead {
 public:
  /// `token` is random and nonzero. Only the offers that repeat it count.
  NeighbourRead(uint64_t token, TimePoint now) : token_(token), deadline_(now + kTimeout) {}

  void add_neighbour(const Address& address) { offers_.try_emplace(address); }
  void record_offer(const Address& address, const StateOffer& offer) {
    if (offer.token == token_ && offers_.contains(address)) offers_[address] = offer;
  }
  void restart_timeout(TimePoint now) { deadline_ = now + kTimeout; }

  /// Returns true if `is_merged(reference)` holds for the record of every neighbour, or the timeout has passed.
  /// Periodically calls `request_offer(address, token)` for the others, and for those that may have lost their record.
  bool poll(PollTimer& timer, const auto& is_merged, const auto& request_offer) {
    const bool is_request_due =
        timer.renew_if_due(request_time_, timer.now < deadline_ + kTimeout ? kRequestInterval : kTimeout);
    bool is_complete = true;
    for (const auto& [address, offer] : offers_) {
      const bool is_read = offer && is_merged(offer->state);
      is_complete = is_complete && is_read;
      if (is_request_due && (!is_read || offer->is_unconfirmed)) request_offer(address, token_);
    }
    return is_complete || timer.is_due(deadline_);
  }

 private:
  /// Neighbours that are silent for this long count as down.
  static constexpr Duration kTimeout = 2s;
  static constexpr Duration kRequestInterval = 200ms;

  std::map<Address, std::optional<StateOffer>> offers_;
  uint64_t token_;
  TimePoint deadline_;
  TimePoint request_time_ = kInfinitePast;
};

}  // namespace treecast
