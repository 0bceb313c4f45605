#pragma once

#include "protocol/transfer_context.h"

namespace treecast {

/// Adds a keyed member's MACs to its claim and its vote, and its receipt to a dataset's publication.
///
/// A head cannot lower an offset that a MAC covers, and can merge only equal claims. The member therefore rounds its
/// own offset down, to a grid that it shares with the members that are about as far.
class SummaryAuthenticator {
 public:
  /// `sender_key` has signed the announcement.
  SummaryAuthenticator(const TransferContext& context, const PublicKey& sender_key)
      : context_(context), sender_key_(sender_key) {}

  /// `summary` has only this member's entries. See Registration for `first_offset`.
  void authenticate_summary(Summary& summary, uint64_t first_offset, TimePoint now);
  /// Call it once the sender has the receipt.
  void withdraw_receipt() { is_receipt_acknowledged_ = true; }

 private:
  Offset round_offset(const Claim& claim, TimePoint now);

  const TransferContext& context_;
  const PublicKey sender_key_;
  std::optional<Receipt> receipt_;
  bool is_receipt_acknowledged_ = false;
  Offset claimed_end_ = 0;
  uint64_t run_id_ = 0;                      ///< Of the frames from claimed_end_ on.
  std::pair<Offset, Offset> progress_;       ///< The sender's sent_end and this member's durable_end.
  TimePoint progress_time_ = kInfinitePast;  ///< When progress_ last changed.
};

}  // namespace treecast
