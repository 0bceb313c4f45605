#pragma once

#include "crypto/random.h"
#include "runtime/sender/send_input.h"
#include "storage/source/sender_transfer.h"

namespace treecast {

/// The part of a SendInput that a SenderTransfer supplies.
template <typename Source>
class StoredSendInput : public SendInput {
 public:
  /// `request` is a DatasetRequest or a StreamRequest.
  StoredSendInput(const InputContext& context, const auto& request)
      : transfer_(context.archive.open_transfer(
            {context.executors, context.roster, context.plan, context.signer, generate_random<TransferId>()},
            request)) {}

  const TransferIdentity& get_identity() const override { return transfer_.identity; }
  bool is_resumed() const override { return transfer_.is_resumed; }
  Source& get_source() const override { return *transfer_.source; }
  MembershipJournal& get_journal() const override { return *transfer_.journal; }
  uint64_t get_content_offset(Offset log_offset) const override { return get_source().get_content_offset(log_offset); }

 private:
  SenderTransfer<Source> transfer_;
};

}  // namespace treecast
