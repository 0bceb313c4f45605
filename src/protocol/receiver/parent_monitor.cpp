#include "protocol/receiver/parent_monitor.h"

#include <utility>

namespace treecast {
namespace {

/// Backups are probed from kSuspicionTimeout on, so that one is ready at kParentTimeout.
constexpr Duration kSuspicionTimeout = 400ms;
constexpr Duration kParentTimeout = 700ms;
/// Stripe 0 carries the reports, so its failover must end before the sender may eject a silent member.
constexpr Duration kMaxReportDelayAllowance = 800ms;
/// A parent that is cut off upward keeps its children this long, while it or an ancestor searches.
constexpr Duration kDetachmentTimeout = 2500ms;
constexpr Duration kReportLossLifetime = 1s;
/// The parent's state is up to this old, and in that time a fast receiver can pass the parent's former window.
constexpr Duration kShortageTimeout = 3 * kHeartbeatInterval;
constexpr Duration kSlownessTimeoutPerMove = 2s;
constexpr Duration kMinHealthyTime = 5s;
constexpr int kMaxSlowParentCount = 6;
constexpr int kDepartureSlotCount = 12;
/// Longer than a move within a site takes, so that the next sibling sees the parent's new load.
constexpr Duration kOverloadSlotDuration = 35ms;

int draw_departure_slot(const TransferContext& context) {
  return static_cast<int>(context.environment.generate_random() % kDepartureSlotCount);
}

}  // namespace

std::string_view to_string(ParentProblem problem) {
  constexpr std::array kPredicates{"has no problem",       "is not the planned parent",         "has too many children",
                                   "has a congested path", "is cut off from the sender",        "is slow",
                                   "does not deliver",     "may have sent corrupt data",        "lacks the needed data",
                                   "answers late",         "does not accept or answer requests"};
  return kPredicates.at(static_cast<size_t>(problem));
}

ParentMonitor::ParentMonitor(const TransferContext& context, StripeIndex stripe)
    : context_(context), stripe_(stripe), departure_slot_(draw_departure_slot(context)) {}

ParentProblem ParentMonitor::diagnose_parent(const ParentBinding& binding, const ParentRequirement& requirement,
                                             bool is_out_of_order, TimePoint now) {
  using enum ParentProblem;
  const Duration silence = binding.get_silence(now) - get_delay_allowance(binding);
  if (binding.get_state() == ParentBinding::State::kRefused || silence >= kParentTimeout) return kDead;
  if (silence >= kSuspicionTimeout) return kSuspected;
  if (binding.get_state() != ParentBinding::State::kBound) return kNone;

  const HeadState& head = binding.get_head_state();
  const bool is_detached = !head.is_attached || now - report_loss_time_ < kReportLossLifetime;
  const Duration detached_time = detachment_.update(is_detached && context_.is_active(), now);
  if (shortage_.update(!requirement.is_supplied_by(head), now) > kShortageTimeout) return kUnsuitable;
  if (is_out_of_order && !requirement.is_independent(head)) return kUnsuitable;
  if (is_distrusted_) return kCorrupt;
  if (requirement.is_stalled) return kStalled;
  if (detached_time >= kDetachmentTimeout) return kDetached;
  if (slowness_.update(requirement.is_too_slow(head), now) > kSlownessTimeoutPerMove * slow_parent_count_) return kSlow;
  const Duration congestion_timeout = kHeartbeatInterval * (2 + departure_slot_) * (1 << slow_parent_count_);
  if (congestion_.update(requirement.is_path_congested, now) > congestion_timeout) return kCongested;
  if (binding.get_parent() == context_.topology->plan.get_parent(stripe_, context_.self)) return kNone;
  const Duration overload_time = overload_.update(requirement.is_overloaded(head), now);
  return overload_time > kOverloadSlotDuration * departure_slot_ ? kOverloaded : kUnplanned;
}

void ParentMonitor::record_move(ParentProblem problem) {
  detachment_ = shortage_ = slowness_ = congestion_ = overload_ = {};
  // Two children with the same slot would move back and forth together.
  departure_slot_ = draw_departure_slot(context_);
  // A first slow period may be transient, and the parent itself reports its end, so it causes no back-off.
  // In a stream, an early return gains no speed and risks the child's ejection.
  if (problem == ParentProblem::kSlow && !context_.is_stream() && !std::exchange(has_left_slow_parent_, true)) return;
  if (is_load_symptom(problem)) slow_parent_count_ = std::min(slow_parent_count_ + 1, kMaxSlowParentCount);
}

bool ParentMonitor::is_unreported(TimePoint now) const { return now - report_loss_time_ < kDetachmentTimeout; }

Duration ParentMonitor::get_delay_allowance(const ParentBinding& binding) const {
  const Duration allowance = 2 * binding.get_round_trip_time();
  return stripe_ == 0 ? std::min(allowance, kMaxReportDelayAllowance) : allowance;
}

Duration ParentMonitor::get_min_healthy_time() const { return kMinHealthyTime * (1 << 2 * slow_parent_count_); }

}  // namespace treecast
