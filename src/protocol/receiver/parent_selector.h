#pragma once

#include "protocol/receiver/parent_binding.h"

namespace treecast {

/// What a child needs from a parent in one stripe.
struct ParentRequirement {
  std::optional<Offset> needed_offset;  ///< nullopt if the child only reports.
  uint64_t lag_allowance = 0;           ///< A parent this far behind the child is still in step with it.
  bool tolerates_slow_parent = false;   ///< The child is slow too, so a faster parent would gain it nothing.
  bool is_path_congested = false;       ///< The path from this parent, and no other, holds the child back.
  bool is_stalled = false;              ///< needed_offset was sent long ago and has not arrived.
  bool is_dormant = false;
};

/// Failover for one stripe. A search probes the planned parent and the backups in parallel, and takes the first, in
/// plan order, that solves the problem. Only if none does, it widens to the sender and to neighbours that may be later
/// in the stripe's order; those are used only while they hold the needed bytes or have a path to the sender.
class ParentSelector {
 public:
  /// Requires context.topology.
  ParentSelector(const TransferContext& context, StripeIndex stripe)
      : context_(context), stripe_(stripe), probe_token_(context.generate_token()) {}

  /// Returns true if `heartbeat` answers one of this selector's probes.
  bool handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now);
  /// The sender lacks this member's reports, so the parent counts as detached whatever its heartbeats say.
  void handle_report_loss(TimePoint now) { report_loss_time_ = now; }
  /// The current parent may have sent corrupt bytes.
  void distrust_parent() { is_parent_distrusted_ = true; }
  /// Returns the node to bind to in place of `binding`, if any.
  std::optional<MemberIndex> poll(const ParentBinding& binding, const ParentRequirement& requirement, TimePoint now);

  bool is_searching() const { return search_start_time_.has_value(); }
  bool is_out_of_order(MemberIndex parent) const;
  /// True if repeated searches found that the needed bytes are trimmed everywhere.
  bool is_data_expired() const;

 private:
  /// In ascending order of urgency.
  enum class Problem : uint8_t {
    kNone,
    kUnplanned,
    kCongested,
    kDetached,
    kSlow,
    kStalled,
    kCorrupt,
    kUnsuitable,
    kSuspected,
    kDead
  };

  struct Candidate {
    MemberIndex node = 0;
    bool is_out_of_order = false;
    bool is_accepting = false;
    HeadState state;
    TimePoint reply_time = kInfinitePast;
    ConditionTimer health;
  };

  Problem diagnose_parent(const ParentBinding& binding, const ParentRequirement& requirement, TimePoint now);
  static bool is_load_symptom(Problem problem) { return problem == Problem::kCongested || problem == Problem::kSlow; }
  static bool is_solution(const Candidate& candidate, Problem problem, const ParentRequirement& requirement);
  std::optional<MemberIndex> select_candidate(const ParentBinding& binding, Problem problem,
                                              const ParentRequirement& requirement, TimePoint now) const;
  std::optional<MemberIndex> select_improvement(MemberIndex parent, const ParentRequirement& requirement,
                                                TimePoint now);
  std::optional<MemberIndex> finish_search(const ParentBinding& binding, Problem problem,
                                           const ParentRequirement& requirement, TimePoint now);
  void send_probes(const ParentBinding& binding, Problem problem, TimePoint now);
  void load_candidates();
  bool has_replied(const Candidate& candidate) const { return candidate.reply_time >= *search_start_time_; }
  /// What timeouts add for the path's delay.
  Duration get_delay_allowance(const ParentBinding& binding) const;
  /// 0 for the same host, 1 for the same rack, 2 for the same site and 3 otherwise.
  int get_distance(MemberIndex node) const;

  const TransferContext& context_;
  StripeIndex stripe_;
  Token probe_token_;
  std::vector<Candidate> candidates_;  ///< Most preferred first. Loaded by the first search.
  std::optional<TimePoint> search_start_time_;
  TimePoint report_loss_time_ = kInfinitePast;
  TimePoint probe_time_ = kInfinitePast;
  TimePoint search_end_time_ = kInfinitePast;
  Problem unsolved_problem_ = Problem::kNone;
  uint32_t failed_search_count_ = 0;
  uint32_t declined_search_count_ = 0;  ///< Failed searches that found a solution only in another site.
  std::optional<Offset> needed_offset_;
  uint32_t trimmed_search_count_ = 0;  ///< Consecutive searches that found needed_offset_ trimmed.
  bool is_parent_distrusted_ = false;
  ConditionTimer detachment_;
  ConditionTimer shortage_;
  ConditionTimer slowness_;
  ConditionTimer congestion_;
  uint32_t congestion_count_ = 0;  ///< Moves away from slow parents. Each delays the next move or return.
};

}  // namespace treecast
