#pragma once

#include "protocol/state/roster_quorum.h"
#include "runtime/node/node_runtime.h"
#include "runtime/sender/send_configuration.h"

namespace treecast {

/// After a key rotation, gives the members the retirements of the state directory's other datasets under the new key.
/// No command names those datasets again, and a member that missed a retirement may return with only that key.
class RetirementRenewal {
 public:
  RetirementRenewal(NodeRuntime& runtime, const SendConfiguration& configuration, const Signer& signer)
      : runtime_(runtime), configuration_(configuration), signer_(signer) {}

  /// Runs the event loop. Skips the state in `own_directory`. Logs each failure, which the next command retries.
  void renew_all(const std::filesystem::path& own_directory, const StopEvent& stop_event);
  /// Returns false if no renewal is in progress.
  bool handle_message(const Message& message, const Address& source_address, TimePoint now);

 private:
  /// Starts quorum_ from `record`, and polls it. Returns false if `is_done` is still false at `deadline`.
  bool run_quorum(const StoredSenderRecord& record, const std::function<bool(TimePoint)>& is_done, TimePoint deadline,
                  const StopEvent& stop_event);
  void renew_dataset(const std::string& name, TimePoint deadline, const StopEvent& stop_event);

  NodeRuntime& runtime_;
  const SendConfiguration& configuration_;
  const Signer& signer_;
  std::optional<RosterQuorum> quorum_;
};

}  // namespace treecast
