#pragma once

#include "protocol/state/roster_quorum.h"
#include "runtime/node/node_runtime.h"
#include "runtime/sender/send_configuration.h"

namespace treecast {

/// Reads or writes a record at the members before a run has opened its input.
class QuorumRunner {
 public:
  enum class Mode : uint8_t {
    kRead,  ///< Counts majorities only in the run's roster.
    kWrite  ///< Offers the record at once, which must be known to be this fleet's.
  };

  QuorumRunner(NodeRuntime& runtime, const SendConfiguration& configuration, const Signer& signer,
               const StopEvent& stop_event)
      : runtime_(runtime), configuration_(configuration), signer_(signer), stop_event_(stop_event) {}

  /// Starts a new quorum from `record`, and runs the event loop. Returns false if `is_done` is still false at
  /// `deadline`, or the sender is stopped.
  bool run_quorum(const StoredSenderRecord& record, Mode mode, TimePoint deadline,
                  const std::function<bool(TimePoint)>& is_done);
  /// The quorum of the latest run_quorum().
  const RosterQuorum& get_quorum() const { return quorum_.value(); }
  /// Returns false unless run_quorum() is in progress.
  bool handle_message(const Message& message, const Address& source_address, TimePoint now);

 private:
  NodeRuntime& runtime_;
  const SendConfiguration& configuration_;
  const Signer& signer_;
  const StopEvent& stop_event_;
  std::optional<RosterQuorum> quorum_;
  bool is_running_ = false;
};

}  // namespace treecast
