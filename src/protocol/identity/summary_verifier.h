#pragma once

#include "protocol/transfer_context.h"

namespace treecast {

/// The sender's check of the claims and votes that name members with a host key.
class SummaryVerifier {
 public:
  SummaryVerifier(const TransferContext& context, const LogSource& source);

  /// Removes what the named members have not said, and rounds a stream's claims down to frame boundaries. Returns one
  /// member of each entry with a wrong MAC; see Admission::rejected_members.
  RangeSet verify_summary(Summary& summary);

 private:
  bool is_aggregate_valid(const RangeSet& members, const Digest& statement, const Mac& aggregate);

  const TransferContext& context_;
  const LogSource& source_;
  RangeSet keyed_members_;
  std::vector<const std::optional<MacKey>*> mac_keys_;  ///< By member. Null until the first use.
  bool has_logged_rejection_ = false;
};

}  // namespace treecast
