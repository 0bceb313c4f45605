#pragma once

#include <map>
#include <set>

#include "protocol/sender/sender_status.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Repeats the latest notice for each member, and for each receiver that the roster no longer lists, until it
/// is acknowledged. A member's neighbours get copies, which are repeated after the verdict until another member has
/// acknowledged one. Notices are paced, so that their acknowledgments cannot implode.
class NoticeSender {
 public:
  NoticeSender(const TransferContext& context, const Signer& signer, std::vector<MemberRecord>& members)
      : context_(context), signer_(signer), members_(members) {}

  /// Replaces any earlier notice for the same receiver.
  void enqueue_notice(Notice notice);
  void handle_acknowledgment(const NoticeAcknowledgment& acknowledgment, MemberIndex origin);
  /// At the verdict, neighbours get the unacknowledged notices again: they may have restarted or been ejected since.
  void poll(bool has_verdict, PollTimer& timer);
  /// True if a notice or its copies have yet to be sent for the first time, or for the first time since the verdict.
  bool has_unsent_notices() const;
  /// True if every notice has been sent, and acknowledged by each member that was seen in the last seconds.
  bool are_notices_delivered(TimePoint now) const;
  /// Call after the verdict. True while no member has acknowledged some ejection or its copy, until a timeout that
  /// starts when `is_verdict_stored`.
  bool poll_copy_acknowledgments(bool is_verdict_stored, PollTimer& timer);
  /// Sorted. Includes those that earlier generations removed.
  std::vector<std::string> list_removed_names() const { return {removed_names_.begin(), removed_names_.end()}; }

 private:
  struct Delivery {
    Signed<Notice> notice;              ///< Signed at the first attempt.
    std::optional<MemberIndex> member;  ///< Unset for a removed receiver.
    uint32_t attempt_count = 0;
    TimePoint next_time = kInfinitePast;  ///< kInfinitePast until the neighbours have their copies.
    bool needs_copy_acknowledgment = false;
  };

  /// Sends one member a copy with that member's index as its origin. Only such copies are acknowledged.
  void request_copy_acknowledgment(const Signed<Notice>& notice) const;
  void send_notice(Delivery& delivery, TimePoint now);

  const TransferContext& context_;
  const Signer& signer_;
  std::vector<MemberRecord>& members_;
  std::map<std::string, uint64_t> sequence_numbers_;  ///< Of each receiver's latest notice.
  std::set<std::string> removed_names_;
  std::vector<std::pair<MemberIndex, Notice>> replacements_;  ///< Wait until their member has joined.
  std::map<uint64_t, Delivery> deliveries_;                   ///< By sequence number.
  /// Times and complemented sequence numbers: the latest notices come first, because an earlier generation has probably
  /// delivered the others. An entry counts only while its time is that of its delivery.
  std::set<std::pair<TimePoint, uint64_t>> schedule_;
  bool has_verdict_ = false;
  TimePoint batch_time_ = kInfinitePast;
  TimePoint copy_deadline_ = kInfiniteFuture;
};

}  // namespace treecast
