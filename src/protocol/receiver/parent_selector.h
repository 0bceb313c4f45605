#pragma once

#include "protocol/receiver/parent_candidates.h"

namespace treecast {

/// Failover for one stripe. A search probes the planned parent and the backups in parallel, and takes the first, in
/// plan order, that solves the problem. Only if none does, it widens to the sender and to neighbours that may be later
/// in the stripe's order; those are used only while they hold the needed bytes or have a path to the sender.
class ParentSelector {
 public:
  /// Requires context.topology.
  ParentSelector(const TransferContext& context, StripeIndex stripe)
      : context_(context), stripe_(stripe), probe_token_(context.generate_token()), monitor_(context, stripe) {}

  /// Returns true if `heartbeat` answers one of this selector's probes.
  bool handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now);
  void handle_report_loss(TimePoint now) { monitor_.record_report_loss(now); }
  /// The current parent may have sent corrupt bytes.
  void distrust_parent() { monitor_.set_distrusted(true); }
  /// Returns the node to bind to in place of `binding`, if any.
  std::optional<MemberIndex> poll(const ParentBinding& binding, const ParentRequirement& requirement, TimePoint now);

  bool is_searching() const { return search_start_time_.has_value(); }
  bool is_out_of_order(MemberIndex parent) const;
  /// True if repeated searches found that the needed bytes are trimmed everywhere.
  bool is_data_expired() const;

 private:
  /// The inputs of one poll.
  struct SearchInputs {
    const ParentBinding& binding;
    const ParentRequirement& requirement;
    bool is_parent_out_of_order = false;
    TimePoint now;
  };

  /// How a search may use the sender, which a whole fleet with one problem would overload.
  struct SenderAccess {
    uint64_t prober_count = kMaxMemberCount;  ///< How many members would probe it if all had this problem.
    bool is_preferred = false;                ///< Its reply takes precedence over those of all other candidates.
  };

  bool start_search(const SearchInputs& inputs);
  SenderAccess get_sender_access(const SearchInputs& inputs) const;
  void send_probes(const SearchInputs& inputs);
  std::optional<MemberIndex> select_replacement(const SearchInputs& inputs) const;
  std::optional<MemberIndex> select_less_loaded(const SearchInputs& inputs) const;
  std::optional<MemberIndex> select_more_preferred(const SearchInputs& inputs);
  /// Ends a search that found no solution.
  std::optional<MemberIndex> select_last_resort(const SearchInputs& inputs);
  Distance get_max_distance(const SearchInputs& inputs) const;
  bool has_capacity(const ParentCandidate& candidate, const SearchInputs& inputs) const;
  bool has_replied(const ParentCandidate& candidate) const { return candidate.reply_time >= *search_start_time_; }
  bool is_solution(const ParentCandidate& candidate, const ParentRequirement& requirement) const {
    return has_replied(candidate) && candidate.solves_problem(problem_, requirement);
  }

  const TransferContext& context_;
  StripeIndex stripe_;
  Token probe_token_;
  ParentMonitor monitor_;
  std::vector<ParentCandidate> candidates_;  ///< Loaded by the first search.
  std::optional<TimePoint> search_start_time_;
  TimePoint probe_time_ = kInfinitePast;
  TimePoint search_end_time_ = kInfinitePast;
  ParentProblem problem_ = ParentProblem::kNone;
  uint32_t failed_search_count_ = 0;
  uint32_t declined_search_count_ = 0;  ///< Failed searches that found a solution only in another site.
  std::optional<Offset> needed_offset_;
  uint32_t trimmed_search_count_ = 0;  ///< Consecutive searches that found needed_offset_ trimmed.
};

}  // namespace treecast
