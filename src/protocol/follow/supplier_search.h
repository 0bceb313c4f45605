#pragma once

#include "protocol/follow/follow_link.h"

namespace treecast {

/// Asks several nodes at once for a fetch, and selects the first in their order that accepts.
class SupplierSearch {
 public:
  SupplierSearch(Environment& environment, const std::vector<Address>& addresses, const Service& service,
                 FollowRequest request, TimePoint now);

  /// Returns true once the search has ended.
  bool poll(PollTimer& timer);
  /// After the end: the link to the selected node, or nullptr if there is none.
  FollowLink* find_result();

 private:
  enum class State : uint8_t { kPending, kAccepted, kFailed };
  struct Attempt {
    FollowLink link;
    State state = State::kPending;
  };

  State poll_attempt(FollowLink& link, PollTimer& timer);

  const FollowRequest request_;
  const TimePoint deadline_;  ///< For the nodes that lack the log.
  std::vector<Attempt> attempts_;
};

}  // namespace treecast
