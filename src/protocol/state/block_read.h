#pragma once

#include "protocol/state/read_context.h"

namespace treecast {

/// A member's part in one read: collects the members of a block whose records it has merged, directly or through the
/// relay of each branch (see block_tree.h). It has no timer. The root's rounds drive all retransmissions, so the whole
/// tree stops when the root does.
class BlockRead {
 public:
  /// `block` is within the roster, and contains roster.self.
  BlockRead(ReadContext& context, ReadRoster roster, uint64_t token, Range block);

  /// Queries the incomplete branches, unless `round` or a later one has run. Tries another member of each branch whose
  /// relay is silent or makes no progress.
  void run_round(uint64_t round, TimePoint now);
  /// The result of `reply` must be merged. Returns true if it has added a member.
  bool record_reply(const BlockReply& reply, MemberIndex origin);
  void send_replies(const Address& address) const;

  uint64_t get_token() const { return token_; }
  bool has_key(uint64_t token, Range block) const { return token == token_ && block == block_; }
  bool is_complete() const { return confirmed_members_.contains(block_); }
  /// Members that may have lost their record count only with `counts_unconfirmed`, or if every member is read.
  bool has_majority(bool counts_unconfirmed) const;

 private:
  struct Branch {
    Range block;
    MemberIndex relay = 0;
    uint32_t unanswered_count = 0;  ///< Rounds since the relay's latest reply.
    uint32_t stalled_count = 0;     ///< Rounds since the latest new member.
    uint64_t search_count = 0;
  };

  void record_own_answer();
  /// Queries the next unread member of `branch`. Returns true if that has used a search credit.
  bool search_branch(Branch& branch, TimePoint now);

  ReadContext& context_;
  const ReadRoster roster_;
  const uint64_t token_;
  const Range block_;
  std::vector<Branch> branches_;
  uint64_t first_round_ = 0;
  uint64_t round_ = 0;
  size_t search_index_ = 0;  ///< The branch that gets the next search credit.
  RangeSet confirmed_members_;
  RangeSet unconfirmed_members_;  ///< May be confirmed since.
};

}  // namespace treecast
