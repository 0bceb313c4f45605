#pragma once

#include <map>

#include "protocol/transfer_context.h"

namespace treecast {

/// Sends the roster to the members that request it. They pace the transfer; see RosterFetcher.
class RosterSupplier {
 public:
  explicit RosterSupplier(const TransferContext& context) : context_(context) {}

  /// `origin` must be a roster member. The reply goes to its roster address.
  void handle_request(const RosterRequest& request, MemberIndex origin, TimePoint now);
  bool is_supplying(MemberIndex member, TimePoint now) const;

 private:
  const TransferContext& context_;
  std::map<MemberIndex, TimePoint> request_times_;
};

}  // namespace treecast
