#include "protocol/identity/receipts.h"

namespace treecast {

ReceiptStatement build_receipt_statement(const TransferContext& context, MemberIndex member, const Digest& checksum) {
  const TransferIdentity& transfer = context.get_announcement().transfer;
  return {transfer.name, transfer.version, checksum, std::string(context.get_name(member))};
}

RangeSet ReceiptCollector::record_receipts(std::span<const Receipt> receipts, const std::optional<Digest>& checksum,
                                           TimePoint now) {
  RangeSet recorded_members;
  for (const Receipt& receipt : receipts) {
    const std::optional<PublicKey> public_key = context_.topology->roster.find_public_key(receipt.member);
    if (!public_key || !checksum) continue;
    std::optional<Signature>& recorded = members_[receipt.member].receipt;
    if (!recorded &&
        build_receipt_statement(context_, receipt.member, *checksum).verify(*public_key, receipt.signature)) {
      recorded = receipt.signature;
      arrival_time_ = now;
    }
    if (recorded) recorded_members.insert_value(receipt.member);
  }
  return recorded_members;
}

bool ReceiptCollector::poll_completion(TimePoint verdict_time, PollTimer& timer) {
  if (context_.is_stream()) return true;
  const Roster& roster = context_.topology->roster;
  for (; awaited_member_ < roster.public_keys.size(); ++awaited_member_) {
    const MemberRecord& record = members_[awaited_member_];
    if (roster.public_keys[awaited_member_] && record.published_time && !record.is_ejected() && !record.receipt)
      return timer.is_due(std::max(verdict_time, arrival_time_) + kContactTimeout);
  }
  return true;
}

}  // namespace treecast
