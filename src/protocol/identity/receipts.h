#pragma once

#include "protocol/sender/sender_status.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// What a Receipt's signature covers: "`member_name` has published these contents as this version."
struct ReceiptStatement {
  static constexpr std::string_view kSignatureContext = "treecast receipt 1";

  std::string dataset;
  std::string version;
  Digest checksum{};
  std::string member_name;

  Signature sign(const Signer& signer) const { return signer.sign(kSignatureContext, encode(*this)); }
  [[nodiscard]] bool verify(const PublicKey& public_key, const Signature& signature) const {
    return Verifier({public_key}).verify(kSignatureContext, encode(*this), signature);
  }
  void visit_fields(auto& visit) { visit(dataset, version, checksum, member_name); }
};

/// The statement of `member` for the dataset of `context`.
ReceiptStatement build_receipt_statement(const TransferContext& context, MemberIndex member, const Digest& checksum);

/// Stores the valid receipts in the members' records. Receipts cannot be merged, so the verdict does not wait for them.
class ReceiptCollector {
 public:
  ReceiptCollector(const TransferContext& context, std::vector<MemberRecord>& members)
      : context_(context), members_(members) {}

  /// Returns the members of `receipts` that need not repeat theirs.
  RangeSet record_receipts(std::span<const Receipt> receipts, const std::optional<Digest>& checksum, TimePoint now);
  /// Returns true once every keyed member that has published has its receipt, or receipts have stopped arriving.
  bool poll_completion(TimePoint verdict_time, PollTimer& timer);

 private:
  const TransferContext& context_;
  std::vector<MemberRecord>& members_;
  MemberIndex awaited_member_ = 0;          ///< No lower one owes a receipt.
  TimePoint arrival_time_ = kInfinitePast;  ///< Of the latest new receipt.
};

}  // namespace treecast
