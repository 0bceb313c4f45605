#pragma once

#include <functional>
#include <map>

#include "protocol/state/voter_list.h"
#include "protocol/timing.h"
#include "wire/state_messages.h"

namespace treecast {

/// Reads the records of a majority of a whole roster. Asks the members in turn, at a rate that the kernel's neighbour
/// table can sustain.
class MajorityRead {
 public:
  struct Callbacks {
    std::function<bool(const ObjectReference&)> is_merged;
    std::function<void(const Address&)> request_offer;
  };

  MajorityRead(std::shared_ptr<const Topology> topology, MemberIndex self)
      : topology_(std::move(topology)), self_(self), read_members_{Range::from_value(self)} {}

  /// `offer` must answer a request of this read.
  void record_offer(const Address& address, const StateOffer& offer);
  /// Returns true once a majority is read. Until `unconfirmed_deadline`, members that may have lost their record count
  /// only if every member is read. `is_unconfirmed` tells whether this member is one of them.
  bool poll(bool is_unconfirmed, TimePoint unconfirmed_deadline, const Callbacks& callbacks, PollTimer& timer);

 private:
  void send_due_requests(const Callbacks& callbacks, PollTimer& timer);

  std::shared_ptr<const Topology> topology_;
  MemberIndex self_;
  RangeSet read_members_;
  RangeSet unconfirmed_members_;
  std::map<Address, MemberIndex> asked_members_;
  std::map<MemberIndex, StateOffer> unmerged_offers_;
  size_t next_distance_ = 1;                ///< From self_ in the roster.
  TimePoint pass_time_ = kInfinitePast;     ///< When the next pass over the roster may begin.
  TimePoint request_time_ = kInfinitePast;  ///< When the next request may leave.
};

}  // namespace treecast
