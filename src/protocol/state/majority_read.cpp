#include "protocol/state/majority_read.h"

namespace treecast {
namespace {

/// A neighbour entry stays for up to 45 s, so the requests occupy 375 of the default 1,024, and other readers as many.
constexpr Duration kRequestInterval = 120ms;
/// Allows a burst of kMaxSampleSize requests.
constexpr Duration kBurstCredit = static_cast<int64_t>(kMaxSampleSize) * kRequestInterval;
constexpr Duration kMinPassInterval = 500ms;

}  // namespace

void MajorityRead::record_offer(const Address& address, const StateOffer& offer) {
  if (const auto asked = asked_members_.find(address); asked != asked_members_.end())
    unmerged_offers_[asked->second] = offer;
}

bool MajorityRead::poll(bool is_unconfirmed, TimePoint unconfirmed_deadline, const Callbacks& callbacks,
                        PollTimer& timer) {
  std::erase_if(unmerged_offers_, [&](const auto& entry) {
    const auto& [member, offer] = entry;
    if (!callbacks.is_merged(offer.state)) return false;
    read_members_.insert_value(member);
    unconfirmed_members_.erase(Range::from_value(member));
    if (offer.is_unconfirmed) unconfirmed_members_.insert_value(member);
    return true;
  });
  RangeSet voters = read_members_;
  if (voters.count_values() < topology_->roster.members.size() && !timer.is_due(unconfirmed_deadline)) {
    voters.erase_all(unconfirmed_members_);
    if (is_unconfirmed) voters.erase(Range::from_value(self_));
  }
  if (is_majority(topology_->roster, voters)) return true;
  send_due_requests(callbacks, timer);
  return false;
}

void MajorityRead::send_due_requests(const Callbacks& callbacks, PollTimer& timer) {
  const std::vector<Member>& members = topology_->roster.members;
  request_time_ = std::max(request_time_, timer.now - kBurstCredit);
  while (timer.is_due(request_time_)) {
    if (next_distance_ == 1 && !timer.renew_if_due(pass_time_, kMinPassInterval)) return;
    const auto member = static_cast<MemberIndex>((self_ + next_distance_) % members.size());
    next_distance_ = next_distance_ + 1 < members.size() ? next_distance_ + 1 : 1;
    const bool is_counted = read_members_.contains_value(member) && !unconfirmed_members_.contains_value(member);
    if (is_counted || !members[member].has_address()) continue;
    asked_members_[members[member].address] = member;
    callbacks.request_offer(members[member].address);
    request_time_ += kRequestInterval;
  }
}

}  // namespace treecast
