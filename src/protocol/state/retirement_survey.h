#pragma once

#include <map>

#include "protocol/environment.h"
#include "protocol/timing.h"
#include "topology/roster.h"

namespace treecast {

/// Asks a sample of the roster for the retirements that the sender's current key has not signed.
class RetirementSurvey {
 public:
  struct Entry {
    Signed<Decision> retirement;  ///< Not yet verified.
    size_t holder_count = 0;
  };

  RetirementSurvey(Environment& environment, const Roster& roster, const PublicKey& signing_key, uint8_t dscp);

  void handle_message(const Message& message, TimePoint now);
  /// Returns true once at least half of the sample has listed all its retirements.
  bool poll(PollTimer& timer);
  const std::map<Signature, Entry>& get_entries() const { return entries_; }
  bool is_majority(size_t member_count) const { return 2 * member_count > queries_.size(); }

 private:
  struct Query {
    Address address;
    RetirementQuery message;
    TimePoint send_time = kInfinitePast;  ///< kInfiniteFuture once the member's list has ended.
  };

  Environment& environment_;
  std::vector<Query> queries_;
  std::map<Signature, Entry> entries_;
  size_t finished_count_ = 0;
  TimePoint deadline_ = kInfiniteFuture;
};

}  // namespace treecast
