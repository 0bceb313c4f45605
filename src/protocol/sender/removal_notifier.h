#pragma once

#include <map>

#include "protocol/transfer_context.h"

namespace treecast {

/// Tells the receivers that the roster no longer lists. No member sends to them, so the sender repeats each notice, at
/// growing intervals, until it is acknowledged.
class RemovalNotifier {
 public:
  RemovalNotifier(const TransferContext& context, const Signer& signer, const MembershipJournal& journal)
      : context_(context), signer_(signer), journal_(journal) {}

  void handle_acknowledgment(const NoticeAcknowledgment& acknowledgment);
  void poll(PollTimer& timer);
  /// True if every notice is acknowledged or has been sent a few times.
  bool are_notices_delivered() const;
  /// Sorted. Includes those that earlier generations removed.
  std::vector<std::string> list_removed_names() const;

 private:
  struct Delivery {
    Notice notice;
    uint32_t attempt_count = 0;
    TimePoint next_time = kInfinitePast;  ///< kInfiniteFuture once it is acknowledged.
  };

  const TransferContext& context_;
  const Signer& signer_;
  const MembershipJournal& journal_;
  size_t read_count_ = 0;  ///< Of the journal's durable notices.
  std::map<std::string, Delivery> deliveries_;
  TimePoint send_time_ = kInfinitePast;
};

}  // namespace treecast
