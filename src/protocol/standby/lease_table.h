#pragma once

#include <map>

#include "base/time.h"
#include "wire/standby_messages.h"

namespace treecast {

constexpr Duration kLeaseDuration = 5s;

/// A member's leases, one for each dataset and stream. A standby starts a run only with the leases of a majority, and
/// renews them until it has announced that run. Leases only prevent collisions, and generations and fences decide
/// those, so leases are not stored.
class LeaseTable {
 public:
  /// Returns the holder, or 0 if there is none. A query that returns a lease still gets its own id.
  /// `run_generation` identifies the member's latest run of the name. Another run ends the lease.
  uint64_t handle_query(const LeaderQuery& query, uint64_t run_generation, TimePoint now) {
    std::erase_if(leases_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
    Lease& lease = leases_[{query.kind, query.name}];
    if (lease.run_generation != run_generation) lease = {.run_generation = run_generation};
    if (lease.holder_id == 0 && query.requests_lease) lease.holder_id = query.candidate_id;
    if (lease.holder_id == query.candidate_id) lease.expiry_time = query.requests_lease ? now + kLeaseDuration : now;
    return lease.holder_id;
  }

 private:
  struct Lease {
    uint64_t holder_id = 0;
    uint64_t run_generation = 0;
    TimePoint expiry_time = kInfinitePast;
  };

  std::map<std::pair<TransferKind, std::string>, Lease> leases_;
};

}  // namespace treecast
