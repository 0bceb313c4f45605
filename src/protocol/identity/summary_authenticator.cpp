#include "protocol/identity/summary_authenticator.h"

#include <bit>
#include <utility>

#include "protocol/head/aggregation.h"
#include "protocol/identity/receipts.h"
#include "protocol/identity/statements.h"

namespace treecast {
namespace {

/// Members that are far behind make at most twice this many distinct claims for each doubling of their lag.
constexpr uint64_t kStepsPerLag = 16;

}  // namespace

void SummaryAuthenticator::authenticate_summary(Summary& summary, uint64_t first_offset, TimePoint now) {
  const auto add_mac = [this](auto& entry) {
    entry.mac =
        compute_peer_mac(context_.environment, sender_key_, compute_statement(context_.get_announcement(), entry));
  };
  for (Claim& claim : summary.claims) {
    claim.durable_end = round_offset(claim, now);
    claim.first_offset = first_offset;
    add_mac(claim);
    if (!claim.published_digest || context_.is_stream() || is_receipt_acknowledged_) continue;
    if (!receipt_) {
      const ReceiptStatement statement = build_receipt_statement(context_, context_.self, *claim.published_digest);
      receipt_ = Receipt{context_.self, statement.sign(context_.environment.identity->get_signer())};
    }
    summary.receipts.push_back(*receipt_);
  }
  for (Vote& vote : summary.votes) add_mac(vote);
}

Offset SummaryAuthenticator::round_offset(const Claim& claim, TimePoint now) {
  const SenderState& sender = context_.sender;
  const std::pair progress(sender.sent_end, claim.durable_end);
  if (std::exchange(progress_, progress) != progress) progress_time_ = now;
  // Both may be waiting for the release of the member's last frame, which any rounding would omit.
  const bool is_stalled = now >= progress_time_ + kClaimTolerance;
  // A lower offset could lie in a frame of the previous run.
  const bool is_new_run = std::exchange(run_id_, claim.run_id) != claim.run_id;
  if (is_stalled || is_new_run || claim.published_digest || claim.durable_end < claimed_end_)
    return claimed_end_ = claim.durable_end;

  const uint64_t tolerance = sender.rate.get_byte_count(kClaimTolerance);
  const uint64_t lag = Range{claim.durable_end, sender.sent_end}.size();
  const uint64_t step = std::bit_floor(std::max({tolerance, lag / kStepsPerLag, uint64_t{1}}));
  return claimed_end_ = std::max(claimed_end_, claim.durable_end / step * step);
}

}  // namespace treecast
