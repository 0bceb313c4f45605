#pragma once

#include "protocol/sender/claim_ledger.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Proves, in consecutive rounds, that no take-over has replaced a stream's sender. A round begins a new epoch, and
/// ends once half of the roster has claimed under it. A take-over fences more than half, so it had not done that when
/// the round began. The round's start then becomes the sender's TransferContext::statement_time.
class LeadershipCheck {
 public:
  LeadershipCheck(TransferContext& context, ClaimLedger& ledger) : context_(context), ledger_(ledger) {}

  void record_claims(std::span<const Claim> claims) {
    for (const Claim& claim : claims) {
      if (round_ && claim.epoch >= round_->epoch) round_->members.insert_all(claim.members);
    }
  }

  void poll(TimePoint now) {
    const uint64_t member_count = context_.get_member_count();
    if (round_ && 2 * round_->members.count_values({0, member_count}) < member_count) return;
    if (round_) context_.statement_time = round_->start_time;
    context_.sender.epoch = ledger_.advance_epoch();
    round_ = Round{context_.sender.epoch, now};
  }

 private:
  struct Round {
    uint64_t epoch = 0;
    TimePoint start_time;
    RangeSet members;
  };

  TransferContext& context_;
  ClaimLedger& ledger_;
  std::optional<Round> round_;
};

}  // namespace treecast
