#include "protocol/pull/lane.h"

#include <utility>
#include "protocol/pull/pull_service.h"

namespace treecast {
namespace {

/// A holder that delivers nothing for this long, beyond its round trips, has failed, whatever it answers.
constexpr Duration kDeliveryTimeout = 1200ms;
/// A parent that lacks the bytes gets the time to replace such a holder of its own.
constexpr Duration kStarvationTimeout = 3 * kDeliveryTimeout;
constexpr Duration kFailurePenalty = 2 * kRefreshInterval;

/// Counts the requests below `end`.
bool has_credit(const Candidate& candidate, Offset end = kMaxOffset) {
  return candidate.requested.count_values({0, end}) < candidate.credit.get_size();
}

}  // namespace

void Lane::handle_holdings(MemberIndex node, const StripeHoldings& holdings, TimePoint now) {
  Candidate* const candidate = router_.handle_holdings(node, holdings, now);
  if (candidate == nullptr) return;
  const StripeRoute& route = holdings.route;
  const bool has_lower_offset = std::min(route.position, route.limited_offset.value_or(kMaxOffset)) +
                                    context_.layout.get_run_size() * context_.layout.get_stripe_count() <
                                needed_offset_;
  // A node that has been behind must catch up further, or its former children would return and leave in turns.
  const Offset level_end = candidate->is_behind ? demand_.overdue_end : demand_.behind_end;
  // A node that is level in this stripe keeps its children, since they would take another node's upload.
  // So does a parent that holds the needed byte, as long as the lag is no reason to move in review_lag() either.
  const bool keeps_supplying = candidate == router_.get_parent() && !candidate->held.empty() && !is_lag_costly();
  // A single stripe's level_end follows its parent, and not this member.
  const bool has_lower_position = std::max(route.position, holdings.held_end) < level_end && !keeps_supplying &&
                                  (context_.layout.get_stripe_count() > 1 || has_lower_offset);
  // A limited node whose own supplier is as near can be passed without a second copy across a link.
  const bool can_be_passed = route.parent && compute_distance(context_, *route.parent) <= candidate->get_distance();
  candidate->is_behind = has_lower_position || (route.limited_offset && (has_lower_offset || can_be_passed)) ||
                         (route.is_backlogged && !demand_.is_backlogged);
  // Its successor is as limited as this member was, if the shared link is the cause.
  if (router_.is_resigned() && candidate == router_.get_parent()) candidate->is_behind = false;
}

void Lane::handle_delivery(MemberIndex node, Range range, Offset held_end, TimePoint now) {
  Candidate* const candidate = router_.find_candidate(node);
  if (candidate == nullptr || candidate->requested.find_first_overlap(range).empty()) return;
  for (const Range part : candidate->requested.get_ranges()) requested_.erase(part.intersect(range));
  candidate->requested.erase(range);
  candidate->delivered.insert(range);
  delivery_time_ = now;
  candidate->credit.record_delivery(range.size(), candidate->peer.get_round_trip_time(), now);
  const bool continues_held = candidate->held.begin <= range.begin && range.begin <= candidate->held.end;
  candidate->held = {continues_held ? candidate->held.begin : range.begin, held_end};
  is_blocked_ &=
      candidate->requested.count_values() + candidate->credit.get_group_size() > candidate->credit.get_size();
}

void Lane::handle_refusal(MemberIndex node, Range range) {
  Candidate* const candidate = router_.find_candidate(node);
  if (candidate == nullptr || candidate->requested.find_first_overlap(range).empty()) return;
  refused_.insert(range);
  candidate->held = {};
  cancel_requests(*candidate, range);
}

void Lane::handle_corruption(TimePoint now) {
  for (Candidate& candidate : router_.get_candidates()) {
    const auto is_discarded = [&](Range range) { return !missing_.find_first(range).empty(); };
    if (std::ranges::none_of(candidate.delivered.get_ranges(), is_discarded)) continue;
    candidate.delivered.clear();
    candidate.penalize(kFailurePenalty, now);
  }
}

void Lane::review_requests(PollTimer& timer) {
  const Offset previous_offset =
      std::exchange(needed_offset_, missing_.find_first(stripe_, demand_.window.begin).begin);
  if (needed_offset_ != previous_offset) stall_ = {};
  const Urgency urgency = assess_urgency(timer.now);
  is_stalled_ = std::min(stall_.get_duration(timer.now), timer.now - delivery_time_) >= kDeliveryTimeout;
  Candidate* const supplier = find_late_supplier();
  if (supplier && urgency >= Urgency::kOverdue) review_stall(*supplier, timer.now);
  review_lag(supplier, timer.now);
  is_limited_ = lag_.is_limited(timer.now);
  router_.poll({cursor_index_, needed_offset_, urgency == Urgency::kStarved, urgency >= Urgency::kOverdue}, urgency,
               timer);
  for (Candidate& candidate : router_.get_candidates()) review_candidate(candidate, timer.now);
  refused_.erase({0, needed_offset_});
  next_offset_ = needed_offset_;
  is_blocked_ = false;
  if (urgency != Urgency::kIdle) timer.schedule(timer.now + kHeartbeatInterval);
}

Urgency Lane::assess_urgency(TimePoint now) {
  const bool is_needed = needed_offset_ < std::min(demand_.known_end, demand_.request_end);
  const Candidate* const parent = router_.get_parent();
  const Duration round_trip_time = parent ? parent->peer.get_round_trip_time() : 0s;
  const Duration stall_time = stall_.update(is_needed, now);
  if (!is_needed) return Urgency::kIdle;
  if (stall_time >= kStarvationTimeout + 4 * round_trip_time) return Urgency::kStarved;
  const bool is_overdue = needed_offset_ < demand_.overdue_end || stall_time >= kOverdueDelay + round_trip_time;
  return is_overdue ? Urgency::kOverdue : Urgency::kFlowing;
}

Candidate* Lane::find_late_supplier() {
  std::deque<Candidate>& candidates = router_.get_candidates();
  const auto supplier = std::ranges::find_if(
      candidates, [&](const Candidate& other) { return other.requested.contains_value(needed_offset_); });
  return supplier == candidates.end() ? nullptr : &*supplier;
}

void Lane::review_stall(Candidate& supplier, TimePoint now) {
  const Duration stall_time =
      std::min(stall_.get_duration(now), now - supplier.request_time) - 4 * supplier.peer.get_round_trip_time();
  if (supplier.holds(needed_offset_, now)) {
    if (std::min(stall_time, now - supplier.peer.get_data_time()) < kDeliveryTimeout) return;
    supplier.peer.close_connection();
  } else if (stall_time < kStarvationTimeout + (supplier.route->is_stalled ? 2 * kDeliveryTimeout : 0s) ||
             !find_holder(needed_offset_, &supplier, now, [](const Candidate&) { return true; })) {
    return;
  }
  penalize_supplier(supplier, "has stalled", kFailurePenalty, now);
}

void Lane::review_lag(Candidate* supplier, TimePoint now) {
  const uint64_t lag_size = Range{needed_offset_, demand_.behind_end}.size();
  if (lag_size == 0) return lag_.clear();
  // The members of a host share its processors and its link, so none of them could do better.
  if (!lag_.check_lag({needed_offset_, demand_.behind_end}, now) || !supplier ||
      supplier->get_distance() == Distance::kHost)
    return;

  // A supplier that is late itself solves that problem for both.
  const uint64_t held_size = Range{needed_offset_, std::min(supplier->held.end, demand_.overdue_end)}.size();
  if (!supplier->holds(needed_offset_, now) || held_size < lag_size / 4) return;
  // The supplier has had no time yet, or the member itself holds its requests back.
  if (now - supplier->request_time < kBehindDelay ||
      (demand_.is_capped && supplier->requested.count_values() < supplier->credit.get_size() / 2)) {
    return;
  }
  // Where all uploads are full, a move would only make another supplier slow. Overdue ranges move in any case.
  if (!is_lag_costly()) return;
  lag_.record_own_limit(now);
  if (supplier->served_end < needed_offset_ + held_size / 2 && lag_.try_move(now)) {
    penalize_supplier(*supplier, "is slow", kSlownessDuration, now);
    supplier->peer.set_slow_end(supplier->penalty_end + kSlownessDuration);
  }
  if (lag_.is_limited(now)) router_.resign(now);
}

void Lane::penalize_supplier(Candidate& supplier, std::string_view cause, Duration first_penalty, TimePoint now) {
  context_.write_log(LogLevel::kDebug, "{} {} at log offset {}", context_.get_name(supplier.peer.get_node()), cause,
                     needed_offset_);
  supplier.penalize(first_penalty, now);
  supplier.request_time = now;
}

StripeRoute Lane::get_route() const {
  StripeRoute route = router_.get_route();
  route.is_stalled = is_stalled_;
  if (is_limited_) route.limited_offset = needed_offset_;
  return route;
}

void Lane::review_candidate(Candidate& candidate, TimePoint now) {
  candidate.delivered.erase({0, demand_.window.begin});
  // A node that was slow gets another trial only in its planned stripes, which the others can then be compared with.
  if (&candidate != router_.get_parent() && &candidate != &router_.get_candidates().front())
    candidate.penalty_end = std::max(candidate.penalty_end, candidate.peer.get_slow_end());
  if (candidate.requested.empty()) return;
  const bool is_parent = &candidate == router_.get_parent();
  if (candidate.close_count != candidate.peer.get_close_count() || !candidate.is_usable(now) ||
      (!is_parent && candidate.is_penalized(now) && router_.get_parent() && !router_.get_parent()->is_demoted(now))) {
    return cancel_requests(candidate, {0, kMaxOffset});
  }
  RangeSet unneeded = candidate.requested;
  for (Range rest : candidate.requested.get_ranges()) {
    rest = rest.intersect({demand_.window.begin, demand_.is_repair ? demand_.request_end : demand_.window.end});
    for (Range range; !(range = missing_.find_first(rest)).empty(); rest.begin = range.end) unneeded.erase(range);
  }
  for (const Range range : unneeded.get_ranges()) cancel_requests(candidate, range);
  if (candidate.requested.empty()) return;

  const Offset offset = candidate.requested.get_ranges().front().begin;
  const bool is_overdue = offset < demand_.overdue_end || stall_.get_duration(now) >= kOverdueDelay;
  if (!is_parent && !router_.can_wait_at(candidate, now) && (is_overdue || !demand_.is_repair)) {
    refused_.insert({offset, demand_.is_repair ? candidate.requested.get_upper_bound() : 0});
    cancel_requests(candidate, {candidate.holds(offset, now) ? candidate.held.end : 0, kMaxOffset});
  }
  if (is_overdue) {
    const Candidate* holder = find_holder(offset, &candidate, now, [&](const Candidate& other) {
      if (!candidate.holds(offset, now)) return may_bypass_parent(other);
      return other.get_distance() < candidate.get_distance() && !other.is_penalized(now);
    });
    if (holder) cancel_requests(candidate, holder->held);
  }
  // The node has become slower since it was given these requests.
  if (is_overdue && candidate.requested.count_values() > 2 * candidate.credit.get_size()) {
    const StripeLayout& layout = context_.layout;
    const Offset end = layout.to_offset(stripe_, layout.to_position(stripe_, offset) + candidate.credit.get_size());
    cancel_requests(candidate, {end, kMaxOffset});
  }
}

void Lane::cancel_requests(Candidate& candidate, Range bounds) {
  for (Range range; !(range = candidate.requested.find_first_overlap(bounds)).empty();) {
    for (RangeSet* set : {&candidate.requested, &requested_}) set->erase(range);
    if (candidate.close_count == candidate.peer.get_close_count()) candidate.peer.cancel_request(range);
    next_offset_ = std::min(next_offset_, range.begin);
    is_blocked_ = false;
  }
}

void Lane::cancel_requests(Range bounds) {
  if (requested_.find_first_overlap(bounds).empty()) return;
  for (Candidate& candidate : router_.get_candidates()) cancel_requests(candidate, bounds);
}

void Lane::expedite_query() {
  if (Candidate* const parent = router_.get_parent()) parent->query_time = parent->reply_time = kInfinitePast;
}

std::optional<Lane::Assignment> Lane::find_assignment(TimePoint now) {
  if (is_blocked_ || next_offset_ >= demand_.request_end) return std::nullopt;
  Range range;
  for (Offset offset = std::max(next_offset_, demand_.window.begin); range.empty();) {
    const Range missing = missing_.find_first(stripe_, offset);
    next_offset_ = missing.begin;
    if (next_offset_ >= demand_.request_end) return std::nullopt;
    range = requested_.find_first_gap(missing);
    offset = missing.end;
  }
  next_offset_ = range.begin;
  // A window that ends within a block would divide every block.
  if (range.end > demand_.request_end && !demand_.is_repair && range.begin >= demand_.window.begin + kMiB * 2)
    return std::nullopt;
  range.end = std::min(range.end, demand_.request_end);
  if (range.empty()) return std::nullopt;
  Candidate* const supplier = select_supplier(range, now);
  is_blocked_ = supplier == nullptr;
  if (is_blocked_) return std::nullopt;
  range.end = std::min(range.end, range.begin + supplier->credit.get_group_size());
  if (supplier != router_.get_parent() && supplier->held.contains(range.begin))
    range.end = std::min(range.end, supplier->held.end);
  return Assignment{supplier, range};
}

void Lane::send_request(const Assignment& assignment, TimePoint now) {
  Candidate& supplier = *assignment.supplier;
  if (std::exchange(supplier.close_count, supplier.peer.get_close_count()) != supplier.close_count) {
    requested_.erase_all(supplier.requested);
    supplier.requested.clear();
  }
  if (supplier.requested.empty()) supplier.request_time = now;
  for (RangeSet* set : {&supplier.requested, &requested_}) set->insert(assignment.range);
  const bool may_wait = &supplier == router_.get_parent() || (!demand_.is_repair && router_.can_wait_at(supplier, now));
  supplier.peer.add_request(assignment.range, may_wait);
  next_offset_ = assignment.range.end;
}

Candidate* Lane::find_holder(Offset offset, const Candidate* excluded, TimePoint now, const auto& predicate) {
  const auto get_rank = [&](const Candidate& candidate) {
    return std::tuple(candidate.is_penalized(now), candidate.get_distance(), candidate.is_behind);
  };
  Candidate* best = nullptr;
  for (Candidate& candidate : router_.get_candidates()) {
    if (!candidate.holds(offset, now) || &candidate == excluded || !predicate(candidate)) continue;
    if (!best || get_rank(candidate) < get_rank(*best)) best = &candidate;
  }
  return best;
}

Candidate* Lane::find_site_peer(TimePoint now) {
  for (Candidate& candidate : router_.get_candidates()) {
    if (candidate.get_distance() <= Distance::kSite && candidate.is_usable(now) && !candidate.is_demoted(now))
      return &candidate;
  }
  return nullptr;
}

// A parent that lacks a byte is about to get it. The nodes that hold it already are nearer to the sender, so serving
// the parent's children too would delay the parent further. Repairs are too few for that.
bool Lane::may_bypass_parent(const Candidate& holder) const {
  const Candidate* const parent = router_.get_parent();
  if (!parent || &holder == parent || parent->route->prospect != Prospect::kRouted) return true;
  return holder.get_distance() < parent->get_distance() ||
         (holder.get_distance() == parent->get_distance() && demand_.is_repair && !holder.is_full);
}

Candidate* Lane::select_supplier(Range range, TimePoint now) {
  const Offset offset = range.begin;
  Candidate* const parent = router_.get_parent();
  const bool is_routed = parent && parent->route->prospect == Prospect::kRouted;
  const bool is_held = is_routed && parent->holds(offset, now);
  const bool is_overdue = offset < demand_.overdue_end || stall_.get_duration(now) >= kOverdueDelay;
  Candidate* first = find_holder(offset, nullptr, now, [&](const Candidate& other) {
    if (is_routed && other.is_penalized(now) && (is_held || !is_overdue)) return false;
    return is_held ? other.get_distance() < parent->get_distance() : may_bypass_parent(other);
  });
  if (!first && demand_.is_repair && parent &&
      context_.get_site(parent->peer.get_node()) != context_.get_site(context_.self) &&
      refused_.find_first_overlap(range).empty()) {
    first = find_site_peer(now);
  }
  if (!first) first = parent;
  // Requests that wait, as beyond the end of the log, must not block an earlier range that is missing again.
  if (!first || has_credit(*first, first->holds(offset, now) ? first->held.end : kMaxOffset)) return first;
  if (!is_overdue || !first->holds(offset, now)) return nullptr;

  if (Candidate* const holder = find_holder(offset, first, now, [&](const Candidate& other) {
        return other.get_distance() <= first->get_distance() && has_credit(other) && !other.is_penalized(now) &&
               !other.is_full;
      })) {
    return holder;
  }
  Candidate* const alternative = router_.find_alternative(*first, offset, now);
  return alternative && has_credit(*alternative) ? alternative : nullptr;
}

Offset Lane::find_held_end(Distance distance, TimePoint now) const {
  Offset end = needed_offset_;
  for (const Candidate& candidate : router_.get_candidates()) {
    if (candidate.get_distance() <= distance && candidate.is_usable(now)) end = std::max(end, candidate.held.end);
  }
  return end;
}

}  // namespace treecast
