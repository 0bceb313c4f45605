#pragma once

#include <map>

#include "protocol/state/majority_read.h"
#include "protocol/timing.h"
#include "wire/state_messages.h"

namespace treecast {

/// One round in which a member reads the records of all its neighbours, because the one that it has heard from may be
/// out of date. It then reads those of a majority, for which a sample may stand in a large roster.
class RecordRefresh {
 public:
  /// Neighbours that are silent for this long count as down.
  static constexpr Duration kTimeout = 2s;
  /// A member that may have lost its record counts towards a majority after this time, the default of --eject-after.
  static constexpr Duration kUnconfirmedTimeout = 60s;

  /// `token` is random and nonzero. Only the offers that repeat it count.
  RecordRefresh(uint64_t token, TimePoint now) : token_(token), start_time_(now), deadline_(now + kTimeout) {}

  void add_neighbour(const Address& address) { offers_.try_emplace(address); }
  void record_offer(const Address& address, const StateOffer& offer) {
    if (offer.token != token_) return;
    if (offers_.contains(address)) offers_[address] = offer;
    for (auto& [topology, read] : majority_reads_) read.record_offer(address, offer);
  }
  void restart_timeout(TimePoint now) { deadline_ = now + kTimeout; }
  bool has_timed_out(PollTimer& timer) const { return timer.is_due(deadline_); }

  /// Returns true if `is_merged(reference)` holds for the record of every neighbour. Periodically calls
  /// `request_offer(address, token)` for the others, and for those that may have lost their record.
  bool poll(PollTimer& timer, const auto& is_merged, const auto& request_offer) {
    const bool is_request_due =
        timer.renew_if_due(request_time_, timer.now < deadline_ + kTimeout ? kRequestInterval : kTimeout);
    bool is_complete = true;
    for (const auto& [address, offer] : offers_) {
      const bool is_read = offer && is_merged(offer->state);
      is_complete = is_complete && is_read;
      if (is_request_due && (!is_read || offer->is_unconfirmed)) request_offer(address, token_);
    }
    return is_complete;
  }

  /// Adds an evenly spaced sample of `roster`, which has over kMaxSampleSize members, to the neighbours. Returns true
  /// if `is_merged(reference)` holds for the records of a majority of it.
  bool poll_sample(const Roster& roster, MemberIndex self, bool is_unconfirmed, PollTimer& timer,
                   const auto& is_merged) {
    const size_t member_count = roster.members.size();
    RangeSet members{Range::from_value(self)};
    RangeSet unconfirmed_members = is_unconfirmed ? members : RangeSet();
    for (size_t index = 1; index < kMaxSampleSize; ++index) {
      const size_t member = (self + index * member_count / kMaxSampleSize) % member_count;
      const std::optional<StateOffer>& offer = offers_[roster.members[member].address];
      if (!offer || !is_merged(offer->state)) continue;
      members.insert_value(member);
      if (offer->is_unconfirmed) unconfirmed_members.insert_value(member);
    }
    if (members.count_values() < kMaxSampleSize && !timer.is_due(start_time_ + kUnconfirmedTimeout))
      members.erase_all(unconfirmed_members);
    return 2 * members.count_values() > kMaxSampleSize;
  }

  /// Returns true if `is_merged(reference)` holds for the records of a majority of the whole roster of `topology`.
  bool poll_majority(const std::shared_ptr<const Topology>& topology, MemberIndex self, bool is_unconfirmed,
                     PollTimer& timer, const auto& is_merged, const auto& request_offer) {
    MajorityRead& read = majority_reads_.try_emplace(topology.get(), topology, self).first->second;
    return read.poll(is_unconfirmed, start_time_ + kUnconfirmedTimeout,
                     {is_merged, [&](const Address& address) { request_offer(address, token_); }}, timer);
  }

 private:
  static constexpr Duration kRequestInterval = 200ms;

  std::map<Address, std::optional<StateOffer>> offers_;
  std::map<const Topology*, MajorityRead> majority_reads_;
  uint64_t token_;
  TimePoint start_time_;
  TimePoint deadline_;
  TimePoint request_time_ = kInfinitePast;
};

}  // namespace treecast
