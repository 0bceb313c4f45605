#pragma once

#include <map>

#include "protocol/timing.h"
#include "wire/announcement.h"

namespace treecast {

/// One round in which a member reads the records of all its neighbours, because the one that it has heard from may be
/// out of date.
class RecordRefresh {
 public:
  /// Neighbours that are silent for this long count as down.
  static constexpr Duration kTimeout = 2s;

  explicit RecordRefresh(TimePoint now) : deadline_(now + kTimeout) {}

  void add_neighbour(const Address& address) { offered_references_.try_emplace(address); }
  void record_offer(const Address& address, const ObjectReference& reference) {
    if (offered_references_.contains(address)) offered_references_[address] = reference;
  }
  void restart_timeout(TimePoint now) { deadline_ = now + kTimeout; }
  bool has_timed_out(PollTimer& timer) const { return timer.is_due(deadline_); }

  /// Returns true if `is_merged(reference)` holds for the record of every neighbour. Periodically calls
  /// `request_offer(address)` for the others.
  bool poll(PollTimer& timer, const auto& is_merged, const auto& request_offer) {
    const bool is_request_due = timer.renew_if_due(request_time_, kRequestInterval);
    bool is_complete = true;
    for (const auto& [address, reference] : offered_references_) {
      if (reference && is_merged(*reference)) continue;
      is_complete = false;
      if (is_request_due) request_offer(address);
    }
    return is_complete;
  }

 private:
  static constexpr Duration kRequestInterval = 200ms;

  std::map<Address, std::optional<ObjectReference>> offered_references_;
  TimePoint deadline_;
  TimePoint request_time_ = kInfinitePast;
};

}  // namespace treecast
