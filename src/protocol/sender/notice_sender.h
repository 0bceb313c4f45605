#pragma once

#include <map>

#include "protocol/sender/sender_status.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Repeats each member's latest notice until it is acknowledged, and leaves copies with the member's neighbours.
/// Notices are paced, so that their acknowledgments cannot implode.
class NoticeSender {
 public:
  NoticeSender(const TransferContext& context, const Signer& signer, std::vector<MemberRecord>& members)
      : context_(context), signer_(signer), members_(members) {}

  void enqueue(MemberIndex member) { deliveries_[member] = {}; }
  void handle_acknowledgment(const NoticeAcknowledgment& acknowledgment, MemberIndex origin);
  void poll(PollTimer& timer);
  /// True if every notice has been sent, and acknowledged by each member that was seen in the last seconds.
  bool are_notices_delivered(TimePoint now) const;

 private:
  struct Delivery {
    std::optional<Signed<Notice>> notice;
    uint32_t attempt_count = 0;
    TimePoint next_time = kInfinitePast;
  };

  void send_notice(MemberIndex member, Delivery& delivery, TimePoint now);

  const TransferContext& context_;
  const Signer& signer_;
  std::vector<MemberRecord>& members_;
  std::map<MemberIndex, Delivery> deliveries_;
  MemberIndex last_member_ = 0;
  TimePoint batch_time_ = kInfinitePast;
};

}  // namespace treecast
