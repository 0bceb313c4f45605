#include "protocol/pull/cursor.h"

#include <utility>

namespace treecast {
namespace {

/// Under a cap, a request is for at most this much time, and a late one may make up for as much.
constexpr Duration kPacingInterval = 25ms;
/// The answers that arrive within this time share a review.
constexpr Duration kMinReviewInterval = 4ms;

}  // namespace

Cursor::Cursor(const TransferContext& context, PeerTable& peers, const MissingBytes& missing, BudgetAccount& account,
               uint32_t index)
    : context_(context), missing_(missing), account_(account) {
  for (StripeIndex stripe = 0; stripe < context.layout.get_stripe_count(); ++stripe)
    lanes_.emplace_back(context, peers, missing, index, stripe);
}

void Cursor::poll(const CursorDemand& demand, PollTimer& timer) {
  const Range previous = std::exchange(window_, demand.window);
  const bool has_moved = window_.begin < previous.begin || window_.begin >= previous.end;
  if (has_moved && !window_.empty()) passed_ends_.clear();
  const bool is_review_due = (has_moved && !window_.empty()) ||
                             std::exchange(group_stripes_, demand.group_stripes) != demand.group_stripes ||
                             timer.now >= std::min(get_review_time(), latest_review_time_ + kHeartbeatInterval);
  if (is_review_due) update_overdue_end(demand.known_end, timer.now);
  if (is_review_due) is_held_back_ = demand.is_held_back && is_at_horizon(demand);
  for (StripeIndex stripe = 0; stripe < lanes_.size(); ++stripe) {
    const bool is_repair = (demand.group_stripes >> stripe & 1) != 0;
    const Offset horizon = std::max(demand.horizon, demand.awaited_ends[stripe]);
    lanes_[stripe].set_demand(
        {.window = window_,
         .request_end = is_repair ? std::min(window_.end, demand.lost_ends[stripe]) : std::min(window_.end, horizon),
         .known_end = demand.known_end,
         .overdue_end = overdue_end_,
         .behind_end = behind_end_,
         .is_held_back = is_held_back_,
         .is_repair = is_repair,
         .is_capped = std::min(demand.max_rate, account_.get_rate()) < kUnlimitedRate,
         .is_backlogged = demand.is_backlogged});
  }
  if (is_review_due) {
    PollTimer review_timer(timer.now);
    for (Lane& lane : lanes_) lane.review_requests(review_timer);
    review_time_ = review_timer.get_next_deadline();
    latest_review_time_ = timer.now;
  }
  send_requests(demand, timer);
  timer.schedule(get_review_time());
}

TimePoint Cursor::get_review_time() const { return std::max(review_time_, latest_review_time_ + kMinReviewInterval); }

Offset Cursor::find_position() const { return std::max(find_median_offset(false), find_median_offset(true)); }

Offset Cursor::find_median_offset(bool merges_parents) const {
  std::array<Offset, kMaxStripeCount> offsets;
  std::array<const Peer*, kMaxStripeCount> parents;
  ptrdiff_t count = 0;
  for (StripeIndex stripe = 0; stripe < lanes_.size(); ++stripe) {
    const Candidate* const parent = lanes_[stripe].get_router().get_parent();
    parents[count] = parent ? &parent->peer : nullptr;
    offsets[count] = missing_.find_first(stripe, window_.begin).begin;
    const ptrdiff_t index =
        merges_parents ? std::find(parents.begin(), parents.begin() + count, parents[count]) - parents.begin() : count;
    offsets[index] = std::min(offsets[index], offsets[count]);
    count += index == count ? 1 : 0;
  }
  std::nth_element(offsets.begin(), offsets.begin() + count / 2, offsets.begin() + count);
  return offsets[count / 2];
}

bool Cursor::is_at_horizon(const CursorDemand& demand) const {
  const uint64_t cycle_size = context_.layout.get_run_size() * lanes_.size();
  return lanes_.size() == 1 ||
         find_position() + cycle_size >= std::min({demand.horizon, window_.end, demand.known_end});
}

void Cursor::update_overdue_end(Offset known_end, TimePoint now) {
  Offset position = find_position();
  // One stripe has no others to compare with.
  if (const Candidate* parent = lanes_.front().get_router().get_parent();
      parent && lanes_.size() == 1 && parent->held.contains(position))
    position = std::max(position, parent->held.end);
  // Stripes that advance side by side are out of step by one block of each, unless they have all that exists.
  const uint64_t cycle_size = context_.layout.get_run_size() * lanes_.size();
  const bool is_complete = position >= known_end && known_end <= window_.end;
  position = std::min(position, window_.end);
  const Offset passed_end = is_complete ? known_end : Range{cycle_size, position}.size();
  passed_ends_.emplace_back(now, passed_end);
  while (passed_ends_.size() > 1 && now - passed_ends_[1].first >= kBehindDelay) passed_ends_.pop_front();
  const auto find_passed_end = [&](Duration delay) {
    Offset end = 0;
    for (const auto& [time, earlier_end] : passed_ends_) {
      if (now - time >= delay) end = std::min(earlier_end, position);
    }
    // On a fast link, the window holds less than `delay`.
    return std::max(end, Range{std::max(window_.size() * 3 / 4, cycle_size), position}.size());
  };
  overdue_end_ = find_passed_end(kOverdueDelay);
  behind_end_ = find_passed_end(kBehindDelay);
}

// A request is charged when it is sent. One that waits at its supplier would arrive in a burst with all others that
// wait, so only one quantum may do so. Its records tell how much more the supplier holds by then.
bool Cursor::fit_to_budget(Lane::Assignment& assignment) const {
  auto& [supplier, range] = assignment;
  const uint64_t quantum = account_.get_quantum();
  range.end = std::min(range.end, range.begin + quantum);
  if (supplier->held.contains(range.begin)) {
    range.end = std::min(range.end, supplier->held.end);
    return true;
  }
  const Range earlier{0, range.begin};
  const uint64_t waiting_size =
      supplier->requested.count_values(earlier) - supplier->requested.count_values(supplier->held.intersect(earlier));
  if (waiting_size > quantum / 2) return false;
  range.end = std::min(range.end, range.begin + quantum - waiting_size);
  return true;
}

void Cursor::send_requests(const CursorDemand& demand, PollTimer& timer) {
  const auto find_assignment = [&](StripeIndex stripe) {
    std::optional<Lane::Assignment> assignment = lanes_[stripe].find_assignment(timer.now);
    if (assignment && account_.is_charged(assignment->supplier->peer.get_node()) && !fit_to_budget(*assignment))
      assignment.reset();
    return assignment;
  };
  std::array<std::optional<Lane::Assignment>, kMaxStripeCount> assignments;
  for (StripeIndex stripe = 0; stripe < lanes_.size(); ++stripe) assignments[stripe] = find_assignment(stripe);
  while (true) {
    // The oldest range comes first, so that a cap does not stall the prefix.
    const auto oldest =
        std::ranges::min_element(std::span(assignments.data(), lanes_.size()), {},
                                 [](const auto& next) { return next ? next->range.begin : kMaxOffset; });
    if (!*oldest || !timer.is_due(pacer_.get_ready_time())) return;
    auto& [supplier, range] = **oldest;
    const StripeIndex stripe = context_.layout.get_stripe(range.begin);
    const bool is_charged = account_.is_charged(supplier->peer.get_node());
    if (is_charged && (!account_.has_balance() || !timer.is_due(account_.get_ready_time()))) {
      if (!account_.has_balance()) account_.add_demand();
      oldest->reset();
      continue;
    }
    range.end =
        std::min(range.end, range.begin + std::max(demand.max_rate.get_byte_count(kPacingInterval), kSmallBatchSize));
    lanes_[stripe].send_request(**oldest, timer.now);
    if (demand.max_rate < kUnlimitedRate)
      pacer_.record_transmission(range.size(), demand.max_rate, timer.now, kPacingInterval);
    if (is_charged) account_.charge_request(range.size(), timer.now);
    *oldest = find_assignment(stripe);
  }
}

}  // namespace treecast
