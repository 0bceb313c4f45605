#pragma once

#include "protocol/receiver/parent_binding.h"
#include "protocol/receiver/parent_requirement.h"

namespace treecast {

/// Reasons to look for another parent, in ascending order of urgency.
enum class ParentProblem : uint8_t {
  kNone,
  kUnplanned,
  kOverloaded,  ///< Not the planned parent, and relays more stripes than the plan gives a head.
  kCongested,
  kDetached,
  kSlow,
  kStalled,
  kCorrupt,
  kUnsuitable,
  kSuspected,
  kDead
};

/// Returns a predicate whose subject is the parent, such as "is slow".
std::string_view to_string(ParentProblem problem);

/// True if the parent works, and a better one may exist.
constexpr bool is_optimization(ParentProblem problem) { return problem <= ParentProblem::kOverloaded; }
/// True for the problems that a busy network or host also causes in a healthy tree.
constexpr bool is_load_symptom(ParentProblem problem) {
  return problem == ParentProblem::kCongested || problem == ParentProblem::kSlow;
}

/// Watches the current parent of one stripe.
class ParentMonitor {
 public:
  /// Requires context.topology.
  ParentMonitor(const TransferContext& context, StripeIndex stripe);

  /// Returns the most urgent problem. `is_out_of_order`: the parent follows the child in the stripe's order.
  ParentProblem diagnose_parent(const ParentBinding& binding, const ParentRequirement& requirement,
                                bool is_out_of_order, TimePoint now);
  /// Call when the child leaves the parent because of `problem`.
  void record_move(ParentProblem problem);
  /// The sender lacks this member's reports, so the parent counts as detached whatever its heartbeats say.
  void record_report_loss(TimePoint now) { report_loss_time_ = now; }
  /// A distrusted parent may have sent corrupt bytes.
  void set_distrusted(bool is_distrusted) { is_distrusted_ = is_distrusted; }

  /// True if the sender recently lacked this member's reports.
  bool is_unreported(TimePoint now) const;
  /// True if earlier moves away from slow parents or congested paths delay further moves.
  bool is_backing_off() const { return slow_parent_count_ > 0; }
  /// What timeouts add for the path's delay.
  Duration get_delay_allowance(const ParentBinding& binding) const;
  /// How long a more preferred parent must be healthy before the child returns to it.
  Duration get_min_healthy_time() const;

 private:
  const TransferContext& context_;
  StripeIndex stripe_;
  /// Random. The children of a busy parent leave at different times, so that the rest can stay.
  int departure_slot_;
  TimePoint report_loss_time_ = kInfinitePast;
  bool is_distrusted_ = false;
  ConditionTimer detachment_;
  ConditionTimer shortage_;
  ConditionTimer slowness_;
  ConditionTimer congestion_;
  ConditionTimer overload_;
  bool has_left_slow_parent_ = false;
  int slow_parent_count_ = 0;  ///< Moves away from slow parents. Each delays the next move or return.
};

}  // namespace treecast
