#pragma once

#include <functional>

#include "protocol/head/child_binding.h"

namespace treecast {

/// A parent in the report tree, at the sender and at every receiver: admits children, and answers their probes and
/// requests.
class ReportHead {
 public:
  /// Returns nullopt if the node cannot pass on reports.
  using StateProvider = std::function<std::optional<HeadState>(TimePoint now)>;
  using MemberPredicate = std::function<bool(MemberIndex member, TimePoint now)>;

  ReportHead(const TransferContext& context, StateProvider get_state)
      : context_(context), get_state_(std::move(get_state)) {}

  /// `origin` must be a roster member. Replies go to its roster address, whatever the source address.
  void handle_probe(const Probe& probe, MemberIndex origin, TimePoint now) const;
  void handle_request(const Request& request, MemberIndex origin, const Address& source_address, TimePoint now);
  void handle_unbind(const Unbind& unbind);
  /// Members for which `predicate` holds may exceed the adoption limit.
  void reserve_adoptions_for(MemberPredicate predicate) { has_reservation_ = std::move(predicate); }
  void poll(PollTimer& timer);

  const std::vector<ChildBinding>& get_bindings() const { return bindings_; }
  const ChildBinding* find_binding(Token parent_token) const;
  /// True if `member` has recently renewed a binding, under the current announcement.
  bool has_live_child(MemberIndex member, TimePoint now) const;
  /// True if most live children report a policer on the group.
  bool is_group_policed(TimePoint now) const;
  /// Members whose name is also in use at an address that is not the roster's.
  RangeSet find_duplicate_names(TimePoint now) const;

 private:
  bool can_adopt(MemberIndex member, bool is_starved, TimePoint now) const;
  void send_state(Token child_token, MemberIndex member, const std::optional<HeadState>& state,
                  bool is_accepting) const;
  void remove_stale_bindings(TimePoint now);

  const TransferContext& context_;
  StateProvider get_state_;
  MemberPredicate has_reservation_;
  std::vector<ChildBinding> bindings_;
  std::vector<Token> foreign_bindings_;  ///< Parent tokens of the bindings requested from another address.
  TimePoint maintenance_time_ = kInfinitePast;
};

}  // namespace treecast
