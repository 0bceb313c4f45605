#pragma once

#include "protocol/transfer_context.h"

namespace treecast {

/// One node's copy of a generation's GroupKey, which travels down the tree of the reports. The transport seals and
/// opens the group's datagrams with it while this object exists. Does nothing unless the transfer has a group and every
/// roster row has a host key.
class GroupKeyHolder {
 public:
  /// For the sender, which creates the key.
  GroupKeyHolder(const TransferContext& context, const Signer& signer);
  /// For a member. `sender_key` has signed the announcement.
  GroupKeyHolder(const TransferContext& context, const std::optional<PublicKey>& sender_key)
      : context_(context), sender_key_(sender_key) {}
  GroupKeyHolder(const GroupKeyHolder&) = delete;
  GroupKeyHolder& operator=(const GroupKeyHolder&) = delete;
  ~GroupKeyHolder();

  /// Takes any message of this transfer.
  void handle_message(const Message& message);
  /// Asks `parent` while is_missing().
  void poll(MemberIndex parent, PollTimer& timer);
  /// While this is true, the node must send nothing to the group.
  bool is_missing() const { return is_required_ && !key_; }

 private:
  void handle_grant(const GroupKeyGrant& grant);
  void install_key(Signed<GroupKey> key);
  void send_grant(MemberIndex member) const;

  const TransferContext& context_;
  const bool is_required_ =
      context_.get_announcement().group.kind != GroupKind::kNone &&
      context_.topology->roster.list_keyed_members().count_values() == context_.get_member_count();
  std::optional<PublicKey> sender_key_;
  std::optional<Signed<GroupKey>> key_;
  RangeSet waiting_members_;  ///< Have asked before this node had the key.
  MemberIndex asked_parent_ = kSenderIndex;
  uint32_t request_count_ = 0;  ///< To asked_parent_.
  TimePoint request_time_ = kInfinitePast;
};

}  // namespace treecast
