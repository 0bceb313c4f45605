#pragma once

#include "protocol/objects/packed_roster.h"
#include "protocol/rate/pacer.h"
#include "protocol/sender/sender_status.h"
#include "protocol/timing.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Sends offers directly to the members that no recent report has named, in turn. A member without the roster knows no
/// backup parents, so it depends on offers if its supplier and its planned parents fail together.
class AbsentMemberInviter {
 public:
  AbsentMemberInviter(const TransferContext& context, const std::vector<MemberRecord>& members, TimePoint now)
      : context_(context), members_(members), offer_time_(now + kMinSilence) {}

  bool is_unreported(MemberIndex member, TimePoint now) const {
    return members_[member].last_seen_time <= now - kMinSilence;
  }

  /// Sends at most one offer, so the caller's interval bounds the rate of replies.
  void offer_to_next_member(TimePoint now) {
    if (now < offer_time_) return;
    while (next_member_ < members_.size()) {
      const MemberIndex member = next_member_++;
      if (members_[member].is_ejected() || !is_unreported(member, now)) continue;
      context_.send_offer(member, /*is_unreported=*/true);
      // The member fetches the roster from the sender.
      const Bytes& roster = pack_roster(context_.get_announcement().roster.digest, context_.topology->encoded_roster);
      offer_time_ = now + kInitialRate.get_transmission_time(roster.size());
      return;
    }
    next_member_ = 0;
    offer_time_ = now + kRoundInterval;
  }

 private:
  static constexpr Duration kMinSilence = 1s;
  static constexpr Duration kRoundInterval = 250ms;

  const TransferContext& context_;
  const std::vector<MemberRecord>& members_;
  MemberIndex next_member_ = 0;
  TimePoint offer_time_;
};

}  // namespace treecast
