#pragma once

#include "protocol/head/query_echo.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// A parent's end of the binding that carries one child's reports. Answers the child's requests with the sender's
/// state, the reuse map and probes of the packet size.
class ChildBinding {
 public:
  ChildBinding(const TransferContext& context, MemberIndex member, const Request& request, TimePoint now);

  void handle_request(const Request& request, TimePoint now);
  bool is_reply_due() const { return is_reply_due_; }
  void send_reply(const HeadState& head, TimePoint now);

  MemberIndex get_member() const { return member_; }
  Token get_parent_token() const { return parent_token_; }
  /// The latest request. Until is_confirmed() it may be a replay.
  const Request& get_request() const { return request_; }
  /// True once the child has echoed the parent's token.
  bool is_confirmed() const { return request_.parent_token == parent_token_; }
  /// True if the child has recently renewed the binding, and receives the replies.
  bool is_live(TimePoint now) const;
  Duration get_silence(TimePoint now) const { return now - request_time_; }
  Duration get_age(TimePoint now) const { return now - creation_time_; }

 private:
  /// Continues the child's reuse map.
  void send_skips() const;
  void send_mtu_probes();

  const TransferContext* context_;
  MemberIndex member_;
  Token parent_token_;
  Request request_;
  QueryEcho query_echo_;
  TimestampSequence timestamps_;
  uint32_t mtu_probe_count_ = 0;
  bool is_reply_due_ = true;
  TimePoint creation_time_;
  TimePoint request_time_;
  TimePoint echo_time_ = request_time_;  ///< Of the latest request that echoed a new timestamp.
  TimePoint reply_time_ = kInfinitePast;
};

}  // namespace treecast
