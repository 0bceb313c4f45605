#pragma once

#include "protocol/environment.h"
#include "protocol/polling/fleet_poller.h"
#include "topology/roster.h"

namespace treecast {

/// Asks up to kMaxSampleSize members whether their key files exclude a name from the scope of a sender's key, before a
/// command changes anything. It only serves the error message: each member enforces the scope by itself.
class ScopeSurvey {
 public:
  /// The survey sets query.token.
  ScopeSurvey(Environment& environment, const Roster& roster, ScopeQuery query);

  void handle_message(const Message& message, TimePoint now);
  /// Returns true once a member has accepted the key, is_refused() holds, or no further answer can arrive.
  bool poll(PollTimer& timer);

  /// True if most of the sample has refused the key.
  bool is_refused() const { return 2 * refusing_names_.size() > sample_.size(); }
  const std::vector<std::string>& get_refusing_names() const { return refusing_names_; }
  size_t get_sample_size() const { return sample_.size(); }

 private:
  Environment& environment_;
  ScopeQuery query_;  ///< The query to member i of the sample has this token plus i.
  const std::vector<const Member*> sample_;
  FleetPoller poller_;
  std::vector<std::string> refusing_names_;
  bool has_acceptance_ = false;
};

}  // namespace treecast
