#pragma once

#include "protocol/receiver/parent_binding.h"
#include "protocol/receiver/parent_candidates.h"

namespace treecast {

/// Chooses a member's parent in the report tree. A search probes the candidates that could be better than the present
/// parent, and ranks all of them by one cost: fitness, then distance, then the plan's order.
class ParentSelector {
 public:
  ParentSelector(const TransferContext& context, PeerMonitors& peers)
      : context_(context), peers_(peers), probe_token_(context.generate_token()) {}

  /// Returns true if `heartbeat` answers one of this selector's probes.
  bool handle_reply(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now);
  /// Call for each heartbeat of the present parent.
  void assess_parent(const HeadState& head) { parent_fitness_ = assess_head(head, is_parent_out_of_order_); }
  /// The sender lacks the reports that the parent should pass on.
  void distrust_parent() { is_distrusted_ = true; }
  /// Returns the node to bind to in place of `binding`, if any. `is_dormant`: the sender has long been silent.
  std::optional<MemberIndex> poll(const ParentBinding& binding, bool is_dormant, TimePoint now);

  bool is_searching() const { return search_.has_value(); }
  bool is_parent_out_of_order() const { return is_parent_out_of_order_; }
  /// See Request::is_starved.
  bool is_starved(TimePoint now) const;

 private:
  /// Reasons to search, in ascending order of urgency.
  enum class Problem : uint8_t { kNone, kImprovable, kUnfit, kDistrusted, kSilent };

  struct Search {
    TimePoint probe_time = kInfinitePast;
    uint32_t round_count = 0;
  };
  /// Compared field by field. The first of equal candidates wins.
  struct Cost {
    Fitness fitness = Fitness::kGood;
    uint32_t risk = 0;
    Distance distance = Distance::kHost;
    bool is_ejected = false;
    uint32_t rank = 0;  ///< The planned parent, the present one, and then the others.

    auto operator<=>(const Cost&) const = default;
  };
  struct Inputs {
    const ParentBinding& binding;
    bool is_dormant;
    TimePoint now;
  };

  Problem diagnose_parent(const Inputs& inputs);
  bool start_search(TimePoint now);
  bool is_reply_expected(TimePoint now) const;
  void send_probes(const Inputs& inputs);
  bool should_probe_sender(const Inputs& inputs) const;
  /// True if the position of this member's rack, which has long been detached, selects it to probe the sender.
  bool draw_sender_probe(const Inputs& inputs) const;
  Fitness get_fitness(const ParentCandidate& candidate, const Inputs& inputs) const;
  Cost compute_cost(const ParentCandidate& candidate, const Inputs& inputs) const;
  std::optional<MemberIndex> finish_search(const ParentCandidate& best, const Inputs& inputs);
  double draw_fraction() const;

  const TransferContext& context_;
  PeerMonitors& peers_;
  Token probe_token_;
  std::vector<ParentCandidate> candidates_;  ///< Loaded by the first search.

  Fitness parent_fitness_ = Fitness::kGood;
  bool is_parent_out_of_order_ = false;
  bool is_distrusted_ = false;
  TimePoint optional_move_time_ = kInfinitePast;  ///< Before it, kImprovable is ignored.
  ConditionTimer unfitness_;
  ConditionTimer starvation_;  ///< Continues across changes of the parent.

  Problem problem_ = Problem::kNone;
  std::optional<Search> search_;
  TimePoint search_time_ = kInfinitePast;  ///< The earliest start of the next search.
  uint32_t failed_search_count_ = 0;
};

}  // namespace treecast
