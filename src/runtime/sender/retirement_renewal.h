#pragma once

#include "runtime/sender/quorum_runner.h"

namespace treecast {

/// After a key rotation, gives the members the retirements of the state directory's other datasets under the new key.
/// No command names those datasets again, and a member that missed a retirement may return with only that key.
class RetirementRenewal {
 public:
  RetirementRenewal(QuorumRunner& runner, const SendConfiguration& configuration, const Signer& signer)
      : runner_(runner), configuration_(configuration), signer_(signer) {}

  /// Runs the event loop. Skips the state in `own_directory`. Logs each failure, which the next command retries.
  void renew_all(const std::filesystem::path& own_directory);

 private:
  void renew_dataset(const std::string& name, TimePoint deadline);

  QuorumRunner& runner_;
  const SendConfiguration& configuration_;
  const Signer& signer_;
};

}  // namespace treecast
