#pragma once

#include <map>

#include "protocol/transfer_context.h"

namespace treecast {

/// Finds the receiver that grants a site's budget. All members rank the site's receivers by a hash of their addresses,
/// and probe the first few. They select the first that already is a holder, or else the first that answers. A receiver
/// that returns therefore displaces nobody, and two holders merge as soon as their members can reach the first.
class HolderSelector {
 public:
  struct Candidate {
    Address address;
    bool is_self = false;
    bool has_answered = false;  ///< Since the latest restart().
    bool is_holder = false;
    /// Counts probes and not time, so that a pause of this process makes nobody seem silent.
    uint32_t unanswered_count = 0;
    TimePoint probe_time = kInfinitePast;
    Duration round_trip_time{};
    double delayed_share = 0;  ///< Of the recent answers.
  };

  explicit HolderSelector(Token token_mask) : token_mask_(token_mask) {}

  /// The candidates are the members of this node's site in any of these rosters.
  void set_rosters(const std::vector<const TransferContext*>& contexts);
  /// Forgets the answers. Call after a time without poll().
  void restart();
  void handle_reply(const BudgetReply& reply, TimePoint now);
  /// Sends the probes that are due through `context`, and selects the holder.
  void poll(const TransferContext& context, bool is_self_holder, PollTimer& timer);

  /// This node's own link is congested, so it answers no request, and the others select another holder.
  bool is_resigned(TimePoint now) const { return now < resignation_end_; }
  /// Null during an election.
  const Candidate* get_holder() const { return holder_rank_ ? &candidates_.at(*holder_rank_) : nullptr; }

 private:
  using Candidates = std::map<uint64_t, Candidate>;  ///< By rank.

  /// The end of the candidates that are probed.
  Candidates::iterator find_window_end();
  void probe_candidate(uint64_t rank, Candidate& candidate, const TransferContext& context, PollTimer& timer) const;
  /// True if the paths to most candidates are impaired.
  bool should_resign(Candidates::iterator window_end) const;
  void select_holder(Candidates::iterator window_end, TimePoint now);

  const Token token_mask_;  ///< A probe's token is the candidate's rank XOR this.
  Candidates candidates_;
  std::optional<uint64_t> holder_rank_;
  TimePoint resignation_end_ = kInfinitePast;
};

}  // namespace treecast
