#pragma once

#include "protocol/head/group_source.h"

namespace treecast {

/// Joins multicast islands: a receiver through which a stripe enters a site that the sender's group packets do not
/// reach sends that stripe, as it arrives, to the group within the site.
class SiteGateway {
 public:
  SiteGateway(const TransferContext& context, const ParentRole& role, StripeIndex stripe)
      : context_(context), stripe_(stripe), source_(context, role, get_gateway_path_tag(stripe), 1U << stripe) {}

  void forward_data(Range offsets);
  void forward_skip(const Skip& skip) const;
  void poll(LogReader& reader, uint32_t packet_size, PollTimer& timer);

 private:
  const TransferContext& context_;
  StripeIndex stripe_;
  GroupSource source_;
  RangeSet unsent_;
  TimePoint data_time_ = kInfinitePast;
};

}  // namespace treecast
