#pragma once

#include <deque>

#include "base/address.h"
#include "protocol/rate/pacer.h"
#include "protocol/timing.h"
#include "wire/budget_messages.h"

namespace treecast {

/// The budget holder's part: grants the requests of a site's members, one after another at the site's rate. Streams
/// come first. Each member has one request for each transfer, so the order of arrival is a round robin.
class GrantQueue {
 public:
  struct Entry {
    BudgetRequest request;
    std::optional<Address> address;  ///< Unset for this node's own request.
    TimePoint renewal_time;
  };

  /// A repeated request keeps its position. Requires a nonzero size and rate.
  void add_request(const BudgetRequest& request, const std::optional<Address>& address, TimePoint now);
  /// Removes and returns the next request, once the previous grant has had its time.
  std::optional<Entry> take_grant(PollTimer& timer);
  /// True if there was a request recently.
  bool is_in_use(TimePoint now) const;

 private:
  std::deque<Entry> streams_;
  std::deque<Entry> pushes_;
  uint64_t overtaking_size_ = 0;  ///< Granted to streams while the first of pushes_ has waited.
  Pacer pacer_;
  TimePoint request_time_ = kInfinitePast;
};

}  // namespace treecast
