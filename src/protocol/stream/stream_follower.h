#pragma once

#include <deque>

#include "protocol/log_store.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Follows the sender's position in a stream at a member, for the job gate and the member's lag.
class StreamFollower {
 public:
  StreamFollower(TransferContext& context, Replica& replica, TimePoint now)
      : context_(context), replica_(replica), complete_time_(now) {}

  /// Takes an authentic heartbeat of this generation.
  void handle_heartbeat(const Heartbeat& heartbeat, TimePoint now);
  void poll();

  /// The latest time for which the member is known to hold all that the sender had, or the session's start.
  TimePoint get_complete_time() const { return complete_time_; }

 private:
  struct Statement {
    TimePoint time;
    uint64_t input_offset = 0;
  };

  TransferContext& context_;
  Replica& replica_;
  std::deque<Statement> statements_;  ///< Those whose bytes are not yet durable, the oldest first.
  TimePoint complete_time_;
};

}  // namespace treecast
