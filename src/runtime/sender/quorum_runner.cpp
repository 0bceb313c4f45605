#include "runtime/sender/quorum_runner.h"

#include "runtime/node/neighbour_budget.h"

namespace treecast {

bool QuorumRunner::run_quorum(const StoredSenderRecord& record, Mode mode, TimePoint deadline,
                              const std::function<bool(TimePoint)>& is_done) {
  quorum_.emplace(
      runtime_.get_environment(),
      RosterQuorum::Inputs{record, configuration_.whole_topology, signer_, configuration_.earlier_keys,
                           /*is_forced=*/mode == Mode::kRead, configuration_.announcement.dscp, find_neighbour_budget});
  quorum_->start_vote("", nullptr);
  if (mode == Mode::kWrite) quorum_->start_offers();
  bool has_succeeded = false;
  is_running_ = true;
  runtime_.run_until(stop_event_, [&](TimePoint now) {
    PollTimer timer(now);
    quorum_->poll(timer);
    has_succeeded = is_done(now);
    return has_succeeded || timer.is_due(deadline) ? std::nullopt : std::optional(timer.get_next_deadline());
  });
  is_running_ = false;
  return has_succeeded;
}

bool QuorumRunner::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (is_running_) quorum_->handle_message(message, source_address, now);
  return is_running_;
}

}  // namespace treecast
