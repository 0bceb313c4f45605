#pragma once

#include "protocol/receiver/parent_binding.h"
#include "protocol/receiver/parent_candidates.h"
#include "protocol/receiver/site_bypass.h"
#include "protocol/receiver/site_trial.h"

namespace treecast {

/// Chooses the parent of one binding. A search probes the candidates that could be better than the present parent, and
/// ranks all of them by one cost: fitness, then distance, then load, then the plan's order.
///
/// Distance ranks above load, and a predecessor that is level with the child is as fit as a node that is far ahead.
/// Members that lack the same bytes behind one link therefore bring them across it once.
class ParentSelector {
 public:
  ParentSelector(const TransferContext& context, StripeIndex stripe, BindingRole role)
      : context_(context),
        stripe_(stripe),
        role_(role),
        probe_token_(context.generate_token()),
        site_bypass_(context, stripe) {}

  /// Returns true if `heartbeat` answers one of this selector's probes.
  bool handle_reply(const Heartbeat& heartbeat, MemberIndex origin, const ParentRequirement& requirement,
                    TimePoint now);
  /// Call for each heartbeat of the present parent.
  void assess_parent(MemberIndex parent, const HeadState& head, const ParentRequirement& requirement) {
    parent_fitness_ = requirement.assess_head(head, compute_distance(context_, parent), is_parent_out_of_order_, true);
  }
  /// The parent may have sent corrupt bytes, or the sender lacks the reports that it should pass on.
  void distrust_parent() { is_distrusted_ = true; }
  /// Returns the node to bind to in place of `binding`, if any.
  std::optional<MemberIndex> poll(const ParentBinding& binding, const ParentRequirement& requirement, TimePoint now);

  bool is_searching() const { return search_.has_value(); }
  bool is_parent_out_of_order() const { return is_parent_out_of_order_; }
  /// See Request::is_starved.
  bool is_starved(TimePoint now) const;
  /// True if repeated searches have found the needed bytes trimmed, and no node that holds them.
  bool is_data_expired() const;
  /// The end of the latest search which showed that no shared link limits a slow member with a single stripe.
  TimePoint get_own_limit_time() const { return own_limit_time_; }

 private:
  /// Reasons to search, in ascending order of urgency.
  enum class Problem : uint8_t { kNone, kImprovable, kSlowPath, kUnfit, kStalled, kDistrusted, kSilent };

  struct Search {
    TimePoint probe_time = kInfinitePast;
    uint32_t round_count = 0;
  };
  /// Compared field by field. The first of equal candidates wins.
  struct Cost {
    Fitness fitness = Fitness::kGood;
    uint32_t risk = 0;
    Distance distance = Distance::kHost;
    bool is_slow = false;
    uint32_t load = 0;  ///< Rises with the relayed stripes beyond the plan's.

    auto operator<=>(const Cost&) const = default;
  };
  struct Inputs {
    const ParentBinding& binding;
    const ParentRequirement& requirement;
    TimePoint now;
  };

  Problem diagnose_parent(const Inputs& inputs);
  bool is_improvable(const Inputs& inputs) const;
  bool start_search(const Inputs& inputs);
  bool is_reply_expected(TimePoint now) const;
  Duration estimate_reply_delay(const ParentBinding& binding) const;
  void send_probes(const Inputs& inputs);
  bool should_probe_sender(const Inputs& inputs) const;
  /// True if this member's position in the stripe's order selects it to probe the sender in this search.
  bool draw_sender_probe(const Inputs& inputs) const;
  /// The same for the reports of a rack that has long been detached.
  bool draw_report_probe(const Inputs& inputs) const;
  Fitness get_fitness(const ParentCandidate& candidate, const Inputs& inputs) const;
  bool is_parent_faulty(const Inputs& inputs) const;
  /// True if an earlier member of this site answers, and is neither slow by its own fault nor bypassed.
  bool has_site_predecessor(const Inputs& inputs) const;
  bool is_bypassed(const ParentCandidate& candidate, const Inputs& inputs) const {
    return site_bypass_.is_bypassed(candidate, inputs.binding, inputs.requirement, inputs.now);
  }
  /// True if a single stripe should come from this predecessor in the site, although it is slow.
  bool is_preferred_site_parent(const ParentCandidate& candidate, const Inputs& inputs) const;
  void update_site_trial(const ParentCandidate& parent, const ParentCandidate& selected, const Inputs& inputs);
  bool is_replacement_entry(const Inputs& inputs) const;
  /// True for a replacement entry, and for a former one that has yielded to a predecessor that does not deliver.
  bool needs_level_parent(const Inputs& inputs) const {
    return is_replacement_entry(inputs) || (was_replacement_entry_ && is_starved(inputs.now));
  }
  uint32_t compute_overload(uint32_t relay_count, const Inputs& inputs) const;
  bool is_parent_overloaded(const Inputs& inputs) const {
    return compute_overload(inputs.binding.get_head_state().relay_count, inputs) > 0;
  }
  /// True if a single stripe's parent may be what makes the member slow.
  static bool is_parent_slow_too(const Inputs& inputs) {
    return inputs.requirement.is_slow_unstriped() && inputs.binding.get_head_state().is_slow;
  }
  Cost compute_cost(const ParentCandidate& candidate, const Inputs& inputs) const;
  std::optional<MemberIndex> finish_search(const ParentCandidate& best, const Inputs& inputs);
  /// True if the member did not keep up with its latest parent in the site, and a member of its rack that is not slow
  /// is far ahead. If none of the rack answers, the site takes its place. If none of the site does, no link is shared.
  bool is_own_limit_proven(const Inputs& inputs) const;
  void count_trimmed_search(const Inputs& inputs);
  void schedule_search(Duration interval, TimePoint now);
  double draw_fraction() const;

  const TransferContext& context_;
  StripeIndex stripe_;
  BindingRole role_;
  Token probe_token_;
  std::vector<ParentCandidate> candidates_;  ///< Loaded by the first search.
  SiteBypass site_bypass_;

  Fitness parent_fitness_ = Fitness::kGood;
  bool is_parent_out_of_order_ = false;
  bool is_distrusted_ = false;
  bool was_replacement_entry_ = false;
  /// Before it, kImprovable and kSlowPath are ignored, except that a replacement entry probes its planned parent.
  TimePoint optional_move_time_ = kInfinitePast;
  bool was_site_parent_ahead_ = false;  ///< At the end of the latest search from a parent in the site.
  TimePoint own_limit_time_ = kInfinitePast;
  SiteTrial site_trial_;
  ConditionTimer unfitness_;
  ConditionTimer starvation_;  ///< Continues across changes of the parent.

  Problem problem_ = Problem::kNone;
  std::optional<Search> search_;
  TimePoint search_time_ = kInfinitePast;  ///< The earliest start of the next search.
  uint32_t failed_search_count_ = 0;
  std::optional<Offset> needed_offset_;
  uint32_t trimmed_search_count_ = 0;  ///< Consecutive searches that found needed_offset_ trimmed.
};

}  // namespace treecast
