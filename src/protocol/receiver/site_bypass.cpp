#include "protocol/receiver/site_bypass.h"

#include <cmath>
#include <utility>

namespace treecast {
namespace {

/// Covers a search, a new binding and its first bytes.
constexpr Duration kDelayPerHost = 1s;
constexpr Duration kDelayPerRack = 2 * kDelayPerHost;
/// In a stall, the delay of a later rack or host grows by this much for each doubling of its index.
constexpr Duration kDelayPerDoubling = 250ms;
/// For this time after a bypass, a predecessor must be within kMaxPredecessorLag. ParentRequirement::margin, which
/// applies afterwards, can exceed what the sender sends in several seconds.
constexpr Duration kBypassHoldTime = 10s;
constexpr Duration kMaxPredecessorLag = 1s;

/// Returns nullptr unless `candidate` is a predecessor in the site whose state is known.
const HeadState* find_predecessor_state(const ParentCandidate& candidate, const ParentBinding& binding) {
  if (!candidate.is_site_predecessor()) return nullptr;
  if (candidate.node == binding.get_parent()) return &binding.get_head_state();
  return candidate.reply ? &*candidate.reply : nullptr;
}

}  // namespace

void SiteBypass::record_requirement(const ParentRequirement& requirement) {
  if (requirement.needed_offset >= required_end_) deadline_ = kInfiniteFuture;
}

void SiteBypass::record_replies(std::span<ParentCandidate> candidates, const ParentBinding& binding,
                                const ParentRequirement& requirement, TimePoint now) {
  if (!requirement.needed_offset || context_.is_behind_site_cap(binding.get_parent())) return;
  // The state of a parent behind a long queue arrives seconds late.
  const Duration round_trip_time = binding.get_latest_round_trip_time();
  const bool is_queued = round_trip_time > kMaxQueuelessRoundTripTime && requirement.is_relay && !requirement.is_behind;
  // A member whose parent is in its rack would cross the same narrow rack link.
  const bool is_overdue = is_queued || (requirement.is_stripe_overdue && !binding.get_head_state().is_partitioned &&
                                        compute_distance(context_, binding.get_parent()) == Distance::kSite);
  const Duration max_reply_delay = is_queued ? kMaxQueuelessRoundTripTime / 2 : Duration::max();
  // A slow predecessor may be about to reach overdue_end, so it must deliver one more frame.
  const Offset needed_offset = *requirement.needed_offset;
  const uint64_t progress_size =
      std::min(kMiB, context_.get_announcement().max_site_rate.get_byte_count(kDelayPerHost));
  const Offset required_end =
      std::max(is_overdue ? std::min(requirement.leading_end, needed_offset + progress_size) : 0, needed_offset + 1);
  bool has_remote_holder = false;
  bool has_site_progress = false;
  for (ParentCandidate& candidate : candidates) {
    if (const HeadState* head = find_predecessor_state(candidate, binding))
      has_site_progress |= std::exchange(candidate.available_end, head->available.end) != head->available.end;
    has_remote_holder |= context_.is_behind_site_cap(candidate.node) && candidate.fitness != Fitness::kUnusable &&
                         candidate.reply_delay < max_reply_delay && candidate.reply->available.end >= required_end;
  }
  // A predecessor that catches up uses the stripe's share of the cap. Only other stripes can show that it is too slow.
  if (has_site_progress && !is_overdue_) deadline_ = kInfiniteFuture;
  const bool is_waiting = is_overdue || requirement.stall_time >= kSiteStallTimeout;
  if (deadline_ != kInfiniteFuture || !has_remote_holder || !is_waiting) return;
  required_end_ = required_end;
  is_overdue_ = is_overdue;
  deadline_ = now + compute_delay();
}

void SiteBypass::record_parent_change(MemberIndex parent, TimePoint now) {
  if (!context_.is_behind_site_cap(parent)) {
    bypassed_end_ = 0;
  } else if (now >= std::exchange(deadline_, kInfiniteFuture)) {
    bypass_time_ = now;
    bypassed_end_ = required_end_;
  }
}

bool SiteBypass::is_bypassed(const ParentCandidate& candidate, const ParentBinding& binding,
                             const ParentRequirement& requirement, TimePoint now) const {
  const HeadState* head = find_predecessor_state(candidate, binding);
  if (head == nullptr) return false;
  if (now >= deadline_) return head->available.end < required_end_;
  if (bypassed_end_ == 0) return false;
  // A partitioned predecessor keeps up only while it fetches the stripe from this member.
  if (head->is_partitioned || head->available.end < bypassed_end_) return true;
  return now < bypass_time_ + kBypassHoldTime &&
         requirement.reuse_map->count_transmitted({head->available.end, *requirement.needed_offset}) >
             context_.sender.rate.get_byte_count(kMaxPredecessorLag);
}

Duration SiteBypass::compute_delay() const {
  const Plan& plan = context_.topology->plan;
  // A stripe enters each scope once, so the scope's first member is the last planned ancestor within `distance`.
  const auto find_entry = [&](Distance distance) {
    MemberIndex entry = context_.self;
    while (compute_distance(context_, plan.get_parent(stripe_, entry)) <= distance)
      entry = plan.get_parent(stripe_, entry);
    return entry;
  };
  const OrderPosition position = plan.compute_position(stripe_, context_.self);
  const uint32_t rack_index =
      position.rack_index - plan.compute_position(stripe_, find_entry(Distance::kSite)).rack_index;
  const uint32_t host_index =
      position.host_index - plan.compute_position(stripe_, find_entry(Distance::kRack)).host_index;
  const bool is_host_entry = find_entry(Distance::kHost) == context_.self;
  // Most earlier racks or hosts may be unable to cross. The first bytes end a stall, so close deadlines suffice for it.
  const Duration rack_delay = is_overdue_ || rack_index == 0
                                  ? rack_index * kDelayPerRack
                                  : kDelayPerRack + from_seconds(to_seconds(kDelayPerDoubling) * std::log2(rack_index));
  const Duration host_delay =
      is_overdue_ || host_index <= 1
          ? host_index * kDelayPerHost
          : kDelayPerHost + 500ms + from_seconds(to_seconds(kDelayPerDoubling) * std::log2(host_index - 1));
  return rack_delay + host_delay + (is_host_entry ? 0s : kDelayPerHost);
}

}  // namespace treecast
