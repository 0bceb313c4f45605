#pragma once

#include "runtime/sender/member_exchange.h"
#include "runtime/sender/quorum_runner.h"

namespace treecast {

/// After a key rotation, gives the members their retirements under the new key. No command names those datasets again,
/// and a member that missed a retirement may return with only that key.
///
/// A retirement must be held by a member, which shows that it is not another fleet's. It must also be authentic: in the
/// state directory, or signed by an earlier key in the sender's key file.
class RetirementRenewal {
 public:
  RetirementRenewal(MemberExchange& exchange, QuorumRunner& runner, const SendConfiguration& configuration,
                    const Signer& signer)
      : exchange_(exchange), runner_(runner), configuration_(configuration), signer_(signer) {}

  /// Runs the event loop. Skips the state in `own_directory`. Logs each failure, which the next command retries.
  void renew_all(const std::filesystem::path& own_directory);

 private:
  /// The signatures of the retirements that another key has signed in the state directory, with their datasets' names.
  std::map<Signature, std::string> list_stored_retirements(const std::filesystem::path& own_directory) const;
  void renew_stored_retirement(const std::string& name);
  void renew_reported_retirement(Decision retirement);
  /// Throws Error unless a majority stores `record`.
  void write_record(const StoredSenderRecord& record);

  MemberExchange& exchange_;
  QuorumRunner& runner_;
  const SendConfiguration& configuration_;
  const Signer& signer_;
  TimePoint deadline_;
};

}  // namespace treecast
