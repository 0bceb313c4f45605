#pragma once

#include <functional>

#include "protocol/head/child_binding.h"

namespace treecast {

/// The parent's role, at the sender and at every receiver: admits children, answers probes and serves requests.
class RepairHead {
 public:
  /// Returns nullopt if the node cannot serve children.
  using StateProvider = std::function<std::optional<HeadState>(const Probe& probe, TimePoint now)>;

  using MemberPredicate = std::function<bool(MemberIndex member, TimePoint now)>;

  RepairHead(const TransferContext& context, StateProvider get_state)
      : context_(context), get_state_(std::move(get_state)) {}

  /// `origin` must be a roster member. Replies go to its roster address, whatever the source address.
  void handle_probe(const Probe& probe, MemberIndex origin, TimePoint now) const;
  void handle_request(const Request& request, MemberIndex origin, const Address& source_address, TimePoint now);
  void handle_unbind(const Unbind& unbind);
  /// Members for which `predicate` holds may exceed the adoption limit in the stripe that carries reports.
  void reserve_adoptions_for(MemberPredicate predicate) { has_reservation_ = std::move(predicate); }
  /// Limits the sum of the back-fill bindings.
  void set_backfill_rate(Rate rate) { backfill_rate_ = rate; }
  /// Call when this node receives bytes, so that it forwards those that children are waiting for.
  void handle_arrival(Range offsets);
  void poll(const ServedLog& log, PollTimer& timer);

  const std::vector<ChildBinding>& get_bindings() const { return bindings_; }
  const ChildBinding* find_binding(Token parent_token) const;
  /// True if `member` has recently renewed a binding, under the current announcement.
  bool has_live_child(MemberIndex member, TimePoint now) const;
  /// True if a child in this site receives the group from another node.
  bool has_child_in_group(TimePoint now) const;
  /// Members whose name is also in use at an address that is not the roster's.
  RangeSet find_duplicate_names(TimePoint now) const;

  static bool is_live(const ChildBinding& binding, TimePoint now) {
    return binding.is_confirmed() && binding.get_silence(now) < kLivenessTimeout &&
           binding.get_unacknowledged_time() < kAcknowledgmentTimeout;
  }

 private:
  static constexpr Duration kLivenessTimeout = 1s;
  /// A child that sends but does not receive renews its requests indefinitely, with a constant flow limit.
  static constexpr Duration kAcknowledgmentTimeout = 2s;

  std::optional<HeadState> get_state(const Probe& probe, TimePoint now) const;
  bool can_adopt(const Probe& probe, MemberIndex member, TimePoint now) const;
  void send_state(const Probe& probe, MemberIndex member, const std::optional<HeadState>& state,
                  bool is_accepting) const;
  void send_batches(const ServedLog& log, PollTimer& timer);
  void remove_stale_bindings(TimePoint now);
  Offset get_lowest_needed_offset(const ServedLog& log, TimePoint now) const;

  const TransferContext& context_;
  StateProvider get_state_;
  MemberPredicate has_reservation_;
  std::vector<ChildBinding> bindings_;
  std::vector<Token> foreign_bindings_;  ///< Parent tokens of the bindings requested from another address.
  Pacer pacer_;
  Pacer backfill_pacer_;
  Rate backfill_rate_ = kUnlimitedRate;
  size_t next_child_index_ = 0;
  TimePoint maintenance_time_ = kInfinitePast;
};

}  // namespace treecast
