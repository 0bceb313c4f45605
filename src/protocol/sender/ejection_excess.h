#pragma once

#include "protocol/sender/sender_status.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// A push that has exceeded --max-ejected. It ejects nobody, so that it can be resumed for the whole roster, and it
/// fails once the members without a fault have published, or cannot.
class EjectionExcess {
 public:
  EjectionExcess(const TransferContext& context, const std::vector<MemberRecord>& members, std::string cause)
      : context_(context), members_(members), cause_(std::move(cause)) {}

  /// The push no longer waits for these members.
  void record_faults(const std::vector<Fault>& faults);
  /// Returns the push's failure once it is due.
  std::optional<std::string> find_failure() const;
  const std::string& get_cause() const { return cause_; }

 private:
  const TransferContext& context_;
  const std::vector<MemberRecord>& members_;
  const std::string cause_;
  RangeSet faulted_members_;
};

}  // namespace treecast
