#pragma once

#include "protocol/empty_log.h"
#include "protocol/head/parent_role.h"

namespace treecast {

/// The root of a transfer with Directive::kVote, through which the whole roster votes on the label of a push to a part
/// of it. The other members keep their own transfer of the dataset.
class VoteCollector {
 public:
  VoteCollector(const TransferContext& push, const std::shared_ptr<const Topology>& topology, const Signer& signer);

  const TransferContext& get_context() const { return context_; }
  /// Takes a message of this transfer from a roster member, and returns the votes in it.
  std::vector<LabelVote> handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Passes on the push's binding, and ends the transfer once the push needs no more votes.
  void follow_announcement(const Announcement& push);
  void poll(uint64_t tick, PollTimer& timer);

 private:
  TransferContext context_;
  const Signer& signer_;
  EmptyLog<LogReader> log_;
  ParentRole parent_role_;
};

}  // namespace treecast
